#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>

#include "mount/mount.h"
#include "mount/takeover/child_process.h"

namespace tetherfs::cli {

inline constexpr std::uint32_t kMaxMountTimeoutSeconds = 1'000'000;

// Throws std::invalid_argument unless `name` is "mount" or "file".
[[nodiscard]] client::LockScope parse_lock_scope(const std::string& name);

struct MountArguments {
  std::filesystem::path config_path;
  std::filesystem::path mountpoint;
  std::optional<std::string> project_name;
  std::string subdirectory = "/";  // From the root of that project, or else of the key.
  mount::MountOptions options;
  bool is_read_only = false;
  bool is_takeover = false;
  // If the mountpoint has a working TetherFS mount, succeed if that is the requested one and fail
  // otherwise, instead of covering it.
  bool is_idempotent = false;
  std::uint32_t timeout_seconds = 10;
};

// Returns the exit status, or throws. Without `is_foreground`, the calling process exits with
// status 0 once the file system is mounted, and the function returns only in the daemon.
[[nodiscard]] int run_mount(const MountArguments& arguments);

// The main function of a process that a mount has started. Returns the exit status.
[[nodiscard]] int run_mount_process(mount::ProcessRole role);

}  // namespace tetherfs::cli
