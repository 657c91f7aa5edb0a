#pragma once

#include <sys/ioctl.h>

#include <array>
#include <cstdint>

#include "base/namespace_limits.h"

// The requests that libtetherfs_preload.so sends to a mount's daemon, each as an ioctl(2) on a
// directory. The kernel holds no lock during one. See docs/preload.md. The library and the daemon
// may be of different releases, so a changed layout needs a new number.
namespace tetherfs::preload {

// Proves that its holder could open the directory through a writable mount.
struct DirectoryToken {
  std::uint64_t directory = 0;
  std::array<unsigned char, 32> signature{};
};

using EntryName = std::array<char, kMaxNameBytes + 1>;  // Ends with a null character.

struct RenameRequest {
  EntryName source_name{};
  EntryName target_name{};
  DirectoryToken target{};  // With the directory 0, it means that of the ioctl.
  std::uint64_t flags = 0;  // 0 or RENAME_NOREPLACE.
};

inline constexpr unsigned kIoctlType = 0xee;
inline constexpr unsigned kGetTokenIoctl = _IOR(kIoctlType, 1, DirectoryToken);
inline constexpr unsigned kUnlinkIoctl = _IOW(kIoctlType, 2, EntryName);
inline constexpr unsigned kRenameIoctl = _IOW(kIoctlType, 3, RenameRequest);

// Return values of those ioctls. Any other result means that nothing was changed. That includes 0,
// which another file system may return for an ioctl that it ignores.
inline constexpr int kSuccessResult = 0x54465301;
inline constexpr int kUnknownOutcomeResult = 0x54465302;

}  // namespace tetherfs::preload
