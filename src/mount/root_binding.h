#pragma once

#include <filesystem>
#include <string_view>

#include <absl/functional/function_ref.h>

#include "mount/fuse.h"

// The kernel gives the root of every FUSE superblock the same file handle, and opens it without an
// upcall. That root is therefore hidden. Its only subdirectory is the root of the file system, has
// a node id that depends on the FileSystemId, and is bind-mounted on the mountpoint.
namespace tetherfs::mount {

// The path of that subdirectory in the superblock, as mount tables show it.
inline constexpr std::string_view kBoundRootPath = "/.tetherfs-root";

// Calls `mount_session` in a temporary mount namespace. It must mount `session` on `mountpoint` and
// answer INIT. Then attaches the subdirectory `root_node` to `mountpoint` in the caller's
// namespace. Returns false if the process may not, as without CAP_SYS_ADMIN. `session` is then
// unusable.
[[nodiscard]] bool mount_with_bound_root(fuse_session& session,
                                         const std::filesystem::path& mountpoint,
                                         fuse_ino_t root_node,
                                         absl::FunctionRef<void()> mount_session);

// Replaces `root_node` with FUSE_ROOT_ID in `upcall`. If `upcall` is for the hidden root, answers
// it with ESTALE and returns false.
[[nodiscard]] bool translate_root_node(fuse_session& session, fuse_ino_t root_node,
                                       const fuse_buf& upcall);

}  // namespace tetherfs::mount
