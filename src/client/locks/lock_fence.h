#pragma once

#include <cstdint>
#include <deque>
#include <limits>
#include <map>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "client/locks/lock_leases.h"
#include "tetherfs/file_lock.h"

namespace tetherfs::client {

using HeldLock = std::pair<ObjectId, LockOwner>;

// A snapshot of what relates a process to locks.
struct Caller {
  // Its own id, then those of its ancestors. A negative id stands for several processes.
  std::vector<std::int64_t> ancestry;
  absl::flat_hash_set<ObjectId> files{};  // Open or mapped.
  // For a holder that may only have inherited the lock. An unlock must not drop its pages.
  bool is_inferred = false;

  bool operator==(const Caller&) const = default;
};
using SharedCaller = std::shared_ptr<const Caller>;

// Who made a change, and when. It is determined once, and stays with the change until its commit.
struct WriteOrigin {
  SharedCaller caller;         // Null if the change depends on no lock.
  std::uint64_t sequence = 0;  // From LockFence::allocate_sequence.
  // Set for the write-back of an external cache, whose bytes may be older than an unlock request.
  std::optional<ObjectId> cached_file{};
  std::int64_t process = 0;  // The first id of the caller's ancestry, or 0 if it is unknown.

  [[nodiscard]] bool has_same_locks(const WriteOrigin& other) const {
    return caller == other.caller || (caller && other.caller && *caller == *other.caller);
  }
};

// Implemented by the mount. `thread` is Context::thread or ExternalCache::thread.
class CallerResolver {
 public:
  virtual ~CallerResolver() = default;

  // Returns the same pointer for as long as the snapshot is unchanged.
  virtual Task<SharedCaller> resolve_caller(std::int32_t thread, std::uint32_t uid) = 0;
  // The result has no files.
  virtual SharedCaller resolve_opener(std::int32_t thread, std::uint32_t uid) = 0;
  // Returns when the unlocks of the already closed descriptors of `file` have been requested.
  virtual Task<void> wait_for_closed_descriptors(ObjectId file) = 0;
};

// A lock may guard any name or file. So a change is transmitted only while every lock that its
// caller held when it made the change is confirmed, or was released before its expiry.
//
// A Caller holds a lock if its ancestry includes a recorded holder, or it has the file open.
class LockFence {
 public:
  explicit LockFence(LockLeases& leases) : leases_(leases) {}

  // Without a resolver, nothing is fenced.
  void set_resolver(CallerResolver* resolver) { resolver_ = resolver; }
  // Orders calls and unlocks. Never returns 0.
  std::uint64_t allocate_sequence() { return ++sequence_; }

  // Locks. All but the first do nothing unless `lock` is held.

  void record_grant(const HeldLock& lock);
  void add_holder(const HeldLock& lock, SharedCaller holder);
  // Calls after `sequence` do not depend on `lock`.
  void record_unlock_request(const HeldLock& lock, std::uint64_t sequence);
  void record_release(const HeldLock& lock, bool has_expired);

  [[nodiscard]] bool has_locks() const { return !held_locks_.empty(); }
  [[nodiscard]] bool has_unconfirmed_locks() const { return leases_.has_unconfirmed_lease(); }

  // External caches

  // May return null.
  [[nodiscard]] SharedCaller resolve_opener(std::int32_t thread, std::uint32_t uid) const;
  // Returns an empty Caller without a resolver.
  Task<SharedCaller> resolve_caller(std::int32_t thread, std::uint32_t uid);
  // Returns the flock locks on the files of `caller`.
  [[nodiscard]] std::vector<HeldLock> list_flock_locks(const Caller& caller) const;
  [[nodiscard]] bool is_recorded_holder(std::int64_t process, const HeldLock& lock) const;
  [[nodiscard]] bool depends_on_lock(const WriteOrigin& origin, const HeldLock& lock) const;

  // Changes

  Task<WriteOrigin> resolve_origin(std::int32_t thread, std::uint32_t uid, std::uint64_t sequence);
  [[nodiscard]] bool is_confirmed(const WriteOrigin& origin) const {
    return !has_released_expired_lock(origin) && !find_unconfirmed_file(origin);
  }
  // Includes the locks that are being released.
  [[nodiscard]] bool holds_unconfirmed_lock(const SharedCaller& caller) const {
    return find_unconfirmed_file({.caller = caller}).has_value();
  }
  // Waits for renewals until is_confirmed. Fails with Error::kLockLost after an expiry.
  Task<Result<void>> confirm_locks(const WriteOrigin& origin, runtime::MonotonicTime deadline);

 private:
  static constexpr std::uint64_t kMaxSequence = std::numeric_limits<std::uint64_t>::max();

  struct LockRecord {
    std::vector<SharedCaller> holders;
    std::uint64_t unlock_sequence = kMaxSequence;

    [[nodiscard]] bool covers_origin(ObjectId file, const WriteOrigin& origin) const;
  };

  struct ExpiredLock {
    ObjectId file;
    LockRecord record;
    std::uint64_t release_sequence;
  };

  // Keeps only what makes `caller` a holder, so that the writes of processes with the same locks
  // share a block. Returns null if it holds none.
  [[nodiscard]] SharedCaller reduce_caller(const Caller& caller) const;
  [[nodiscard]] bool has_released_expired_lock(const WriteOrigin& origin) const;
  // Prefers a file whose locks have expired.
  [[nodiscard]] std::optional<ObjectId> find_unconfirmed_file(const WriteOrigin& origin) const;

  LockLeases& leases_;
  CallerResolver* resolver_ = nullptr;
  std::uint64_t sequence_ = 0;
  std::map<HeldLock, LockRecord> held_locks_;
  absl::flat_hash_map<SharedCaller, SharedCaller> reduced_callers_;  // For the current locks.
  std::deque<ExpiredLock> expired_locks_;  // In the order of their release.
  // That of the last lock that was dropped from `expired_locks_`. Every earlier change fails.
  std::uint64_t dropped_release_sequence_ = 0;
};

}  // namespace tetherfs::client
