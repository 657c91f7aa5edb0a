// libtetherfs_preload.so: see docs/preload.md. A call that the daemon does not apply is repeated as
// the ordinary system call, which therefore reports every error. The functions use raw system
// calls, so that they remain async-signal-safe and have no cancellation point.
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdint>
#include <cstdio>
#include <optional>
#include <string_view>

#include "base/namespace_limits.h"
#include "preload/ioctls.h"

namespace tetherfs::preload {
namespace {

// A signal handler may have a stack of only 8 KiB, so a longer path takes the ordinary call.
constexpr std::size_t kMaxDirectoryBytes = 1023;

struct PathArgument {
  PathArgument(int base, const char* full_path) : base_directory(base), path(full_path) {
    if (path == nullptr) return;
    std::string_view text = path;
    directory = {path, text.rfind('/') + 1};
    is_valid =
        directory.size() <= kMaxDirectoryBytes && text.size() - directory.size() <= kMaxNameBytes;
    text.remove_prefix(directory.size());
    if (is_valid) std::ranges::copy(text, name.begin());
  }

  int base_directory;
  const char* path;
  bool is_valid = false;
  std::string_view directory;  // Empty, or ends with a slash.
  EntryName name{};
};

// The directory that contains the last component of a path.
class ParentDirectory {
 public:
  // send_ioctl fails unless the kernel lets the caller change the directory.
  explicit ParentDirectory(const PathArgument& path) {
    if (!path.is_valid) return;
    std::array<char, kMaxDirectoryBytes + 1> directory{'.'};
    std::ranges::copy(path.directory, directory.begin());
    descriptor_ = static_cast<int>(syscall(SYS_openat, path.base_directory, directory.data(),
                                           O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    is_writable_ = descriptor_ >= 0 && syscall(SYS_faccessat2, descriptor_, "", W_OK | X_OK,
                                               AT_EMPTY_PATH | AT_EACCESS) == 0;
  }
  ParentDirectory(const ParentDirectory&) = delete;
  ParentDirectory& operator=(const ParentDirectory&) = delete;
  ~ParentDirectory() {
    if (descriptor_ >= 0) syscall(SYS_close, descriptor_);
  }

  [[nodiscard]] int send_ioctl(unsigned command, void* argument) const {
    return is_writable_ ? static_cast<int>(syscall(SYS_ioctl, descriptor_, command, argument)) : -1;
  }

  [[nodiscard]] std::optional<std::uint64_t> read_mount_id() const {
    struct statx status{};
    syscall(SYS_statx, descriptor_, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_MNT_ID, &status);
    if ((status.stx_mask & STATX_MNT_ID) == 0) return std::nullopt;
    return status.stx_mnt_id;
  }

 private:
  int descriptor_ = -1;
  bool is_writable_ = false;
};

int send_unlink(const PathArgument& file) {
  EntryName name = file.name;
  return ParentDirectory(file).send_ioctl(kUnlinkIoctl, &name);
}

int send_rename(const PathArgument& source, const PathArgument& target, unsigned flags) {
  if (!target.is_valid) return -1;
  RenameRequest request{.source_name = source.name, .target_name = target.name, .flags = flags};
  // Each parent is closed before the next is opened. Its descriptor could otherwise take the number
  // of a closed one that the other path starts from.
  std::optional<std::uint64_t> target_mount_id;
  if (source.base_directory != target.base_directory || source.directory != target.directory) {
    const ParentDirectory target_parent(target);
    target_mount_id = target_parent.read_mount_id();
    if (!target_mount_id ||
        target_parent.send_ioctl(kGetTokenIoctl, &request.target) != kSuccessResult) {
      return -1;
    }
  }
  const ParentDirectory source_parent(source);
  if (target_mount_id && target_mount_id != source_parent.read_mount_id()) return -1;
  return source_parent.send_ioctl(kRenameIoctl, &request);
}

int try_ioctl_first(const auto& send_ioctl, const auto& make_system_call) {
  const int original_errno = errno;
  const int result = send_ioctl();
  errno = result == kUnknownOutcomeResult ? EIO : original_errno;
  if (result == kUnknownOutcomeResult) return -1;
  return result == kSuccessResult ? 0 : static_cast<int>(make_system_call());
}

int unlink_file(const PathArgument& file, int flags) {
  return try_ioctl_first(
      [&] { return flags == 0 ? send_unlink(file) : -1; },
      [&] { return syscall(SYS_unlinkat, file.base_directory, file.path, flags); });
}

int rename_file(const PathArgument& source, const PathArgument& target, unsigned flags) {
  return try_ioctl_first([&] { return send_rename(source, target, flags); },
                         [&] {
                           return syscall(SYS_renameat2, source.base_directory, source.path,
                                          target.base_directory, target.path, flags);
                         });
}

}  // namespace

// glibc's declarations have reserved names for the parameters.
// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" {

int unlink(const char* path) noexcept { return unlink_file({AT_FDCWD, path}, /*flags=*/0); }

int unlinkat(int directory, const char* path, int flags) noexcept {
  return unlink_file({directory, path}, flags);
}

int rename(const char* source, const char* target) noexcept {
  return rename_file({AT_FDCWD, source}, {AT_FDCWD, target}, /*flags=*/0);
}

int renameat(int source_directory, const char* source, int target_directory,
             const char* target) noexcept {
  return rename_file({source_directory, source}, {target_directory, target}, /*flags=*/0);
}

int renameat2(int source_directory, const char* source, int target_directory, const char* target,
              unsigned flags) noexcept {
  return rename_file({source_directory, source}, {target_directory, target}, flags);
}

}  // extern "C"
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

}  // namespace tetherfs::preload
