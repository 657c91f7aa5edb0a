#pragma once

#include <filesystem>
#include <optional>

#include "chunk/disks/data_disk.h"
#include "server/config.h"
#include "server/space/disk_reserve.h"
#include "tetherfs/result.h"

// The directory of a data disk. docs/formats.md describes it. Every function blocks, and throws
// SetupError or std::system_error with the path and the cause.
namespace tetherfs::server {

inline constexpr const char* kDiskIdentityFileName = "disk-identity";
inline constexpr const char* kOwnerFilePrefix = "owner-";

class CorruptDiskIdentityError : public SetupError {
 public:
  using SetupError::SetupError;
};

// Returns nothing if `directory` has no identity file. Throws if `directory` is missing, or the
// file belongs to another server than that of `config`, and CorruptDiskIdentityError if the file
// has a wrong checksum.
[[nodiscard]] std::optional<chunk::DiskId> read_disk_id(const ServerConfig& config,
                                                        const std::filesystem::path& directory);

// Throws unless the server of `config` has attached `directory`, whose identity file is corrupt.
void validate_disk_owner(const ServerConfig& config, const std::filesystem::path& directory);

// Durably gives `directory` a new random id, which it returns.
chunk::DiskId write_new_disk_id(const ServerConfig& config, const std::filesystem::path& directory);

struct OpenDisk {
  chunk::DiskRuntime runtime;  // Without executors.
  // Returns whether `runtime.path` still leads to the disk. It does not keep the disk busy.
  std::function<bool()> is_mounted;
};

// Locks the disk `id` and makes its files durable. The result follows the disk through any later
// mount or rename, so it never writes to the mount point below. The references must outlive it.
[[nodiscard]] OpenDisk open_data_disk(const ServerConfig& config, DiskReserve& reserve,
                                      const std::filesystem::path& directory, chunk::DiskId id);

}  // namespace tetherfs::server
