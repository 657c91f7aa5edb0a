#pragma once

#include <cstdint>
#include <utility>

#include <absl/container/btree_map.h>

#include "runtime/event_loop.h"
#include "tetherfs/client.h"

namespace tetherfs::mount {

// Maps the kernel's lock owners to the client's, and releases locks when descriptors are closed.
//
// The kernel sends no unlock for a close. FLUSH, sent for every close(2), names the process that
// loses its fcntl locks. RELEASE, sent after the last one, ends flock and OFD locks. An OFD owner
// looks like a process, except that no FLUSH ever names it.
class KernelLocks {
 public:
  KernelLocks(runtime::EventLoop& loop, Client& client) : loop_(loop), client_(client) {}

  // `owner` is fuse_file_info::lock_owner, and `descriptor` is fuse_file_info::fh.
  Task<Result<void>> set_fcntl_lock(ObjectId file, std::uint64_t descriptor, std::uint64_t owner,
                                    LockRange range, OnLockConflict on_conflict);
  Task<Result<void>> set_flock_lock(ObjectId file, std::uint64_t descriptor, LockMode mode,
                                    OnLockConflict on_conflict);
  Task<Result<std::optional<LockRange>>> test_fcntl_lock(ObjectId file, std::uint64_t owner,
                                                         LockRange range);

  // Neither sends a request unless a lock is held.
  Task<Result<void>> release_process_locks(ObjectId file, std::uint64_t owner);
  Task<void> release_descriptor_locks(ObjectId file, std::uint64_t descriptor);

 private:
  Task<Result<void>> try_lock(ObjectId file, LockOwner owner, LockRange range);
  Task<Result<void>> unlock(ObjectId file, LockOwner owner);

  runtime::EventLoop& loop_;
  Client& client_;
  // By file and fcntl owner: the descriptor of its latest request. The kernel reuses the owner of a
  // closed descriptor before its RELEASE arrives, which must then leave the new locks alone.
  absl::btree_map<std::pair<ObjectId, std::uint64_t>, std::uint64_t> latest_descriptors_;
};

}  // namespace tetherfs::mount
