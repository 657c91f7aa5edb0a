#include "mount/sync/marker_mount.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/mount.h>

#include <cerrno>
#include <filesystem>
#include <future>
#include <system_error>
#include <utility>

#include "mount/threads/inode_opener.h"
#include "mount/threads/mount_table.h"
#include "runtime/file_descriptor.h"

namespace tetherfs::mount {
namespace {

using runtime::FileDescriptor;

// Returns a descriptor or a negative errno value. `file` must be in the thread's mount namespace.
int clone_writable_mount(const FileDescriptor& file) {
  const int clone = open_tree(file.get(), "", OPEN_TREE_CLONE | AT_EMPTY_PATH);
  if (clone < 0) return -errno;
  // Another mount of the file system may be writable.
  mount_attr change{.attr_clr = MOUNT_ATTR_RDONLY};
  mount_setattr(clone, "", AT_EMPTY_PATH, &change, sizeof change);
  return clone;
}

// The new thread shares the descriptors of this one.
int clone_in_namespace(const FileDescriptor& file, const std::filesystem::path& process) {
  const FileDescriptor mount_namespace(open((process / "ns/mnt").c_str(), O_RDONLY));
  const auto enter_and_clone = [&] {
    if (unshare(CLONE_FS) != 0 || setns(mount_namespace.get(), CLONE_NEWNS) != 0) return -errno;
    return clone_writable_mount(file);
  };
  return std::async(std::launch::async, enter_and_clone).get();
}

}  // namespace

int open_marker_mount(const SyscallThreadPool& threads, bool& is_clone) try {
  is_clone = true;
  FileDescriptor original(threads.open_root());
  if (const int clone = clone_writable_mount(original); clone >= 0 || clone == -EPERM) return clone;
  const dev_t device = threads.get_mount_device().value_or(0);
  FileDescriptor writable;
  for (const MountPath& mount : list_mounts_of_all_namespaces(device)) {
    FileDescriptor file(open_anchor(mount.path, device));
    if (!file.is_open()) continue;
    if (const int clone = clone_in_namespace(file, mount.process); clone >= 0) return clone;
    FileDescriptor& candidate = mount.is_writable ? writable : original;
    if (!candidate.is_open()) candidate = std::move(file);
  }
  // A marker cannot be modified through a read-only mount.
  if (writable.is_open()) original = std::move(writable);
  if (!original.is_open()) original = FileDescriptor(open_through_any_process(device));
  if (!original.is_open()) return -ENOENT;
  const int clone = clone_writable_mount(original);  // For a covered mount.
  is_clone = clone >= 0;
  return is_clone ? clone : original.release();
} catch (const std::system_error& error) {
  return -error.code().value();
}

}  // namespace tetherfs::mount
