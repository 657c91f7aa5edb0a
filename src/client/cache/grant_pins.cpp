#include "client/cache/grant_pins.h"

#include <utility>

#include "base/planted_bug.h"
#include "runtime/timer.h"

namespace tetherfs::client {
namespace {

// The time for an EndUse before the expiry.
constexpr std::chrono::milliseconds kEndMargin{20};

}  // namespace

runtime::MonotonicTime GrantPins::add_pin(ObjectId object, runtime::MonotonicTime expiry_time,
                                          EndUse end_use) {
  const runtime::MonotonicTime end_time = expiry_time - kEndMargin;
  if (end_time <= loop_.get_monotonic_time()) return end_time;
  Pin& pin = pins_.try_emplace(object, loop_).first->second;
  pin.expiry_time = expiry_time;
  pin.end_use = std::move(end_use);
  pin.timer.start_at(end_time, [this, object] { end_pin(object); });
  return end_time;
}

Task<void> GrantPins::wait_for_pending_ends() {
  const std::uint64_t count = end_count_;
  while (has_pending_ends() && *pending_ends_.begin() < count) co_await ended_.wait();
}

void GrantPins::record_dropped_item(protocol::LeaseItem item) {
  if (item.part == protocol::LeaseItem::kAttributes &&
      !is_planted(PlantedBug::kRecallKeepsPageLease)) {
    end_pin(item.object);
  }
}

void GrantPins::record_closed_session() {
  while (!pins_.empty()) end_pin(pins_.begin()->first);
}

void GrantPins::end_pin(ObjectId object) {
  if (auto entry = pins_.extract(object))
    scope_.spawn(end_use(entry.mapped().expiry_time, std::move(entry.mapped().end_use)));
}

Task<void> GrantPins::end_use(runtime::MonotonicTime expiry_time, EndUse function) {
  const std::uint64_t number = end_count_++;
  pending_ends_.insert(number);
  const auto finish_end = [this, number] {
    pending_ends_.erase(number);
    ended_.notify_all();
  };
  runtime::Timer expiry(loop_);
  expiry.start_at(expiry_time, finish_end);
  co_await function();
  finish_end();
}

}  // namespace tetherfs::client
