#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>

#include "mount/fuse.h"

// Opens inodes of the daemon's own mount. Call these functions on a SyscallThread, which closes the
// descriptors that they leave open. Each returns an O_PATH descriptor or a negative errno value.
namespace tetherfs::mount {

struct InodeIdentity {
  dev_t device = 0;
  ino_t number = 0;
  fuse_ino_t node = 0;
  std::uint32_t generation = 0;
};

// `directory` is a descriptor of any directory on the mount. Needs CAP_DAC_READ_SEARCH.
[[nodiscard]] int open_by_node_id(int directory, const InodeIdentity& inode);
// Opens with `flags` instead of O_PATH, which `directory` must not have either.
[[nodiscard]] int open_by_node_id(int directory, const InodeIdentity& inode, int flags);

// Starts from the working directory, the root or a descriptor of `thread`, so it also works on a
// mount that is covered or lazily unmounted. The result may be an alias of `inode`.
[[nodiscard]] int open_through_thread(pid_t thread, const InodeIdentity& inode);

// Fails unless `path` is a directory or a regular file on `device`, whose open has no side effect.
[[nodiscard]] int open_anchor(const std::filesystem::path& path, dev_t device);
// Returns such a file that any process in /proc has open, mapped or as its working directory.
[[nodiscard]] int open_through_any_process(dev_t device);

// Returns the node of the root directory of `thread`, or 0 unless /proc shows it on `device`. Sends
// no upcall, so any thread may call it.
[[nodiscard]] fuse_ino_t read_root_node(pid_t thread, dev_t device);
// The same for its working directory.
[[nodiscard]] fuse_ino_t read_working_directory_node(pid_t thread, dev_t device);
// The same for one of its descriptors.
[[nodiscard]] fuse_ino_t read_descriptor_node(pid_t thread, int descriptor, dev_t device);

}  // namespace tetherfs::mount
