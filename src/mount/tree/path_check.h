#pragma once

#include "mount/upcall.h"

// Compares the kernel's dentries with the servers' parent links.
namespace tetherfs::mount {

// Await this before each reply to GETATTR, which the kernel sends before it follows "..". Moves the
// dentry of `node` and those above it if another client has moved their directories. Returns
// Error::kStale if the kernel must repeat the system call.
//
// Once it has confirmed those dentries, no work that the daemon started earlier changes them.
Task<Result<void>> check_path(Upcall upcall, fuse_ino_t node);

// Returns whether the client's cache confirms the dentries of `node` and its ancestors.
[[nodiscard]] bool is_path_confirmed_by_cache(MountState& state, fuse_ino_t node);

// Returns whether the servers have `node` and its ancestors at the entries of their dentries.
Task<bool> is_path_current(MountState& state, fuse_ino_t node);

// Returns whether the kernel has `ancestor` above `node`, and the servers do not.
Task<bool> is_outdated_ancestor(MountState& state, fuse_ino_t ancestor, fuse_ino_t node);

}  // namespace tetherfs::mount
