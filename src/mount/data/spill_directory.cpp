#include "mount/data/spill_directory.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <deque>
#include <filesystem>
#include <system_error>

namespace tetherfs::mount {
namespace {

namespace fs = std::filesystem;

constexpr int kMaxSymlinkCount = 40;

// Resolves one component at a time, and so stops at the root of the mount.
bool is_outside_mount(const fs::path& path, dev_t mount_device) {
  std::deque<fs::path> names(path.begin(), path.end());
  fs::path directory;
  for (int symlink_count = 0; !names.empty();) {
    const fs::path next = directory / names.front();
    names.pop_front();
    struct statx status{};
    if (statx(AT_FDCWD, next.c_str(), AT_SYMLINK_NOFOLLOW | AT_STATX_DONT_SYNC, STATX_TYPE,
              &status) != 0 ||
        makedev(status.stx_dev_major, status.stx_dev_minor) == mount_device) {
      return false;
    }
    if (!S_ISLNK(status.stx_mode)) {
      directory = next;
      continue;
    }
    std::error_code error;
    const fs::path target = fs::read_symlink(next, error);
    if (error || ++symlink_count > kMaxSymlinkCount) return false;
    names.insert(names.begin(), target.begin(), target.end());
  }
  return true;
}

}  // namespace

std::string choose_spill_directory(dev_t mount_device) {
  for (const char* path : {"/var/tmp", "/tmp"}) {
    if (is_outside_mount(path, mount_device)) return path;
  }
  return "/dev/null";  // No file can be created there, so reading ahead pauses.
}

}  // namespace tetherfs::mount
