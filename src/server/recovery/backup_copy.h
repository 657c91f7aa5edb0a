// Copies the backup of a data directory or of a data disk into another file system id. Every
// function throws SetupError or std::system_error with the path and the cause.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>

#include "base/ids.h"
#include "protocol/cluster.pb.h"

namespace tetherfs::server {

struct BackupDirectory {
  std::filesystem::path path;
  FileSystemId file_system{};
  ServerId server{};
  std::optional<std::uint64_t> disk_id{};  // Empty for a data directory.
  proto::ClusterMap map{};                 // Of a data directory.
};

// Also throws if a server is using `path`.
[[nodiscard]] BackupDirectory inspect_backup(const std::filesystem::path& path);

// Throws if `target` is a finished copy whose files differ from those of `backup`. Changes nothing.
void verify_existing_copy(const BackupDirectory& backup, const std::filesystem::path& target,
                          const proto::ClusterMap& map,
                          const std::function<void(std::uint64_t compared_bytes)>& report_progress);

// Gives the copy in `target` the file system id of `map`, and a data directory also that map. Does
// not change the backup. `target` must be missing, empty, or the result of an earlier call. The
// identity file is the commit point: before it a repetition starts again, and after it does
// nothing, so the caller must first call verify_existing_copy.
void copy_backup(const BackupDirectory& backup, const std::filesystem::path& target,
                 const proto::ClusterMap& map,
                 const std::function<void(std::uint64_t copied_bytes)>& report_progress);

}  // namespace tetherfs::server
