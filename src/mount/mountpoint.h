#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "runtime/tls/key_identity.h"

// Inspects a mountpoint in the calling thread's mount namespace. No function waits for a cluster.
// Each `mountpoint` is a result of validate_mountpoint, except in that function.
namespace tetherfs::mount {

// A getxattr(2) of this name on a mount returns describe_key_restrictions of its key.
inline constexpr const char* kKeyXattrName = "system.tetherfs.key";
// This one returns format_config_id of its FileSystemId.
inline constexpr const char* kFileSystemXattrName = "system.tetherfs.file_system";

struct ExistingMount {
  std::string source;  // See MountOptions.
  bool is_read_only = false;
  std::vector<std::string> restrictions{};  // Those of MountOptions::kernel_options.
};

// Returns the absolute path of `mountpoint`, which may have a disconnected mount. Throws SetupError
// if it is no directory or if FUSE is unavailable.
[[nodiscard]] std::filesystem::path validate_mountpoint(const std::filesystem::path& mountpoint);

// Sends no upcall. Returns nothing on an error.
[[nodiscard]] std::optional<dev_t> read_device_number(const std::filesystem::path& path);

// Returns the topmost mount on `mountpoint`, if that is a TetherFS mount.
[[nodiscard]] std::optional<ExistingMount> find_mount(const std::filesystem::path& mountpoint);

// Returns whether find_mount has a result whose daemon has exited. Waits for a paused daemon.
[[nodiscard]] bool has_disconnected_mount(const std::filesystem::path& mountpoint);

// An admin key has those of an unrestricted client key.
[[nodiscard]] std::string describe_key_restrictions(runtime::Principal principal);

// Returns nothing for the daemon of an earlier release. Waits for a paused one. Throws SetupError.
[[nodiscard]] std::optional<std::string> read_key_restrictions(
    const std::filesystem::path& mountpoint);

// Unmounts the topmost mount lazily, through fusermount3 if necessary. Throws SetupError.
void detach_mount(const std::filesystem::path& mountpoint);

}  // namespace tetherfs::mount
