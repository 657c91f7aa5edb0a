#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "protocol/cluster.pb.h"
#include "runtime/disk/disk.h"
#include "runtime/file_descriptor.h"
#include "server/recovery/restore_detection.h"
#include "tetherfs/types.h"

namespace tetherfs::server {

inline constexpr std::uint32_t kDataDirectoryFormatVersion = 1;
inline constexpr const char* kIdentityFileName = "identity";
inline constexpr const char* kStoreDirectoryName = "store";

// Creates the data directory of `server` in the new file system `cluster_map`. The identity file is
// written last, so an interrupted format counts as a lost disk. The result may be copied elsewhere
// before its first start. Throws SetupError if `path` already has an identity.
void format_data_directory(const std::filesystem::path& path, ServerId server,
                           const proto::ClusterMap& cluster_map);

// `disk` is a data directory or a data disk. Fragments count as chunk files.
[[nodiscard]] bool has_chunk_files(const std::filesystem::path& disk);

// Returns the process that has `path` open as a DataDirectory. Must not be called by that process.
[[nodiscard]] std::optional<pid_t> find_data_directory_owner(const std::filesystem::path& path);

// Makes the next start treat `path` as old. Throws SetupError if it is missing, empty or in use.
void mark_data_directory_old(const std::filesystem::path& path);

// Returns the path of the proto::ServerBackup of the server that `config_path` configures.
[[nodiscard]] std::filesystem::path get_backup_path(std::filesystem::path config_path);
// Adds the ids that `history` names to `backup.history_ids`.
void record_history_ids(const proto::History& history, proto::ServerBackup& backup);
// Keeps the trust policy, the last server id and the history ids of the map that it replaces. If
// `server` is set, an older map in its data directory becomes evidence.
void write_server_backup(const std::filesystem::path& backup_path,
                         const proto::ClusterMap& cluster_map, bool has_started,
                         ServerId server = {});

// A data directory, locked against other processes until destruction.
class DataDirectory {
 public:
  // Prepares `path` for a start, even if it is missing, empty or corrupt: a log and a store that
  // cannot be used are quarantined, and a lost map is replaced by the one in `backup_path`.
  //
  // Throws SetupError if `path` belongs to another file system or server, is a data disk, has
  // chunks of an unknown owner, has a newer format or is in use, and if data is lost that no other
  // server can supply.
  DataDirectory(std::filesystem::path path, const std::filesystem::path& backup_path,
                FileSystemId file_system, ServerId server);

  [[nodiscard]] runtime::Disk& get_disk() const { return *disk_; }
  [[nodiscard]] std::filesystem::path get_store_path() const { return path_ / kStoreDirectoryName; }
  [[nodiscard]] const proto::ClusterMap& get_cluster_map() const { return cluster_map_; }
  // For ServerRuntime::old_disk_evidence.
  [[nodiscard]] const std::string& get_old_disk_evidence() const { return evidence_; }
  // For ServerRuntime::min_log_position.
  [[nodiscard]] std::uint64_t read_min_log_position() const;
  [[nodiscard]] const proto::ServerBackup& get_backup() const { return backup_; }
  // False if the log and the store are yet to be created.
  [[nodiscard]] bool has_storage() const;

  // Records the directory as it is now, which ends the evidence. Call after constructing the Server
  // and before serving. `disk` is get_disk() or a view of it.
  void record_start(runtime::Disk& disk);
  // For ServerRuntime::on_log_position_durable.
  void record_log_position(std::uint64_t position) { witness_.append_position(position); }
  // Call periodically after record_start.
  void refresh_witness() { witness_.refresh_witness(*disk_); }

  // For ServerRuntime::last_run_time. The record is not synced, and a full disk may prevent it.
  void record_run_time(Timestamp time);
  [[nodiscard]] std::optional<Timestamp> read_last_run_time() const;

 private:
  void acquire_lock();
  void load_cluster_map(const std::filesystem::path& backup_path);
  [[nodiscard]] std::vector<std::string> list_log_files() const;
  void discard_unusable_storage();
  [[nodiscard]] std::string find_restore_evidence() const;

  std::filesystem::path path_;
  proto::ServerBackup backup_;
  std::unique_ptr<runtime::Disk> disk_;
  runtime::FileDescriptor lock_file_;
  proto::DataDirectoryIdentity identity_;
  proto::ClusterMap cluster_map_;
  bool has_stored_map_ = false;
  std::string evidence_;
  WitnessWriter witness_;
};

}  // namespace tetherfs::server
