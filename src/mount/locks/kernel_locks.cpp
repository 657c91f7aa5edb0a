#include "mount/locks/kernel_locks.h"

#include <algorithm>
#include <tuple>

#include "client/notifier.h"
#include "runtime/timer.h"

namespace tetherfs::mount {
namespace {

// The holder's close(2) returns before its RELEASE reaches its daemon, so a lock that is refused
// may belong to a descriptor that is already closed. A request that must not wait does so for this
// long.
constexpr std::chrono::milliseconds kReleaseDelay{50};
// A RELEASE that is later than this is due to munmap(2), and not to the last close(2).
constexpr std::chrono::seconds kMaxReleaseDelay{1};
// An unlock after RELEASE that takes longer is announced, so that other mounts wait for it.
constexpr std::chrono::milliseconds kAnnouncementDelay{5};
// Bounds the wait of a fenced change for a RELEASE, which the kernel may have queued behind READs
// that wait for that change.
constexpr std::chrono::seconds kFenceCloseTimeout{2};

// Servers check no permission for a lock: the kernel has checked the descriptor's access mode.
Context make_context() { return {.timeout = std::nullopt}; }

Task<void> announce_after_delay(runtime::EventLoop& loop, client::ExtendedClient& client,
                                ObjectId file, LockOwner owner) {
  co_await runtime::sleep_for(loop, kAnnouncementDelay);
  co_await client.announce_unlock(file, owner);
}

Task<void> notify_after(Task<void> task, client::Notifier& notifier) {
  co_await task;
  notifier.notify_all();
}

}  // namespace

// FLUSH does not say whether it is the last one. If it is, the kernel queues RELEASE once close(2)
// and the descriptor's final READs have ended: those that were queued before the FLUSH. Their
// replies reach the kernel within kReleaseDelay.
struct KernelLocks::LockingDescriptor {
  LockingDescriptor(runtime::EventLoop& event_loop, BackgroundBarrier& background_barrier)
      : loop(event_loop), barrier(background_barrier) {}

  [[nodiscard]] bool has_final_reads() const {
    return !read_start_times.empty() && *read_start_times.begin() < final_read_limit;
  }

  void set_release_deadline(runtime::MonotonicTime deadline) {
    release_deadline = deadline;
    deadline_changed.notify_all();
  }

  // Returns after the RELEASE, or once it is certain that the descriptor was open at the call.
  Task<void> wait_for_release() {
    if (flush_count == 0) co_return;
    const auto may_be_closed = [this, initial_flush_count = flush_count] {
      return !is_released && flush_count == initial_flush_count;
    };
    if (may_be_closed() && final_read_limit == runtime::kNoDeadline) {
      co_await barrier.wait_for_queued_upcalls();
      if (may_be_closed()) final_read_limit = std::min(final_read_limit, loop.get_monotonic_time());
    }
    const auto get_deadline = [&] {
      return has_final_reads() ? runtime::kNoDeadline : release_deadline;
    };
    while (may_be_closed() && loop.get_monotonic_time() < get_deadline()) {
      co_await deadline_changed.wait(get_deadline());
    }
    if (may_be_closed()) co_await barrier.wait_for_queued_upcalls();
  }

  runtime::EventLoop& loop;
  BackgroundBarrier& barrier;
  client::Notifier deadline_changed{loop};
  absl::btree_multiset<runtime::MonotonicTime> read_start_times;  // Of the READs in progress.
  std::uint64_t flush_count = 0;
  std::uint64_t flush_sequence = 0;  // LockFence::allocate_sequence at the latest FLUSH.
  bool is_released = false;
  // A READ that arrives from this time on was queued after the latest FLUSH.
  runtime::MonotonicTime final_read_limit = runtime::MonotonicTime::min();
  runtime::MonotonicTime release_deadline = runtime::MonotonicTime::min();
};

KernelLocks::KernelLocks(runtime::EventLoop& loop, client::ExtendedClient& client,
                         BackgroundBarrier& barrier)
    : loop_(loop), client_(client), barrier_(barrier) {
  client_.get_lock_fence().set_close_waiter([this](ObjectId file) {
    return wait_for_closed_descriptors(file, loop_.get_monotonic_time() + kFenceCloseTimeout);
  });
}

KernelLocks::~KernelLocks() { client_.get_lock_fence().set_close_waiter(nullptr); }

KernelLocks::ReadGuard::ReadGuard(KernelLocks& locks, std::uint64_t descriptor) {
  const auto entry = locks.locking_descriptors_.find(descriptor);
  if (entry == locks.locking_descriptors_.end()) return;
  descriptor_ = entry->second;
  start_time_ = locks.loop_.get_monotonic_time();
  descriptor_->read_start_times.insert(start_time_);
}

KernelLocks::ReadGuard::~ReadGuard() {
  if (!descriptor_) return;
  descriptor_->read_start_times.erase(descriptor_->read_start_times.find(start_time_));
  if (start_time_ < descriptor_->final_read_limit) {
    descriptor_->set_release_deadline(descriptor_->loop.get_monotonic_time() + kReleaseDelay);
  }
}

Task<Result<void>> KernelLocks::set_fcntl_lock(ObjectId file, std::uint64_t descriptor,
                                               std::uint64_t owner, LockRange range,
                                               OnLockConflict on_conflict) {
  // A reused owner must not inherit the ranges of the closed descriptor.
  const auto latest = latest_descriptors_.find({file, owner});
  if (latest != latest_descriptors_.end() && latest->second != descriptor) {
    const std::shared_ptr<LockingDescriptor> previous = locking_descriptors_.at(latest->second);
    co_await previous->wait_for_release();
  }
  if (range.mode != LockMode::kUnlocked) {
    latest_descriptors_[{file, owner}] = descriptor;
    add_locking_descriptor(descriptor);
  }
  const LockOwner lock_owner{owner, LockKind::kFcntl};
  const auto status =
      co_await (on_conflict == OnLockConflict::kFail
                    ? try_lock(file, lock_owner, range)
                    : client_.set_lock(make_context(), file, lock_owner, range, on_conflict));
  // Another thread may have closed `descriptor` before the grant. Only its RELEASE follows then.
  if (status && range.mode != LockMode::kUnlocked) latest_descriptors_[{file, owner}] = descriptor;
  co_return status;
}

Task<Result<void>> KernelLocks::set_flock_lock(ObjectId file, std::uint64_t descriptor,
                                               LockRange range, OnLockConflict on_conflict) {
  const LockOwner owner{descriptor, LockKind::kFlock};
  add_locking_descriptor(descriptor);
  if (on_conflict == OnLockConflict::kFail) co_return co_await try_lock(file, owner, range);
  auto status =
      co_await client_.set_lock(make_context(), file, owner, range, OnLockConflict::kFail);
  if (!status.has_error(Error::kWouldBlock)) co_return status;
  // As on Linux, a conversion waits without its old lock, so two of them do not deadlock.
  status = co_await unlock(file, owner);
  if (!status) co_return status;
  co_return co_await client_.set_lock(make_context(), file, owner, range, OnLockConflict::kWait);
}

Task<Result<std::optional<LockRange>>> KernelLocks::test_fcntl_lock(ObjectId file,
                                                                    std::uint64_t owner,
                                                                    LockRange range) {
  const LockOwner lock_owner{owner, LockKind::kFcntl};
  const Descriptors closing_descriptors = list_closing_descriptors(file);
  const auto conflict = co_await client_.test_lock(make_context(), file, lock_owner, range);
  if (!conflict || !conflict->has_value() || closing_descriptors.empty()) co_return conflict;
  for (const auto& closing : closing_descriptors) co_await closing->wait_for_release();
  co_return co_await client_.test_lock(make_context(), file, lock_owner, range);
}

bool KernelLocks::may_hold_fcntl_lock(std::uint64_t owner) const {
  return std::ranges::any_of(latest_descriptors_,
                             [owner](const auto& entry) { return entry.first.second == owner; });
}

Task<Result<void>> KernelLocks::release_process_locks(ObjectId file, std::uint64_t owner) {
  latest_descriptors_.erase({file, owner});
  return unlock(file, {owner, LockKind::kFcntl});
}

void KernelLocks::record_flush(ObjectId file, std::uint64_t descriptor) {
  const auto entry = locking_descriptors_.find(descriptor);
  if (entry == locking_descriptors_.end()) return;
  flushed_descriptors_.emplace(file, descriptor);
  ++entry->second->flush_count;
  entry->second->flush_sequence = client_.get_lock_fence().allocate_sequence();
  entry->second->final_read_limit = runtime::kNoDeadline;
  entry->second->set_release_deadline(loop_.get_monotonic_time() + kReleaseDelay);
}

// The unlocks start together, so they precede every request that the kernel sends afterwards.
void KernelLocks::release_descriptor_locks(ObjectId file, std::uint64_t descriptor) {
  barrier_.record_release(descriptor);
  const auto released = locking_descriptors_.extract(descriptor);
  if (!released) return;
  flushed_descriptors_.erase({file, descriptor});
  const auto start_unlock = [&, &closed = *released.mapped()](LockOwner owner) {
    // A call that has overtaken the RELEASE was made without the lock.
    if (loop_.get_monotonic_time() < closed.release_deadline + kMaxReleaseDelay)
      client_.get_lock_fence().record_unlock_request({file, owner}, closed.flush_sequence);
    unlocks_.spawn(unlock_after_release(file, owner));
  };
  start_unlock({descriptor, LockKind::kFlock});
  auto entry = latest_descriptors_.lower_bound({file, 0});
  while (entry != latest_descriptors_.end() && entry->first.first == file) {
    if (entry->second == descriptor) {
      start_unlock({entry->first.second, LockKind::kFcntl});
      entry = latest_descriptors_.erase(entry);
    } else {
      ++entry;
    }
  }
  released.mapped()->is_released = true;
  released.mapped()->deadline_changed.notify_all();
}

Task<void> KernelLocks::wait_for_closed_descriptors(ObjectId file,
                                                    runtime::MonotonicTime deadline) {
  const Descriptors closing_descriptors = list_closing_descriptors(file);
  client::Notifier finished(loop_);
  runtime::TaskScope waits;
  for (const auto& closing : closing_descriptors)
    waits.spawn(notify_after(closing->wait_for_release(), finished));
  while (waits.get_task_count() > 0 && co_await finished.wait(deadline)) {
  }
}

void KernelLocks::add_locking_descriptor(std::uint64_t descriptor) {
  std::shared_ptr<LockingDescriptor>& entry = locking_descriptors_[descriptor];
  if (!entry) entry = std::make_shared<LockingDescriptor>(loop_, barrier_);
}

KernelLocks::Descriptors KernelLocks::list_closing_descriptors(ObjectId file) const {
  Descriptors closing_descriptors;
  for (auto entry = flushed_descriptors_.lower_bound({file, 0});
       entry != flushed_descriptors_.end() && entry->first == file; ++entry) {
    closing_descriptors.push_back(locking_descriptors_.at(entry->second));
  }
  return closing_descriptors;
}

Task<Result<void>> KernelLocks::try_lock(ObjectId file, LockOwner owner, LockRange range) {
  const auto status =
      co_await client_.set_lock(make_context(), file, owner, range, OnLockConflict::kFail);
  if (!status.has_error(Error::kWouldBlock)) co_return status;
  co_await wait_for_closed_descriptors(file, runtime::kNoDeadline);
  if (co_await client_.set_lock({.timeout = kReleaseDelay}, file, owner, range,
                                OnLockConflict::kWaitWithoutDetection)) {
    co_return {};
  }
  // Waits for an announced unlock.
  std::ignore = co_await client_.test_lock(make_context(), file, owner, range);
  // The timeout may have expired without an answer, for example during a failover.
  co_return co_await client_.set_lock(make_context(), file, owner, range, OnLockConflict::kFail);
}

Task<void> KernelLocks::unlock_after_release(ObjectId file, LockOwner owner) {
  runtime::TaskScope announcement;
  announcement.spawn(announce_after_delay(loop_, client_, file, owner));
  std::ignore = co_await unlock(file, owner);
}

Task<Result<void>> KernelLocks::unlock(ObjectId file, LockOwner owner) {
  return client_.set_lock(make_context(), file, owner, {}, OnLockConflict::kFail);
}

}  // namespace tetherfs::mount
