#pragma once

#include <filesystem>
#include <memory>

#include "runtime/disk.h"

namespace tetherfs::runtime {

// Opens `directory`, and durably creates it and its ancestors if they are absent. Throws
// std::system_error with the path. The Disk is thread-safe, and its Files may outlive it.
[[nodiscard]] std::unique_ptr<Disk> open_posix_disk(const std::filesystem::path& directory);

}  // namespace tetherfs::runtime
