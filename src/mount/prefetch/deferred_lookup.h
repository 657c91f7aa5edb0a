#pragma once

#include <string_view>

#include "mount/upcall.h"

// The kernel looks up the name of an exclusive creation, and the target of a rename, while it holds
// the directory's lock. The servers decide both again in the mutation that follows, so such a
// LOOKUP needs no request: it gets ENOENT. See journal/three-requests.md.
namespace tetherfs::mount {

// `stack` is the content of /proc/TID/stack for a thread that waits for a LOOKUP. Each is false for
// the revalidation of a dentry, and for a call through a stacked file system.
[[nodiscard]] bool is_lookup_of_atomic_open(std::string_view stack);
[[nodiscard]] bool is_lookup_under_directory_lock(std::string_view stack);

// Returns whether `upcall`, the first LOOKUP of the uncached `entry` in its system call, may get
// ENOENT without a request. Needs CAP_SYS_ADMIN.
Task<bool> try_defer_lookup(const Upcall& upcall, const NodeEntry& entry);

}  // namespace tetherfs::mount
