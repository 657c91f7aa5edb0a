#pragma once

#include <cstdint>
#include <memory>
#include <utility>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "client/extended_client.h"
#include "mount/locks/background_barrier.h"
#include "runtime/event_loop.h"
#include "runtime/task_scope.h"

namespace tetherfs::proto {
class SavedLockOwners;
}

namespace tetherfs::mount {

// Maps the kernel's lock owners to the client's, and releases locks when descriptors are closed.
//
// The kernel sends no unlock for a close. FLUSH, sent for every close(2), names the process that
// loses its fcntl locks. RELEASE, sent after the last one, ends flock and OFD locks. An OFD owner
// looks like a process, except that no FLUSH ever names it.
//
// close(2) does not wait for RELEASE, so a later request can overtake it. A request that meets a
// conflict therefore waits for the RELEASE of each locking descriptor that has been flushed.
class KernelLocks {
  struct LockingDescriptor;

 public:
  // Exists while a READ is in progress. The kernel withholds a descriptor's RELEASE until its
  // read-ahead has been answered.
  class ReadGuard {
   public:
    ReadGuard(KernelLocks& locks, std::uint64_t descriptor);
    ReadGuard(const ReadGuard&) = delete;
    ReadGuard& operator=(const ReadGuard&) = delete;
    ~ReadGuard();

   private:
    std::shared_ptr<LockingDescriptor> descriptor_;  // Null if it has never requested a lock.
    runtime::MonotonicTime start_time_;
  };

  KernelLocks(runtime::EventLoop& loop, client::ExtendedClient& client, BackgroundBarrier& barrier);
  KernelLocks(const KernelLocks&) = delete;
  KernelLocks& operator=(const KernelLocks&) = delete;
  ~KernelLocks();

  // `owner` is fuse_file_info::lock_owner, and `descriptor` is fuse_file_info::fh.
  Task<Result<void>> set_fcntl_lock(ObjectId file, std::uint64_t descriptor, std::uint64_t owner,
                                    LockRange range, OnLockConflict on_conflict);
  Task<Result<void>> set_flock_lock(ObjectId file, std::uint64_t descriptor, LockRange range,
                                    OnLockConflict on_conflict);
  Task<Result<std::optional<LockRange>>> test_fcntl_lock(ObjectId file, std::uint64_t owner,
                                                         LockRange range);
  // On any file.
  [[nodiscard]] bool may_hold_fcntl_lock(std::uint64_t owner) const;

  // For FLUSH and RELEASE. Neither sends a request unless a lock is held. The second only starts
  // the unlocks, because the kernel limits the number of unanswered RELEASEs.
  Task<Result<void>> release_process_locks(ObjectId file, std::uint64_t owner);
  void release_descriptor_locks(ObjectId file, std::uint64_t descriptor);
  // Call just before each FLUSH is answered.
  void record_flush(ObjectId file, std::uint64_t descriptor);

  // In takeover/saved_tables.cpp.
  void encode(ObjectId file, proto::SavedLockOwners& saved) const;
  void restore(ObjectId file, const proto::SavedLockOwners& saved);
  // Call for each restored descriptor that may have requested a lock.
  void restore_descriptor(ObjectId file, std::uint64_t descriptor);

 private:
  using Descriptors = std::vector<std::shared_ptr<LockingDescriptor>>;

  void add_locking_descriptor(std::uint64_t descriptor);
  // Returns the locking descriptors of `file` whose RELEASE may be pending.
  [[nodiscard]] Descriptors list_closing_descriptors(ObjectId file) const;
  // Returns when the unlocks of all descriptors of `file` that were closed before the call have
  // started, or at `deadline`.
  Task<void> wait_for_closed_descriptors(ObjectId file, runtime::MonotonicTime deadline);
  Task<Result<void>> try_lock(ObjectId file, LockOwner owner, LockRange range);
  Task<void> unlock_after_release(ObjectId file, LockOwner owner);
  Task<Result<void>> unlock(ObjectId file, LockOwner owner);

  runtime::EventLoop& loop_;
  client::ExtendedClient& client_;
  BackgroundBarrier& barrier_;
  // By file and fcntl owner: the descriptor of its latest request. The kernel reuses the owner of a
  // closed descriptor before its RELEASE arrives, which must then leave the new locks alone.
  absl::btree_map<std::pair<ObjectId, std::uint64_t>, std::uint64_t> latest_descriptors_;
  // The open descriptors that have requested a lock, and those of them that have been flushed.
  absl::flat_hash_map<std::uint64_t, std::shared_ptr<LockingDescriptor>> locking_descriptors_;
  absl::btree_set<std::pair<ObjectId, std::uint64_t>> flushed_descriptors_;
  runtime::TaskScope unlocks_;
};

}  // namespace tetherfs::mount
