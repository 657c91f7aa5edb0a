#include "mount/threads/mount_table.h"

#include <sys/sysmacros.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <map>
#include <ranges>
#include <set>
#include <sstream>

#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include "mount/root_binding.h"

namespace tetherfs::mount {
namespace {

struct MountRecord {
  int parent_id = 0;
  bool has_device = false;
  std::string root;
  std::string mountpoint;
};

// Returns the mounts by their ids.
std::map<int, MountRecord> read_mount_table(dev_t device, const std::filesystem::path& process) {
  const std::string device_number = fmt::format("{}:{}", major(device), minor(device));
  std::map<int, MountRecord> mounts;
  std::ifstream table(process / "mountinfo");
  for (std::string line, number, root, mountpoint; std::getline(table, line);) {
    int id = 0;
    MountRecord mount;
    if (std::istringstream(line) >> id >> mount.parent_id >> number >> root >> mountpoint &&
        absl::CUnescape(root, &mount.root) && absl::CUnescape(mountpoint, &mount.mountpoint)) {
      mount.has_device = number == device_number;
      if (mount.root.starts_with(kBoundRootPath)) mount.root.erase(0, kBoundRootPath.size());
      if (mount.root.empty()) mount.root = "/";
      mounts.emplace(id, std::move(mount));
    }
  }
  return mounts;
}

Submounts read_submounts(const std::filesystem::path& process, dev_t device,
                         const std::string& directory) {
  const std::map<int, MountRecord> mounts = read_mount_table(device, process);
  const std::string prefix = directory + '/';
  Submounts result = Submounts::kNone;
  for (const MountRecord& mount : std::views::values(mounts)) {
    const auto parent = mounts.find(mount.parent_id);
    std::string path;
    if (parent == mounts.end()) {
      // After chroot(2), the table omits the mount of the root. Only the path can then be compared.
      std::error_code error;
      path =
          std::filesystem::read_symlink(process / "root", error).string() + mount.mountpoint + '/';
      if (mount.mountpoint == "/" || path.find(prefix) == std::string::npos) continue;
    } else {
      if (!parent->second.has_device) continue;
      const auto relative_path =
          std::filesystem::path(mount.mountpoint).lexically_relative(parent->second.mountpoint);
      path = (parent->second.root / relative_path / "").string();
      if (!path.starts_with(prefix)) continue;
    }
    if (path.ends_with(prefix)) return Submounts::kOnDirectory;
    result = Submounts::kBelow;
  }
  return result;
}

}  // namespace

std::vector<std::string> list_mountpoints(dev_t device) {
  std::vector<std::string> mountpoints;
  for (const auto& [id, mount] : read_mount_table(device, "/proc/self")) {
    if (mount.has_device && mount.root == "/") mountpoints.push_back(mount.mountpoint);
  }
  return mountpoints;
}

bool has_other_device(pid_t thread, int mount_id, dev_t device) {
  const auto mounts = read_mount_table(device, fmt::format("/proc/{}", thread));
  return mounts.contains(mount_id) && !mounts.at(mount_id).has_device;
}

Submounts find_submounts(dev_t device, const std::string& directory) {
  std::set<std::filesystem::path> namespaces;
  std::error_code error;
  Submounts result = Submounts::kNone;
  const auto add_process = [&](const std::filesystem::path& process) {
    if (namespaces.insert(std::filesystem::read_symlink(process / "ns/mnt", error)).second) {
      result = std::max(result, read_submounts(process, device, directory));
    }
  };
  add_process("/proc/self");
  for (std::filesystem::directory_iterator process("/proc", error);
       process != std::filesystem::directory_iterator(); process.increment(error)) {
    add_process(process->path());
  }
  return result;
}

}  // namespace tetherfs::mount
