#include "client/cache/pending_misses.h"

#include <algorithm>
#include <chrono>

namespace tetherfs::client {

PendingMisses::Guard::Guard(PendingMisses& misses, ObjectId object, std::string_view name)
    : queries_(misses.queries_) {
  if (!misses.router_.is_group_hot(get_partition(object))) return;
  const auto [position, is_first] = queries_.try_emplace({object, name}, misses.loop_);
  if (is_first) position_ = position;
}

PendingMisses::Guard::~Guard() {
  if (position_) queries_.extract(*position_).mapped().notify_all();
}

Task<bool> PendingMisses::wait_for_hit(ObjectId object, std::string_view name,
                                       runtime::MonotonicTime deadline,
                                       absl::FunctionRef<bool()> is_cached) {
  // The lease from a query that has waited for an election may have lapsed on arrival.
  constexpr int kMaxWaitCount = 2;
  // The query may also ask for other items, and be blocked by one of those.
  constexpr std::chrono::seconds kMaxWaitTime{1};
  const runtime::MonotonicTime now = loop_.get_monotonic_time();
  deadline = now + std::min<runtime::Duration>((deadline - now) / 2, kMaxWaitTime);
  for (int count = 0; !is_cached(); ++count) {
    if (count == kMaxWaitCount || !has_query(object, name)) co_return false;
    if (!co_await queries_.at({object, name}).wait(deadline)) co_return false;
  }
  co_return true;
}

}  // namespace tetherfs::client
