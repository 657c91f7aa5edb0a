#pragma once

#include <filesystem>
#include <memory>

#include "runtime/disk/disk.h"
#include "runtime/file_descriptor.h"

namespace tetherfs::runtime {

// Opens `directory`, and durably creates it and its ancestors if they are absent. Throws
// std::system_error with the path. The Disk is thread-safe, and its Files may outlive it.
[[nodiscard]] std::unique_ptr<Disk> open_posix_disk(const std::filesystem::path& directory);

// Calls open(2) with O_CLOEXEC. A new file is private to its owner. Throws std::system_error with
// the path.
[[nodiscard]] FileDescriptor open_path(const std::filesystem::path& path, int flags);

// Gives `target` the owner of `source`, and as root also its group. Throws std::system_error with
// the path.
void copy_owner(const std::filesystem::path& source, const std::filesystem::path& target);

}  // namespace tetherfs::runtime
