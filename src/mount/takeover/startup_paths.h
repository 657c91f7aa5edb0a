#pragma once

#include <filesystem>

#include "client/config.h"

// No daemon answers upcalls while a successor starts, so it must use no file of its own mount. Call
// these in the command that mounts or takes over. Both resolve only paths that the process or its
// libraries use. Each `mountpoint` is a result of validate_mountpoint.
namespace tetherfs::mount {

// Throws SetupError if the path of the config file or of its key leads through `mountpoint`. For a
// takeover, also if the process has a standard descriptor or a mapping on the mount.
void validate_startup_paths(const std::filesystem::path& mountpoint,
                            const client::ClientConfig& config, bool is_takeover);

// Removes each path that leads through `mountpoint` from the environment's variables, which may be
// lists with colons. The dynamic loader and libraries would open them. Follows symbolic links only
// for the variables that they read. Not thread-safe.
void remove_environment_paths(const std::filesystem::path& mountpoint);

}  // namespace tetherfs::mount
