#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>

#include "base/ids.h"
#include "protocol/cluster.pb.h"
#include "runtime/disk.h"
#include "runtime/file_descriptor.h"

namespace tetherfs::server {

inline constexpr std::uint32_t kDataDirectoryFormatVersion = 1;
inline constexpr const char* kIdentityFileName = "identity";

// Creates the data directory of `server` in the new file system `cluster_map`. The identity file is
// written last, so an interrupted format leaves a directory that no server opens. Throws SetupError
// if `path` already has an identity.
void format_data_directory(const std::filesystem::path& path, ServerId server,
                           const proto::ClusterMap& cluster_map);

// Returns the process that has `path` open as a DataDirectory. Must not be called by that process.
[[nodiscard]] std::optional<pid_t> find_data_directory_owner(const std::filesystem::path& path);

// A formatted data directory, locked against other processes until destruction.
class DataDirectory {
 public:
  // Throws SetupError unless `path` was formatted for this file system and server, has a supported
  // format, has lost neither its log nor its store, and is not in use. It never creates a
  // directory: a server that had forgotten its votes and entries could lose acknowledged
  // operations.
  DataDirectory(std::filesystem::path path, FileSystemId file_system, ServerId server);

  [[nodiscard]] runtime::Disk& get_disk() const { return *disk_; }
  [[nodiscard]] std::filesystem::path get_store_path() const { return path_ / "store"; }
  [[nodiscard]] const proto::ClusterMap& get_cluster_map() const { return cluster_map_; }

  // Records that the log and the store exist. Call after opening both and before serving.
  void record_storage_created();

 private:
  void validate_identity(FileSystemId file_system, ServerId server) const;
  void acquire_lock();
  void validate_storage() const;

  std::filesystem::path path_;
  std::unique_ptr<runtime::Disk> disk_;
  std::optional<runtime::FileDescriptor> lock_file_;
  proto::DataDirectoryIdentity identity_;
  proto::ClusterMap cluster_map_;
};

}  // namespace tetherfs::server
