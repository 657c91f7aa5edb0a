#include "mount/data/spill_directory.h"

#include <deque>
#include <filesystem>
#include <memory>
#include <set>
#include <system_error>

#include "base/logger.h"
#include "mount/threads/mount_table.h"
#include "runtime/disk/pinned_directory.h"

namespace tetherfs::mount {
namespace {

namespace fs = std::filesystem;

constexpr int kMaxSymlinkCount = 40;

// Resolves one component at a time, and stops before any of `nonlocal_mountpoints`.
bool is_local_path(const fs::path& path, const std::set<fs::path>& nonlocal_mountpoints) {
  std::deque<fs::path> names(path.begin(), path.end());
  fs::path directory;
  for (int symlink_count = 0; !names.empty();) {
    fs::path next = (directory / names.front()).lexically_normal();
    names.pop_front();
    if (!next.has_filename()) next = next.parent_path();
    if (nonlocal_mountpoints.contains(next)) return false;
    if (!fs::is_symlink(next)) {
      directory = next;
      continue;
    }
    if (++symlink_count > kMaxSymlinkCount) return false;
    const fs::path target = fs::read_symlink(next);
    names.insert(names.begin(), target.begin(), target.end());
  }
  return true;
}

// Returns null if no candidate is local.
std::unique_ptr<runtime::PinnedDirectory> pin_local_directory() {
  const std::set<fs::path> nonlocal_mountpoints = list_nonlocal_mountpoints();
  for (const char* path : {"/var/tmp", "/tmp"}) {
    try {
      if (is_local_path(path, nonlocal_mountpoints))
        return std::make_unique<runtime::PinnedDirectory>(path);
    } catch (const std::system_error& error) {
      get_logger().info("cannot use {} for temporary files: {}", path, error.what());
    }
  }
  get_logger().info("neither /var/tmp nor /tmp is a local directory, so listings use only memory");
  return nullptr;
}

}  // namespace

std::string get_spill_directory() {
  static const std::unique_ptr<runtime::PinnedDirectory> directory = pin_local_directory();
  return directory ? directory->get_path().string() : "/dev/null";
}

}  // namespace tetherfs::mount
