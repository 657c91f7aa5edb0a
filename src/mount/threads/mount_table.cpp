#include "mount/threads/mount_table.h"

#include <fcntl.h>
#include <linux/major.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <fstream>
#include <map>
#include <ranges>
#include <set>
#include <sstream>
#include <string_view>

#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include "mount/root_binding.h"
#include "runtime/file_descriptor.h"

namespace tetherfs::mount {
namespace {

struct MountRecord {
  int parent_id = 0;
  bool has_device = false;
  bool is_writable = false;  // Both the mount and its file system are.
  std::string device_number;
  std::string type;
  std::string root;
  std::string mountpoint;
};

// Returns the mounts by their ids.
std::map<int, MountRecord> read_mount_table(dev_t device, const std::filesystem::path& process) {
  const std::string device_number = fmt::format("{}:{}", major(device), minor(device));
  std::map<int, MountRecord> mounts;
  std::ifstream table(process / "mountinfo");
  for (std::string line, number, root, mountpoint, options; std::getline(table, line);) {
    int id = 0;
    MountRecord mount;
    if (std::istringstream(line) >> id >> mount.parent_id >> number >> root >> mountpoint >>
            options &&
        absl::CUnescape(root, &mount.root) && absl::CUnescape(mountpoint, &mount.mountpoint)) {
      mount.has_device = number == device_number;
      mount.device_number = number;
      std::istringstream(line.substr(line.find(" - ") + 2)) >> mount.type;
      // The options of the file system are the last field.
      mount.is_writable =
          options.starts_with("rw") && line.substr(line.rfind(' ') + 1).starts_with("rw");
      if (mount.root.starts_with(kBoundRootPath)) mount.root.erase(0, kBoundRootPath.size());
      if (mount.root.empty()) mount.root = "/";
      mounts.emplace(id, std::move(mount));
    }
  }
  return mounts;
}

bool is_local_mount(const MountRecord& mount) {
  constexpr auto kLocalTypes = std::to_array<std::string_view>(
      {"btrfs", "ext2", "ext3", "ext4", "f2fs", "tmpfs", "xfs", "zfs"});
  return std::ranges::count(kLocalTypes, mount.type) != 0 &&
         !mount.device_number.starts_with(fmt::format("{}:", LOOP_MAJOR));
}

// Returns the path of the mountpoint of `mount` from the root of the file system of `parent`.
std::filesystem::path get_covered_path(const MountRecord& mount, const MountRecord& parent) {
  return parent.root /
         std::filesystem::path(mount.mountpoint).lexically_relative(parent.mountpoint);
}

// Returns whether the path of the mountpoint of `mount` passes through any TetherFS mount.
bool is_inside_tetherfs(const std::map<int, MountRecord>& mounts, const MountRecord& mount) {
  auto ancestor = mounts.find(mount.parent_id);
  // The root of a namespace may be its own parent.
  for (std::size_t depth = 0; ancestor != mounts.end() && depth < mounts.size(); ++depth) {
    if (ancestor->second.type == "fuse.tetherfs") return true;
    ancestor = mounts.find(ancestor->second.parent_id);
  }
  return false;
}

bool shows_mount_below(const std::filesystem::path& process, dev_t device,
                       const std::string& directory) {
  const std::map<int, MountRecord> mounts = read_mount_table(device, process);
  return std::ranges::any_of(std::views::values(mounts), [&](const MountRecord& mount) {
    const auto parent = mounts.find(mount.parent_id);
    if (parent == mounts.end()) {
      // After chroot(2), the table omits the mount of the root. Only the path can then be compared.
      std::error_code error;
      const std::string root = std::filesystem::read_symlink(process / "root", error);
      return mount.mountpoint != "/" &&
             (root + mount.mountpoint + '/').find(directory + '/') != std::string::npos;
    }
    if (!parent->second.has_device) return false;
    return (get_covered_path(mount, parent->second) / "").string().starts_with(directory + '/');
  });
}

// Returns the directory in /proc of one process for each mount namespace, the daemon's first.
std::vector<std::filesystem::path> list_namespace_processes() {
  std::vector<std::filesystem::path> processes;
  std::set<std::filesystem::path> namespaces;
  std::error_code error;
  const auto add_process = [&](const std::filesystem::path& process) {
    if (namespaces.insert(std::filesystem::read_symlink(process / "ns/mnt", error)).second) {
      processes.push_back(process);
    }
  };
  add_process("/proc/self");
  for (std::filesystem::directory_iterator process("/proc", error);
       process != std::filesystem::directory_iterator(); process.increment(error)) {
    add_process(process->path());
  }
  return processes;
}

}  // namespace

std::vector<std::string> list_mountpoints(dev_t device) {
  std::vector<std::string> mountpoints;
  for (const auto& [id, mount] : read_mount_table(device, "/proc/self")) {
    if (mount.has_device && mount.root == "/") mountpoints.push_back(mount.mountpoint);
  }
  return mountpoints;
}

std::vector<std::string> list_covered_paths(dev_t device) {
  const std::map<int, MountRecord> mounts = read_mount_table(device, "/proc/self");
  std::vector<std::string> paths;
  for (const auto& [id, mount] : mounts) {
    const auto parent = mounts.find(mount.parent_id);
    if (parent != mounts.end() && parent->second.has_device) {
      paths.push_back(get_covered_path(mount, parent->second));
    }
  }
  return paths;
}

std::set<std::filesystem::path> list_nonlocal_mountpoints() {
  const std::map<int, MountRecord> mounts = read_mount_table(/*device=*/0, "/proc/self");
  std::set<std::string> root_device_numbers;
  for (const auto& [id, mount] : mounts) {
    if (mount.mountpoint == "/") root_device_numbers.insert(mount.device_number);
  }
  std::set<std::filesystem::path> mountpoints;
  for (const auto& [id, mount] : mounts) {
    if (!is_local_mount(mount) && !root_device_numbers.contains(mount.device_number))
      mountpoints.insert(mount.mountpoint);
  }
  return mountpoints;
}

std::vector<MountPath> list_mounts_of_all_namespaces(dev_t device) {
  std::vector<MountPath> paths;
  for (const std::filesystem::path& process : list_namespace_processes()) {
    const std::map<int, MountRecord> mounts = read_mount_table(device, process);
    for (const auto& [id, mount] : mounts) {
      if (mount.has_device && !is_inside_tetherfs(mounts, mount)) {
        paths.push_back({process, (process / "root").string() + mount.mountpoint, mount.root != "/",
                         mount.is_writable});
      }
    }
  }
  return paths;
}

std::vector<std::string> list_bind_mounts(dev_t device) {
  std::vector<std::string> paths;
  for (MountPath& mount : list_mounts_of_all_namespaces(device)) {
    if (mount.is_partial) paths.push_back(std::move(mount.path));
  }
  return paths;
}

bool has_mount_below(dev_t device, const std::string& directory) {
  return std::ranges::any_of(list_namespace_processes(), [&](const auto& process) {
    return shows_mount_below(process, device, directory);
  });
}

// The copy keeps the inode and the mount's id together, even if the thread replaces its descriptor.
bool is_open_on_writable_mount(pid_t thread, int descriptor, dev_t device,
                               std::uint64_t inode_number) {
  const std::filesystem::path process = fmt::format("/proc/{}", thread);
  const runtime::FileDescriptor copy(
      open((process / "fd" / std::to_string(descriptor)).c_str(), O_PATH | O_CLOEXEC));
  struct statx status{};
  if (statx(copy.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO | STATX_MNT_ID,
            &status) != 0 ||
      (status.stx_mask & STATX_MNT_ID) == 0 || status.stx_ino != inode_number) {
    return false;
  }
  const std::map<int, MountRecord> mounts = read_mount_table(device, process);
  const auto mount = mounts.find(static_cast<int>(status.stx_mnt_id));
  return mount != mounts.end() && mount->second.has_device && mount->second.is_writable;
}

}  // namespace tetherfs::mount
