#pragma once

#include <optional>

#include "mount/upcall.h"

// rmdir(2) and rename(2) send no LOOKUP for a name that has a timeout. These functions supply what
// the daemon would have learned from it.
namespace tetherfs::mount {

// Returns the node of the directory at `entry`, if the call of this RMDIR or RENAME took it from
// the kernel's cache.
[[nodiscard]] std::optional<fuse_ino_t> find_cached_operand(const Upcall& upcall,
                                                            const NodeEntry& entry);

// For a LOOKUP that has found `directory` at `entry`. Returns whether that may be the target of a
// rename whose source is a cached, earlier name of it. With one inode, the call would return 0.
Task<bool> may_be_cached_source(const Upcall& upcall, const NodeEntry& entry, ObjectId directory);

// For a GETATTR of `directory`. Returns whether the call may have used a cached name in it that has
// changed since.
[[nodiscard]] bool may_have_lost_source(const Upcall& upcall, fuse_ino_t directory);

// Await this directly before the reply to a caller's GETATTR of a directory. `follows_file_lookup`
// is CallState::follows_file_lookup at its arrival. Returns Error::kStale if the call must be
// repeated.
Task<Result<void>> confirm_cached_entries(const Upcall& upcall, fuse_ino_t directory,
                                          bool follows_file_lookup);

}  // namespace tetherfs::mount
