#pragma once

#include <cstdint>

#include "vfs/services.h"

// Rule K2 of journal/kernel-rules.md: the daemon itself changes i_size, one change at a time.
//
// A resize is safe while a reply is pending that would undo it. The size then stays inexact, so the
// pages that the reply would destroy are not filled, and the resize is repeated afterwards.
//
// Rule K12: a cached read(2) that has started below i_size stops at a lower one without an upcall.
// So i_size is lowered only under a size lease, while the file cannot be larger.
namespace tetherfs::vfs {

enum class ResizeStatus : std::uint8_t {
  kDone,
  kBlocked,      // By a call on this mount, or for lack of a lease. Release the mutex and retry.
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

// Returns whether a lowering of i_size to `size` requires a size lease.
[[nodiscard]] bool needs_size_lease(const Inode& inode, std::uint64_t size);
// Returns whether a reply may install the recorded size now.
[[nodiscard]] bool can_install_size(const Inode& inode);

struct LeasedSize {
  std::uint64_t size = 0;
  client::SizeLeasePointer lease{};  // Keep it until i_size is lowered, and no longer.
};
// Returns the file's size, for resize_inode, with a lease if that needs one. Requires
// Inode::size_mutex.
Task<Result<LeasedSize>> query_size(Services& services, InodePointer inode);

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
