#pragma once

#include <cstdint>

#include "vfs/services.h"

// Rule K3 of journal/kernel-rules.md: learns when callers have applied their replies.
//
// The caller of a SETATTR, LINK, WRITE or FALLOCATE holds the kernel's lock of the inode until it
// has applied the reply. Whoever holds that lock next therefore proves it, for a caller in any PID
// namespace. A caller that /proc shows is also watched, because the waiting upcall may itself hold
// the lock.
namespace tetherfs::vfs {

// Call when an upcall arrives whose caller holds the inode's lock.
void record_lock_holder(Inode& inode);
// Call for an upcall that `thread` cannot send before it has applied its earlier replies.
void record_return(Inode& inode, ThreadId thread);

// Records a SETATTR or LINK reply with the recorded size. Keeps `lease` until it has been applied.
void record_locked_reply(Services& services, const InodePointer& inode, ThreadId thread,
                         const OpenFile* descriptor, const client::SizeLeasePointer& lease);

// Starts to confirm the pending replies that would undo `size`. The daemon may reach the inode
// through `caller`.
void start_confirmation(Services& services, const InodePointer& inode, std::uint64_t size,
                        ThreadId caller);
// Also waits for that. Returns false at `deadline`, and if the inode is unreachable and a caller
// cannot be watched. A pending reply may wait for a READ, so do not hold Inode::size_mutex.
Task<bool> wait_for_replies(Services& services, InodePointer inode, std::uint64_t size,
                            ThreadId caller, runtime::MonotonicTime deadline);

// Waits until no caller can use a size that has been replaced. Returns false if that is unknown.
Task<bool> retire_replaced_sizes(Services& services, InodePointer inode, ThreadId caller,
                                 runtime::MonotonicTime deadline);
// Call after a resize that `caller` has requested without the inode's lock. Keeps later writes from
// being taken for appends at a replaced size. Waits for that only if /proc does not show `caller`,
// whose writes are all unidentified.
Task<void> prepare_later_writes(Services& services, InodePointer inode, ThreadId caller);

// Waits until no caller without the inode's lock may be yet to truncate the pages, or until
// `deadline`.
Task<void> wait_for_unlocked_replies(Services& services, InodePointer inode,
                                     runtime::MonotonicTime deadline);

}  // namespace tetherfs::vfs
