#include "black_box/pending_calls.h"

#include <utility>

#include <fmt/core.h>

#include "black_box/admin_client.h"

namespace tetherfs::black_box {

PendingCalls::Scope::Scope(PendingCalls& owner, std::string description) : owner_(owner) {
  const std::scoped_lock lock(owner_.mutex_);
  position_ = owner_.calls_.insert(owner_.calls_.end(), {Clock::now(), std::move(description)});
}

PendingCalls::Scope::~Scope() {
  const std::scoped_lock lock(owner_.mutex_);
  owner_.calls_.erase(position_);
  owner_.call_returned_.notify_all();
}

bool PendingCalls::has_call_older_than(std::chrono::seconds age) const {
  const std::scoped_lock lock(mutex_);
  return has_call_before(Clock::now() - age);
}

void PendingCalls::wait_for_current_calls(std::string_view condition) const {
  std::unique_lock lock(mutex_);
  const Clock::time_point start = Clock::now();
  if (call_returned_.wait_for(lock, timeout_, [&] { return !has_call_before(start); })) return;
  throw ViolationError("availability",
                       fmt::format("{} has not returned within {} s {}", calls_.front().description,
                                   timeout_.count(), condition));
}

}  // namespace tetherfs::black_box
