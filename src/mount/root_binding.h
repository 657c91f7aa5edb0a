#pragma once

#include <cstdint>
#include <filesystem>
#include <string_view>

#include <absl/functional/function_ref.h>

#include "mount/fuse.h"

// The kernel gives the root of every FUSE superblock the same file handle, and opens it without an
// upcall. That root is therefore hidden. Its only subdirectory is the root of the mount, has a
// file handle that depends on the FileSystemId, and is bind-mounted on the mountpoint.
namespace tetherfs::mount {

// The path of that subdirectory in the superblock, as mount tables show it.
inline constexpr std::string_view kBoundRootPath = "/.tetherfs-root";

// The two parts of the file handle of that subdirectory.
struct BoundRoot {
  fuse_ino_t node = 0;
  std::uint64_t generation = 0;
};

// Calls `mount_session` in a temporary mount namespace. It must mount `session` on `mountpoint` and
// answer INIT. Then attaches the subdirectory `root` to `mountpoint` in the caller's namespace, in
// place of a disconnected mount there. Returns false if the process may not, as without
// CAP_SYS_ADMIN. `session` is then unusable.
[[nodiscard]] bool mount_with_bound_root(fuse_session& session,
                                         const std::filesystem::path& mountpoint, BoundRoot root,
                                         absl::FunctionRef<void()> mount_session);

// Replaces `root_node` with FUSE_ROOT_ID in `upcall`. If `upcall` is for the hidden root, answers
// it with ESTALE and returns false.
[[nodiscard]] bool translate_root_node(fuse_session& session, fuse_ino_t root_node,
                                       const fuse_buf& upcall);

}  // namespace tetherfs::mount
