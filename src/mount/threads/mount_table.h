#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <set>
#include <string>
#include <vector>

namespace tetherfs::mount {

// Returns the paths at which the root of `device` is mounted in the daemon's mount namespace.
[[nodiscard]] std::vector<std::string> list_mountpoints(dev_t device);

// Returns the paths, from the root of `device`, of the mountpoints on it in that namespace.
[[nodiscard]] std::vector<std::string> list_covered_paths(dev_t device);

// Returns the mountpoints in that namespace whose I/O may wait for a process or a network: all but
// those of tmpfs and of disk file systems without a loop device. Omits the file system of the root,
// on which the daemon already depends.
[[nodiscard]] std::set<std::filesystem::path> list_nonlocal_mountpoints();

struct MountPath {
  std::filesystem::path process;  // The directory in /proc of a process in the mount's namespace.
  std::string path;               // Through `process`.
  bool is_partial = false;        // Its root is not that of `device`.
  bool is_writable = false;
};

// Returns each mount of `device` in every mount namespace, with the omissions of list_bind_mounts.
[[nodiscard]] std::vector<MountPath> list_mounts_of_all_namespaces(dev_t device);

// Returns a path through /proc to each mount of a part of `device`, in every mount namespace.
// Omits those inside a TetherFS mount: the lookup of a moved ancestor's old name would detach them.
[[nodiscard]] std::vector<std::string> list_bind_mounts(dev_t device);

// Returns whether anything is mounted on or below `directory`, a path from the root of `device`.
// Reads the mount table of one process in each mount namespace.
[[nodiscard]] bool has_mount_below(dev_t device, const std::string& directory);

// Returns whether `descriptor` of `thread` is known to refer to the inode `inode_number` of
// `device` through a mount that is not read-only. Sends no upcall.
[[nodiscard]] bool is_open_on_writable_mount(pid_t thread, int descriptor, dev_t device,
                                             std::uint64_t inode_number);

}  // namespace tetherfs::mount
