#include "metadata/leader/wait_queue.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "runtime/timer.h"

namespace tetherfs::metadata {

WaitQueue::Waiter::~Waiter() {
  wakeup_.reset();
  for (const auto claim : claims_) {
    const Lock lock = claim->first;
    queue_.claims_.erase(claim);
    queue_.notify_released(lock);
  }
}

Task<Result<void>> WaitQueue::Waiter::wait_until_free(Lock lock, LockUse use) {
  lock_ = std::move(lock);
  use_ = use;
  runtime::EventLoop& loop = queue_.shard_.loop;
  runtime::Timer timeout(loop);
  while (!queue_.is_closed_) {
    const Verdict verdict = get_verdict();
    if (verdict == Verdict::kProceed) co_return {};
    claim_lock();
    if (verdict == Verdict::kDie) {
      hit_probe<"transaction.younger_request_died">();
      co_return Error::kConflict;
    }
    if (loop.get_monotonic_time() >= deadline_) {
      hit_probe<"transaction.lock_wait_timed_out">();
      co_return Error::kUnavailable;
    }

    ++queue_.shard_.counters.lock_waits;
    if (!timeout.is_pending()) timeout.start_at(deadline_, [this] { wake(); });
    co_await wakeup_.emplace(loop).get_future();
  }
  co_return Error::kNotLeader;
}

WaitQueue::Waiter::Verdict WaitQueue::Waiter::get_verdict() const {
  // A repeated prepare already holds its only lock, which the older request may be waiting for.
  const bool holds_this_lock =
      !use_.holds_locks && use_.attempt && queue_.intents_.contains(*use_.attempt);
  const bool is_claimed_by_older = use_.takes_lock && !holds_this_lock &&
                                   queue_.claims_.has_conflict(lock_, [this](const Waiter* other) {
                                     return other->priority_ < priority_;
                                   });
  if (!is_claimed_by_older && !queue_.intents_.is_locked(lock_, use_.attempt)) {
    return Verdict::kProceed;
  }
  const bool must_die =
      use_.holds_locks &&
      (is_claimed_by_older || queue_.intents_.is_locked_by_older(lock_, use_.attempt, priority_));
  return must_die ? Verdict::kDie : Verdict::kWait;
}

void WaitQueue::Waiter::claim_lock() {
  if (std::ranges::any_of(claims_, [this](auto claim) { return claim->first == lock_; })) return;
  claims_.push_back(queue_.claims_.insert(lock_, this));
}

void WaitQueue::Waiter::wake() {
  if (wakeup_) std::exchange(wakeup_, std::nullopt)->set_value(true);
}

void WaitQueue::notify_released(const Lock& lock) {
  if (is_closed_) return;
  claims_.has_conflict(lock, [](Waiter* waiter) {
    if (waiter->wakeup_ && waiter->get_verdict() != Waiter::Verdict::kWait) waiter->wake();
    return false;
  });
}

void WaitQueue::close() {
  is_closed_ = true;
  for (const auto& [lock, waiter] : claims_) waiter->wake();
}

}  // namespace tetherfs::metadata
