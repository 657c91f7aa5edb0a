#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "client/data/file_table.h"
#include "client/locks/cycle_prober.h"
#include "client/session.h"
#include "protocol/lock_ranges.h"
#include "runtime/future.h"
#include "runtime/state/saved_table.h"
#include "runtime/task_scope.h"

namespace tetherfs::proto {
class SavedLocks;
}

namespace tetherfs::client {

// The advisory locks of one client, and the renewal of its lease in each partition that has any.
// Heartbeats renew them. A partition that stays unconfirmed gets requests of its own.
//
// The changes to one file's locks run one at a time in a background task that has no deadline, so
// the client always learns what the partition stored. A grant that its caller does not receive is
// reverted before the next change.
class LockManager {
 public:
  LockManager(Session& session, FileTable& files, LockScope scope);

  // Implement the methods of ExtendedClient that have the same names.
  Task<Result<void>> set_lock(Call call, ObjectId file, LockOwner owner, LockRange range,
                              OnLockConflict on_conflict);
  Task<Result<std::optional<LockRange>>> test_lock(Call call, ObjectId file, LockOwner owner,
                                                   LockRange range);
  Task<void> announce_unlock(ObjectId file, LockOwner owner);
  Task<Result<void>> release_all_locks(Call call);
  // For the eviction of this host. The locks count as expired, and are no longer renewed.
  void expire_all_locks();

  // For Recovery. The first restores the locks and renews their leases. The second starts the
  // unlocks that were in progress, and reverts each grant that its caller had not received.
  void attach_store(runtime::StateStore& store);
  void resume_changes();

 private:
  struct Change {
    LockOwner owner;
    LockRange range;
    bool is_barrier;  // Changes nothing.
    runtime::Promise<Result<void>> result;
    runtime::Promise<bool> is_grant_received;
    bool has_caller = true;
    bool is_started_downgrade = false;
    bool is_reversal = false;  // The partition may have more than `held_ranges` shows.
    // The previous modes of the bytes that it upgrades, until its caller has received the grant.
    std::vector<LockRange> unreceived_parts{};

    [[nodiscard]] bool is_full_unlock() const {
      return !is_barrier && range.mode == LockMode::kUnlocked && range.first_byte == 0 &&
             range.last_byte == kLastLockByte;
    }
    // An unlock does not depend on its caller.
    [[nodiscard]] bool is_cancelled() const {
      return !has_caller && (is_barrier || range.mode != LockMode::kUnlocked);
    }
  };

  // Exists while the file has locks or changes.
  struct LockedFile {
    ObjectId id{};
    std::map<LockOwner, protocol::LockRanges> held_ranges;  // None is empty.
    // The lease of `held_ranges`: 0 without any, and kExpiredLease once the partition has none.
    std::uint64_t lease = 0;
    bool is_expiry_assumed = false;  // The partition may still have the locks of kExpiredLease.
    std::shared_ptr<Change> running_change;
    std::deque<std::shared_ptr<Change>> queued_changes;

    // Returns the owners that hold a lock or have a change.
    [[nodiscard]] std::set<LockOwner> get_owners() const;
    // Returns whether a change that unlocks all ranges of `owner` is running or queued.
    [[nodiscard]] bool is_unlocking(LockOwner owner) const;
    // Returns `error` to the callers of all changes. The unlocks continue without them.
    void fail_callers(Error error) const;
  };
  using LockedFiles = std::map<ObjectId, LockedFile>;

  struct Renewal {
    GroupId partition{};
    // Lease numbers increase. The reply says nothing about a lease that began after the request.
    std::uint64_t newest_lease = 0;
    runtime::MonotonicTime send_time{};
    Timestamp wall_send_time{};
  };

  static constexpr std::uint64_t kFenceKey = 0;  // In `saved_`, whose other keys are files.

  static void encode_change(const Change& change, proto::SavedLocks& saved);
  void restore_file(std::uint64_t id, const proto::SavedLocks& saved);

  [[nodiscard]] std::shared_ptr<Change> make_change(LockOwner owner,
                                                    std::optional<LockRange> range);
  [[nodiscard]] const LockedFile* find_file(ObjectId file) const;
  Task<Result<void>> submit_change(const Call& call, ObjectId file, LockOwner owner,
                                   LockRange range);
  // Without `range`, only waits for the earlier changes of `file`.
  Task<Result<void>> enqueue_change(const Call& call, ObjectId file, LockOwner owner,
                                    std::optional<LockRange> range);
  Task<void> run_changes(LockedFile& file);
  Task<void> run_change(LockedFile& file, Change& change);
  // Returns after a FileTable::write_back_caches that started after the call.
  Task<void> write_back_caches();
  Task<Result<void>> store_range(LockedFile& file, LockOwner owner, LockRange range);
  Task<Result<std::uint64_t>> send_range(ObjectId file, LockOwner owner, LockRange range);
  Task<Result<std::optional<LockRange>>> find_conflict(const Call& call, ObjectId file,
                                                       LockOwner owner, LockRange range);
  // Returns once `range` has no conflict, which does not reserve it.
  Task<Result<void>> wait_for_release(const Call& call, ObjectId file, LockOwner owner,
                                      LockRange range, OnLockConflict on_conflict);
  void record_range(LockedFile& file, LockOwner owner, const LockRange& range, bool has_expired);
  void update_unlocking(const LockedFile& file);
  void set_lease(LockedFile& file, std::uint64_t lease);
  Task<void> log_expiry(ObjectId file, std::set<std::uint32_t> pids);

  // lock_renewal.cpp
  [[nodiscard]] HeartbeatClient::ReplyHandler add_state(proto::SessionHeartbeatRequest& request);
  Task<void> renew_while_locked(GroupId partition, bool is_overdue = false);
  // Returns nothing if the partition has no lease to renew.
  [[nodiscard]] std::optional<Renewal> start_renewal(GroupId partition);
  Task<void> renew_lease(GroupId partition, runtime::MonotonicTime deadline);
  // `lease` is empty if the client's key is refused.
  void finish_renewal(const Renewal& renewal, std::optional<std::uint64_t> lease);

  Session& session_;
  FileTable& files_;
  const LockScope lock_scope_;
  std::map<GroupId, LockedFiles> partitions_;  // Each has a task that renews, and later erases it.
  // For those of `partitions_`: the send time of the last confirmed heartbeat.
  std::map<GroupId, runtime::MonotonicTime> confirmation_times_;
  // Concurrent unlocks share calls of FileTable::write_back_caches, which run one at a time.
  std::uint64_t started_write_back_count_ = 0;
  std::uint64_t finished_write_back_count_ = 0;
  Notifier write_back_finished_{session_.get_loop()};
  CycleProber cycles_;
  runtime::SavedTable saved_;
  runtime::TaskScope scope_;
};

}  // namespace tetherfs::client
