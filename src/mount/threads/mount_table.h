#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

// Reads the mount table of the daemon's mount namespace.
namespace tetherfs::mount {

// Returns the paths at which the root of `device` is mounted.
[[nodiscard]] std::vector<std::string> list_mountpoints(dev_t device);

// Returns whether anything is mounted on or below `directory`, a path from the root of `device`.
[[nodiscard]] bool has_mount_below(dev_t device, const std::string& directory);

}  // namespace tetherfs::mount
