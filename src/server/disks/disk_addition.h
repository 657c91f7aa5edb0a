#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <vector>

#include "chunk/disks/data_disk.h"

namespace tetherfs::server {

// Whether a data disk may be on the file system of /, of the data directory or of another disk. A
// mount point whose disk is not mounted usually is.
enum class SharedFileSystem : std::uint8_t { kRefuse, kAllow };

struct AddedDisk {
  std::filesystem::path path;
  chunk::DiskId id = chunk::kBuiltinDisk;
  bool keeps_files = false;  // It was a disk of this server before.
};

// Makes `directories` data disks of the server of `config_path`, which may be running: gives each
// an identity, and lists it in the config file. Each must be empty, or a disk of this server that
// has failed, was removed or is not listed. Throws SetupError, before any change, if one is not.
std::vector<AddedDisk> add_data_disks(const std::filesystem::path& config_path,
                                      const std::vector<std::filesystem::path>& directories,
                                      SharedFileSystem shared_file_system);

// Waits until the server of `config_path` has stored `disks` in its registry, or is not running.
// Returns false after `timeout`.
[[nodiscard]] bool wait_for_attachment(const std::filesystem::path& config_path,
                                       const std::vector<AddedDisk>& disks,
                                       std::chrono::seconds timeout);

}  // namespace tetherfs::server
