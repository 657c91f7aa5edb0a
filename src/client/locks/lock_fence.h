#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <limits>
#include <map>
#include <optional>
#include <set>
#include <utility>

#include "client/locks/lock_leases.h"
#include "tetherfs/file_lock.h"

namespace tetherfs::client {

using HeldLock = std::pair<ObjectId, LockOwner>;

// A lock may guard any name or file, for any process. So every change of a client depends on all
// its locks, except those whose unlock was requested before the change was made. A change is
// transmitted only while each of these locks is confirmed, or was released before its expiry.
//
// A sequence number orders a change against the unlock requests. The change keeps it until its
// commit, and changes that share a mutation use their lowest. With 0, it depends on no lock.
//
// Session owns it. It is used only on the client's event loop.
class LockFence {
 public:
  // Returns when the unlocks of the already closed descriptors of a file have been requested.
  using CloseWaiter = std::function<Task<void>(ObjectId file)>;

  explicit LockFence(LockLeases& leases) : leases_(leases) {}

  // For the mount, which learns of a close(2) only after it has returned. May be null.
  void set_close_waiter(CloseWaiter waiter) { wait_for_closes_ = std::move(waiter); }

  // Locks

  void record_grant(const HeldLock& lock);
  // Changes after `sequence` do not depend on `lock`. This and the next ignore an unknown lock.
  void record_unlock_request(const HeldLock& lock, std::uint64_t sequence);
  void record_release(const HeldLock& lock, bool has_expired);

  [[nodiscard]] bool has_locks() const { return !unlock_sequences_.empty(); }
  [[nodiscard]] bool has_unconfirmed_locks() const { return leases_.has_unconfirmed_lease(); }

  // Changes

  // For a change that is made now. Never returns 0.
  std::uint64_t allocate_sequence() { return ++sequence_; }
  // For the bytes of an external cache, which may be older than any unlock that is in progress.
  std::uint64_t get_write_back_sequence();
  // Returns whether the change `sequence` depends on a lock that is held or has expired.
  [[nodiscard]] bool has_dependency(std::uint64_t sequence) const {
    return sequence != 0 && (has_locks() || sequence <= expired_sequence_);
  }
  // Waits for renewals until each lock on which the change `sequence` depends is confirmed. Fails
  // with Error::kLockLost if one has expired, or with Error::kUnavailable at `deadline`.
  Task<Result<void>> confirm_locks(std::uint64_t sequence, runtime::MonotonicTime deadline);
  // Returns whether a call of confirm_locks is waiting.
  [[nodiscard]] bool has_waiters() const { return waiter_count_ > 0; }

  // For Recovery

  void set_last_sequence(std::uint64_t sequence) { sequence_ = sequence; }
  [[nodiscard]] std::uint64_t get_expired_sequence() const { return expired_sequence_; }
  void raise_expired_sequence(std::uint64_t sequence) {
    expired_sequence_ = std::max(expired_sequence_, sequence);
  }

 private:
  static constexpr std::uint64_t kNoUnlock = std::numeric_limits<std::uint64_t>::max();

  void set_unlock_sequence(std::uint64_t& current, std::uint64_t sequence);
  // Prefers a file whose locks have expired.
  [[nodiscard]] std::optional<ObjectId> find_unconfirmed_file(std::uint64_t sequence) const;

  LockLeases& leases_;
  CloseWaiter wait_for_closes_;
  std::size_t waiter_count_ = 0;
  std::uint64_t sequence_ = 0;
  // By held lock: the last change that depends on it, or kNoUnlock.
  std::map<HeldLock, std::uint64_t> unlock_sequences_;
  std::multiset<std::uint64_t> pending_unlocks_;  // Those values, without kNoUnlock.
  // Changes up to this one depend on a lock that had expired at its release.
  std::uint64_t expired_sequence_ = 0;
};

}  // namespace tetherfs::client
