#include "mount/mountpoint.h"

#include <fcntl.h>
#include <linux/limits.h>
#include <mntent.h>
#include <spawn.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/wait.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdio>
#include <cstring>
#include <memory>
#include <string_view>

#include <absl/strings/str_replace.h>
#include <fmt/core.h>

#include "runtime/file_descriptor.h"
#include "runtime/tls/certificate.h"
#include "tetherfs/result.h"

namespace tetherfs::mount {
namespace {

namespace fs = std::filesystem;

constexpr const char* kDevicePath = "/dev/fuse";
constexpr std::string_view kFileSystemType = "fuse.tetherfs";

// The mount table also lists mounts whose path now leads into another mount. Sends no upcall.
bool is_mount_root(const fs::path& path) {
  struct statx status{};
  if (statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, /*mask=*/0, &status) != 0) return false;
  // Linux reports the attribute from 5.8 on.
  return (status.stx_attributes_mask & ~status.stx_attributes & STATX_ATTR_MOUNT_ROOT) == 0;
}

bool detach_with_fusermount(const fs::path& mountpoint) {
  const auto arguments =
      std::to_array<const char*>({"fusermount3", "-u", "-z", "--", mountpoint.c_str(), nullptr});
  pid_t child = 0;
  int status = 0;
  return posix_spawnp(&child, arguments.front(), nullptr, nullptr,
                      const_cast<char* const*>(arguments.data()), environ) == 0 &&
         waitpid(child, &status, /*options=*/0) == child && status == 0;
}

}  // namespace

fs::path validate_mountpoint(const fs::path& mountpoint) {
  // Unlike stat(2) and realpath(3), these calls send no upcall to a mount on `mountpoint`.
  const runtime::FileDescriptor directory(
      open(mountpoint.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  if (!directory.is_open()) {
    throw SetupError(fmt::format("mountpoint {}: {}", mountpoint.string(), std::strerror(errno)));
  }
  if (access(kDevicePath, R_OK | W_OK) != 0) {
    throw SetupError(fmt::format("FUSE is unavailable: {}: {}", kDevicePath, std::strerror(errno)));
  }
  std::error_code error;
  const fs::path path = fs::read_symlink(fmt::format("/proc/self/fd/{}", directory.get()), error);
  return error ? fs::canonical(mountpoint) : path;
}

std::optional<dev_t> read_device_number(const fs::path& path) {
  struct statx status{};
  if (statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, /*mask=*/0, &status) != 0) {
    return std::nullopt;
  }
  return makedev(status.stx_dev_major, status.stx_dev_minor);
}

std::optional<ExistingMount> find_mount(const fs::path& mountpoint) {
  const std::unique_ptr<FILE, int (*)(FILE*)> table(setmntent("/proc/thread-self/mounts", "re"),
                                                    endmntent);
  if (!table || !is_mount_root(mountpoint)) return std::nullopt;
  std::optional<ExistingMount> topmost_mount;
  while (const mntent* entry = getmntent(table.get())) {
    if (mountpoint != entry->mnt_dir) continue;
    topmost_mount.reset();
    if (entry->mnt_type == kFileSystemType) {
      // The kernel also escapes "#" in a source, which getmntent does not decode.
      topmost_mount = {absl::StrReplaceAll(entry->mnt_fsname, {{"\\043", "#"}}),
                       hasmntopt(entry, MNTOPT_RO) != nullptr};
      for (const char* option : {"noexec", "sync", "dirsync"}) {
        if (hasmntopt(entry, option) != nullptr) topmost_mount->restrictions.emplace_back(option);
      }
    }
  }
  return topmost_mount;
}

bool has_disconnected_mount(const fs::path& mountpoint) {
  // The kernel checks no permission for this name, and a daemon refuses it without a request.
  return find_mount(mountpoint) &&
         getxattr(mountpoint.c_str(), "system.tetherfs", nullptr, 0) < 0 &&
         (errno == ENOTCONN || errno == ECONNABORTED);
}

std::string describe_key_restrictions(runtime::Principal principal) {
  principal.role = runtime::Role::kClient;
  return runtime::describe_principal(principal);
}

std::optional<std::string> read_key_restrictions(const fs::path& mountpoint) {
  std::string value(XATTR_SIZE_MAX, '\0');
  const ssize_t length = getxattr(mountpoint.c_str(), kKeyXattrName, value.data(), value.size());
  if (length >= 0) return value.substr(0, length);
  if (errno == EOPNOTSUPP) return std::nullopt;
  throw SetupError(fmt::format("cannot read the key restrictions of the mount on {}: {}",
                               mountpoint.string(), std::strerror(errno)));
}

void detach_mount(const fs::path& mountpoint) {
  if (umount2(mountpoint.c_str(), MNT_DETACH | UMOUNT_NOFOLLOW) == 0) return;
  const int error = errno;
  if (error == EPERM && detach_with_fusermount(mountpoint)) return;
  throw SetupError(fmt::format("cannot unmount the disconnected mount on {}: {}",
                               mountpoint.string(), std::strerror(error)));
}

}  // namespace tetherfs::mount
