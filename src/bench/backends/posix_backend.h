#pragma once

#include <filesystem>
#include <vector>

#include "bench/backends/backend.h"

namespace tetherfs::bench {

// Returns a factory of backends that make system calls with full paths below `mount_points`, in
// rotation. All mount points must show the same tree with the same inode numbers. The calls block,
// so each client needs its own thread. Sets the process's umask, which must not alter the modes.
[[nodiscard]] BackendFactory make_posix_factory(std::vector<std::filesystem::path> mount_points);

}  // namespace tetherfs::bench
