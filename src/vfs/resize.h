#pragma once

#include <cstdint>

#include "vfs/services.h"

// Rule K2 of journal/kernel-rules.md: the daemon itself changes i_size, one change at a time.
//
// A resize is safe while a reply is pending that would undo it. The size then stays inexact, so the
// pages that the reply would destroy are not filled, and the resize is repeated afterwards.
namespace tetherfs::vfs {

enum class ResizeStatus : std::uint8_t {
  kDone,
  kBlocked,      // By a truncation or an fallocate on this mount. Release the mutex and retry.
  kUnreachable,  // i_size stays too large.
};

// Makes `size` the recorded size and installs it. `guard` must be of Inode::size_mutex, which stays
// locked until the resize ends, even if the Task is destroyed.
Task<ResizeStatus> resize_inode(Services& services, InodePointer inode, std::uint64_t size,
                                ThreadId caller, runtime::FifoMutex::Guard guard);

// Locks Inode::size_mutex at a time at which no pending reply would undo a growth to `size`, or
// after `deadline`. The caller must hold the inode's lock.
Task<runtime::FifoMutex::Guard> lock_for_growth(Services& services, InodePointer inode,
                                                std::uint64_t size,
                                                runtime::MonotonicTime deadline);

// Returns the file's size, for resize_inode. Requires Inode::size_mutex.
Task<Result<std::uint64_t>> query_size(Services& services, InodePointer inode);

// Gives the inode `file_size`, which the file had during the upcall of `caller`, or a newer size.
// Waits for the pending replies of callers that /proc does not show until `deadline`, which must be
// set if `caller` may hold the inode's lock and has not been recorded as its holder. Fails with
// Error::kUnavailable if i_size stays too large.
Task<Result<void>> synchronize_size(Services& services, InodePointer inode, std::uint64_t file_size,
                                    ThreadId caller,
                                    runtime::MonotonicTime deadline = runtime::kNoDeadline);
// Starts synchronize_size, unless an earlier call of this function has not finished.
void start_synchronization(Services& services, const InodePointer& inode, std::uint64_t file_size);

}  // namespace tetherfs::vfs
