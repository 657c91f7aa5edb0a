#include "mount/device/read_ahead.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <fstream>

#include <fmt/core.h>

namespace tetherfs::mount {

void raise_read_ahead(const std::filesystem::path& mountpoint) {
  constexpr int kReadAheadKibibytes = 1024;
  struct statx status{};
  // Sends no upcall.
  if (statx(AT_FDCWD, mountpoint.c_str(), AT_STATX_DONT_SYNC, /*mask=*/0, &status) != 0) return;
  // After an early unmount the path is on another file system.
  if ((status.stx_attributes & STATX_ATTR_MOUNT_ROOT) == 0 || status.stx_dev_major != 0) return;
  std::ofstream(fmt::format("/sys/class/bdi/0:{}/read_ahead_kb", status.stx_dev_minor))
      << kReadAheadKibibytes;
}

}  // namespace tetherfs::mount
