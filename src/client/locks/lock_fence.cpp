#include "client/locks/lock_fence.h"

#include <algorithm>

#include <absl/cleanup/cleanup.h>

#include "base/planted_bug.h"

namespace tetherfs::client {

void LockFence::record_grant(const HeldLock& lock) {
  set_unlock_sequence(unlock_sequences_.try_emplace(lock, kNoUnlock).first->second, kNoUnlock);
}

void LockFence::record_unlock_request(const HeldLock& lock, std::uint64_t sequence) {
  const auto entry = unlock_sequences_.find(lock);
  if (entry != unlock_sequences_.end() && sequence < entry->second)
    set_unlock_sequence(entry->second, sequence);
}

void LockFence::record_release(const HeldLock& lock, bool has_expired) {
  const auto entry = unlock_sequences_.extract(lock);
  if (!entry) return;
  if (has_expired)
    expired_sequence_ = std::max(expired_sequence_, std::min(entry.mapped(), sequence_));
  set_unlock_sequence(entry.mapped(), kNoUnlock);
}

void LockFence::set_unlock_sequence(std::uint64_t& current, std::uint64_t sequence) {
  if (current != kNoUnlock) pending_unlocks_.erase(pending_unlocks_.find(current));
  if (sequence != kNoUnlock) pending_unlocks_.insert(sequence);
  current = sequence;
}

std::uint64_t LockFence::get_write_back_sequence() {
  return pending_unlocks_.empty() ? allocate_sequence() : *pending_unlocks_.begin();
}

Task<Result<void>> LockFence::confirm_locks(std::uint64_t sequence,
                                            runtime::MonotonicTime deadline) {
  if (sequence == 0 || is_planted(PlantedBug::kNoLockFence) ||
      is_planted(PlantedBug::kOnlyLockedFileFenced)) {
    co_return {};
  }
  ++waiter_count_;
  const absl::Cleanup finish_wait = [this] { --waiter_count_; };
  std::optional<ObjectId> expired_file;
  while (sequence > expired_sequence_) {
    const std::optional<ObjectId> file = find_unconfirmed_file(sequence);
    if (!file) co_return {};
    if (file == expired_file) break;
    if (leases_.get_lease(*file) == kExpiredLease) {
      expired_file = file;
      if (wait_for_closes_) co_await wait_for_closes_(*file);
    } else if (!co_await leases_.wait_for_change(deadline)) {
      co_return Error::kUnavailable;
    }
  }
  co_return Error::kLockLost;
}

std::optional<ObjectId> LockFence::find_unconfirmed_file(std::uint64_t sequence) const {
  std::optional<ObjectId> file;
  if (!has_unconfirmed_locks()) return file;
  for (const auto& [lock, unlock_sequence] : unlock_sequences_) {
    if (sequence > unlock_sequence || leases_.is_lease_renewed(lock.first)) continue;
    file = lock.first;
    if (leases_.get_lease(lock.first) == kExpiredLease) break;
  }
  return file;
}

}  // namespace tetherfs::client
