#pragma once

#include "mount/upcall.h"

// If the revalidation of a dentry gives another result, the kernel detaches the mounts on and below
// it, wherever it is by then. After another client's rename, such a dentry is therefore moved to
// its new entry, and the lookup of the old one is repeated.
namespace tetherfs::mount {

// Call before a LOOKUP of `entry` gets a result that would invalidate `node`. If that would detach
// a mount from a directory that still exists, tries to move its dentry and returns true.
Task<bool> move_dentry_with_submounts(Upcall upcall, NodeEntry entry, fuse_ino_t node);

// Returns the reply for that LOOKUP. It is `node` if the call is known to send a GETATTR next,
// which gets ESTALE, so that the kernel repeats the call. Otherwise it is EINTR.
Task<Reply> restart_lookup(Upcall upcall, NodeEntry entry, fuse_ino_t node);

// Returns the node that the LOOKUP revalidates, if that has submounts and has left `entry` since
// the kernel found it there.
Task<std::optional<fuse_ino_t>> find_moved_dentry_with_submounts(Upcall upcall, NodeEntry entry);

}  // namespace tetherfs::mount
