#include "metadata/leader/transactions/wait_queue.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include <absl/cleanup/cleanup.h>

#include "base/probe.h"
#include "runtime/timer.h"

namespace tetherfs::metadata {
namespace {

// Ends a deadlock through a claim on a whole directory.
constexpr runtime::Duration kClaimTimeout = std::chrono::milliseconds(50);

}  // namespace

WaitQueue::Waiter::~Waiter() {
  wakeup_.reset();
  for (const Claim claim : claims_) queue_.release_claim(claim);
}

Task<Result<void>> WaitQueue::Waiter::wait_until_free(Lock lock, LockUse use) {
  lock_ = std::move(lock);
  use_ = use;
  runtime::EventLoop& loop = queue_.shard_.loop;
  runtime::Timer timeout(loop);
  runtime::Timer claim_timeout(loop);
  queue_.resolution_waiter_count_ += use.needs_resolution ? 1 : 0;
  const absl::Cleanup end_wait = [&] {
    queue_.resolution_waiter_count_ -= use.needs_resolution ? 1 : 0;
  };
  while (!queue_.is_closed_) {
    const Decision decision = get_decision();
    if (decision == Decision::kProceed) co_return {};
    std::list<Waiter*>& intent_waiters = claim_lock().intent_waiters;
    if (decision == Decision::kDie) {
      hit_probe<"transaction.younger_request_died">();
      co_return Error::kConflict;
    }
    if (loop.get_monotonic_time() >= deadline_) {
      hit_probe<"transaction.lock_wait_timed_out">();
      co_return Error::kUnavailable;
    }

    ++queue_.shard_.counters.lock_waits;
    if (!timeout.is_pending()) timeout.start_at(deadline_, [this] { wake(); });
    if (use_.takes_lock && use_.holds_locks && !has_claim_timeout_passed_ &&
        !claim_timeout.is_pending()) {
      claim_timeout.start_after(kClaimTimeout, [this] {
        has_claim_timeout_passed_ = true;
        wake();
      });
    }
    std::optional<std::list<Waiter*>::iterator> position;
    if (!use_.waits_for_claims()) position = intent_waiters.insert(intent_waiters.end(), this);
    const absl::Cleanup stop_waiting = [&] {
      if (position) intent_waiters.erase(*position);
    };
    co_await wakeup_.emplace(loop).get_future();
  }
  co_return Error::kNotLeader;
}

WaitQueue::Waiter::Decision WaitQueue::Waiter::get_decision() const {
  const bool is_claimed = is_claimed_by_older();
  if (is_claimed && !may_wait_for_claims()) return Decision::kDie;
  const auto is_older_obstacle = [this](const IntentTable::Intent& intent) {
    return intent.priority < priority_ && is_blocked_by(intent);
  };
  const bool is_locked = queue_.intents_.has_holder(
      lock_, [this](const IntentTable::Intent& intent) { return is_blocked_by(intent); });
  if (is_locked && use_.holds_locks && queue_.intents_.has_holder(lock_, is_older_obstacle)) {
    return Decision::kDie;
  }
  return is_claimed || is_locked ? Decision::kWait : Decision::kProceed;
}

bool WaitQueue::Waiter::is_blocked_by(const IntentTable::Intent& intent) const {
  return intent.attempt != use_.attempt &&
         (use_.needs_resolution || queue_.pending_commits_.find(intent.attempt) == nullptr);
}

bool WaitQueue::Waiter::is_claimed_by_older() const {
  if (!use_.takes_lock || queue_.queues_.is_empty()) return false;
  // A repeated prepare already holds its only lock, which the older request may be waiting for.
  if (!use_.holds_locks && use_.attempt && queue_.intents_.contains(*use_.attempt)) return false;
  return queue_.queues_.has_conflict(lock_, [this](const LockQueue& queue) {
    return queue.get_oldest_priority() < priority_ && &queue != queue_.find_suspended_queue(lock_);
  });
}

bool WaitQueue::Waiter::may_wait_for_claims() const {
  if (!use_.holds_locks) return true;
  if (lock_.scope != Lock::Scope::kEntry || has_claim_timeout_passed_) return false;
  const auto entry_queue = queue_.queues_.find(lock_);
  return entry_queue == queue_.queues_.end() ||
         entry_queue->second.get_oldest_priority() >= priority_;
}

WaitQueue::LockQueue& WaitQueue::Waiter::claim_lock() {
  const auto queue = queue_.queues_.find_or_insert(lock_);
  if (std::ranges::find(claims_, queue, &Claim::queue) == claims_.end()) {
    claims_.push_back({queue, queue->second.claimants.emplace(priority_, this)});
  }
  return queue->second;
}

void WaitQueue::Waiter::wake() {
  if (wakeup_) std::exchange(wakeup_, std::nullopt)->set_value(true);
}

void WaitQueue::Waiter::wake_if_decided() {
  ++queue_.shard_.counters.lock_waiters_examined;
  if (wakeup_ && get_decision() != Decision::kWait) wake();
}

void WaitQueue::wake_claimants(const LockQueue& queue, Priority priority) {
  const auto [begin, end] = queue.claimants.equal_range(priority);
  for (auto claimant = begin; claimant != end; ++claimant) claimant->second->wake_if_decided();
}

const WaitQueue::LockQueue* WaitQueue::find_suspended_queue(const Lock& lock) const {
  if (!max_stalled_index_ || lock.scope == Lock::Scope::kObject) return nullptr;
  const auto queue = queues_.find({lock.object, Lock::Scope::kObject, {}});
  if (queue == queues_.end()) return nullptr;
  // Younger intents may have passed the suspended claim, and a stream of them would starve it.
  const auto is_stalled = [&](const IntentTable::Intent& intent) {
    return intent.index <= *max_stalled_index_ &&
           intent.priority < queue->second.get_oldest_priority();
  };
  return intents_.has_holder(queue->first, is_stalled) ? &queue->second : nullptr;
}

void WaitQueue::mark_stalled_intents(LogIndex max_index) {
  max_stalled_index_.reset();
  if (is_closed_ || intents_.list_attempts(max_index).empty()) return;
  max_stalled_index_ = max_index;
  for (const auto& [lock, queue] : queues_) wake_claimants(queue, queue.get_oldest_priority());
}

void WaitQueue::release_claim(Claim claim) {
  const Lock lock = claim.queue->first;
  const Priority priority = claim.claimant->first;
  LockQueue& own_queue = claim.queue->second;
  const bool was_oldest = priority == own_queue.get_oldest_priority();
  own_queue.claimants.erase(claim.claimant);
  // A duplicate of a prepare has the same priority, and passes all claims once it holds the lock.
  if (!is_closed_) wake_claimants(own_queue, priority);
  if (own_queue.claimants.empty()) queues_.erase(claim.queue);
  if (is_closed_ || !was_oldest) return;
  queues_.has_conflict(lock, [](const LockQueue& queue) {
    wake_claimants(queue, queue.get_oldest_priority());
    return false;
  });
}

void WaitQueue::notify_released(const Lock& lock) {
  if (is_closed_) return;
  queues_.has_conflict(lock, [](const LockQueue& queue) {
    for (Waiter* waiter : queue.intent_waiters) waiter->wake_if_decided();
    wake_claimants(queue, queue.get_oldest_priority());
    return false;
  });
}

void WaitQueue::notify_committed(AttemptId attempt) {
  if (is_closed_ || queues_.is_empty()) return;
  intents_.visit_locks(attempt, [this](const Lock& lock) { notify_released(lock); });
}

bool WaitQueue::is_claimed(const Step& step) const {
  return !queues_.is_empty() &&
         queues_.has_conflict(step.get_lock(), [](const LockQueue& /*queue*/) { return true; });
}

void WaitQueue::close() {
  is_closed_ = true;
  for (const auto& [lock, queue] : queues_) {
    for (const auto& [priority, waiter] : queue.claimants) waiter->wake();
  }
}

}  // namespace tetherfs::metadata
