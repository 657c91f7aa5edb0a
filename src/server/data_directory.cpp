#include "server/data_directory.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <initializer_list>
#include <set>
#include <string>
#include <string_view>
#include <system_error>
#include <tuple>
#include <utility>

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "base/config_file.h"
#include "control/lease_setting.h"
#include "control/trust_policy.h"
#include "protocol/cluster_map.h"
#include "runtime/disk/posix_disk.h"
#include "server/disk_state_file.h"
#include "server/disks/disk_directory.h"
#include "server/message_file.h"
#include "server/recovery/quarantine.h"
#include "server/server.h"
#include "tetherfs/result.h"

namespace tetherfs::server {
namespace {

namespace fs = std::filesystem;

constexpr const char* kLockFileName = "lock";
constexpr std::size_t kRunTimeBytes = 19;
constexpr const char* kOldMarkFileName = "marked-old";
constexpr std::string_view kLogFilePrefix = "wal-0";  // Excludes spare segments.

// A process-associated record lock, unlike flock(2), lets F_GETLK name its owner.
constexpr flock kExclusiveLock{.l_type = F_WRLCK, .l_whence = SEEK_SET};

[[noreturn]] void throw_error(const fs::path& path, std::string_view cause) {
  throw SetupError(fmt::format("{}: {}", path.string(), cause));
}

proto::DataDirectoryIdentity make_identity(FileSystemId file_system, ServerId server) {
  proto::DataDirectoryIdentity identity;
  identity.set_format_version(kDataDirectoryFormatVersion);
  identity.set_file_system_id(to_underlying(file_system));
  identity.set_server(to_underlying(server));
  return identity;
}

proto::TrustPolicy merge_trust_policies(const proto::ServerBackup& backup, proto::ClusterMap map) {
  std::ignore = control::add_trust_policy(backup.trust_policy(), map);
  return map.trust_policy();
}

// Returns a backup without a map if the file is missing, corrupt or of another file system. Its
// trust_policy, last_server_id, last_recovery_term and history_ids include those of its map.
proto::ServerBackup read_server_backup(const fs::path& path, FileSystemId file_system) {
  proto::ServerBackup backup;
  const bool is_usable =
      try_read_message_file(*runtime::open_posix_disk(path.parent_path()), path.filename(),
                            backup) &&
      FileSystemId{backup.cluster_map().parameters().file_system_id()} == file_system;
  if (!is_usable) return {};
  *backup.mutable_trust_policy() = merge_trust_policies(backup, backup.cluster_map());
  control::remove_lease_marker(*backup.mutable_trust_policy());
  backup.set_last_server_id(
      std::max(backup.last_server_id(), backup.cluster_map().last_server_id()));
  backup.set_last_recovery_term(std::max(backup.last_recovery_term(),
                                         protocol::get_last_recovery_term(backup.cluster_map())));
  record_history_ids(backup.cluster_map().history(), backup);
  return backup;
}

void store_server_backup(const fs::path& path, const proto::ServerBackup& backup) {
  write_message_file(*runtime::open_posix_disk(path.parent_path()), path.filename(), backup);
}

std::optional<pid_t> get_lock_owner(const runtime::FileDescriptor& file) {
  flock lock = kExclusiveLock;
  if (fcntl(file.get(), F_GETLK, &lock) != 0 || lock.l_type == F_UNLCK) return std::nullopt;
  return lock.l_pid;
}

void validate_identity(const fs::path& path, const proto::DataDirectoryIdentity& identity,
                       FileSystemId file_system, ServerId server) {
  if (identity.format_version() != kDataDirectoryFormatVersion) {
    throw_error(path, fmt::format("the data directory has format version {}, but this release "
                                  "supports only version {}",
                                  identity.format_version(), kDataDirectoryFormatVersion));
  }
  if (FileSystemId{identity.file_system_id()} != file_system) {
    throw_error(path, fmt::format("the data directory belongs to another cluster: its file system "
                                  "id is {}, but the config has file_system_id {}",
                                  format_config_id(identity.file_system_id()),
                                  format_config_id(to_underlying(file_system))));
  }
  if (ServerId{identity.server()} != server) {
    throw_error(path, fmt::format("the data directory belongs to server {}, but the config has "
                                  "server_id {}",
                                  identity.server(), to_underlying(server)));
  }
}

// Both layouts have a chunk directory, in which a server deletes the files that it does not need.
void validate_layout(const fs::path& path, runtime::Disk& disk) {
  for (const std::string& name : disk.list_files()) {
    if (name != kDiskIdentityFileName && !name.starts_with(kOwnerFilePrefix)) continue;
    throw_error(path, fmt::format("the directory is a data disk, because it has the file {}; "
                                  "correct data_directory, or mount the right disk",
                                  name));
  }
}

// For a directory without an intact identity file. A stamp contains a copy of the identity.
void validate_owner(const fs::path& path, runtime::Disk& disk, FileSystemId file_system,
                    ServerId server) {
  bool has_intact_stamp = false;
  for (const char* name : kStampFileNames) {
    proto::DataDirectoryIdentity identity;
    if (!try_read_message_file(disk, name, identity)) continue;
    validate_identity(path / name, identity, file_system, server);
    has_intact_stamp = true;
  }
  if (has_intact_stamp || !has_chunk_files(path)) return;
  throw_error(path, fmt::format("the directory has chunk files but no intact identity or stamp, so "
                                "they may belong to another server or cluster; mount the disk of "
                                "server {}, or move {}/ out of the directory",
                                to_underlying(server), kChunkDirectoryName));
}

// A copy leaves its files in the page cache, and changes that the server acknowledges depend on
// them.
void sync_file_systems(std::initializer_list<fs::path> paths) {
  std::set<dev_t> devices;
  for (const fs::path& path : paths) {
    struct stat status{};
    if (stat(path.c_str(), &status) != 0 || !devices.insert(status.st_dev).second) continue;
    if (syncfs(runtime::open_path(path, O_RDONLY).get()) != 0) {
      throw_error(path, "cannot sync the file system: " + std::generic_category().message(errno));
    }
  }
}

}  // namespace

void format_data_directory(const fs::path& path, ServerId server,
                           const proto::ClusterMap& cluster_map) {
  if (fs::exists(path / kIdentityFileName)) {
    throw_error(path, "the data directory is already formatted");
  }
  const std::unique_ptr<runtime::Disk> disk = runtime::open_posix_disk(path);
  fs::permissions(path, fs::perms::owner_all);
  write_message_file(*disk, kClusterMapFileName, cluster_map);
  write_message_file(
      *disk, kIdentityFileName,
      make_identity(FileSystemId{cluster_map.parameters().file_system_id()}, server));
}

bool has_chunk_files(const fs::path& disk) {
  const fs::path chunk_directory = disk / kChunkDirectoryName;
  return fs::exists(chunk_directory) &&
         std::any_of(fs::recursive_directory_iterator(chunk_directory), {},
                     [](const auto& entry) { return entry.is_regular_file(); });
}

std::optional<pid_t> find_data_directory_owner(const fs::path& path) {
  const fs::path lock_path = path / kLockFileName;
  if (!fs::exists(lock_path)) return std::nullopt;
  return get_lock_owner(runtime::open_path(lock_path, O_RDONLY));
}

void mark_data_directory_old(const fs::path& path) {
  // A disk that is mounted here later would hide the mark.
  proto::DataDirectoryIdentity identity;
  if (!fs::is_directory(path) ||
      !try_read_message_file(*runtime::open_posix_disk(path), kIdentityFileName, identity) ||
      !identity.has_storage()) {
    throw_error(path, "the data directory is missing or has never been used; mount its disk first");
  }
  if (const std::optional<pid_t> owner = find_data_directory_owner(path)) {
    throw_error(path, fmt::format("the data directory is in use by process {}", *owner));
  }
  const std::unique_ptr<runtime::Disk> disk = runtime::open_posix_disk(path);
  disk->open_file(kOldMarkFileName)->sync();
  disk->sync_directory();
}

fs::path get_backup_path(fs::path config_path) {
  return fs::absolute(config_path.replace_extension(".backup"));
}

void record_history_ids(const proto::History& history, proto::ServerBackup& backup) {
  std::set<std::uint64_t> ids(backup.history_ids().begin(), backup.history_ids().end());
  ids.insert(history.chain().begin(), history.chain().end());
  ids.insert(history.discarded_ids().begin(), history.discarded_ids().end());
  backup.mutable_history_ids()->Assign(ids.begin(), ids.end());
}

void write_server_backup(const fs::path& backup_path, const proto::ClusterMap& cluster_map,
                         bool has_started, ServerId server) {
  proto::ServerBackup backup =
      read_server_backup(backup_path, FileSystemId{cluster_map.parameters().file_system_id()});
  *backup.mutable_cluster_map() = cluster_map;
  backup.set_has_started(has_started);
  backup.set_server(to_underlying(server));
  store_server_backup(backup_path, backup);
}

DataDirectory::DataDirectory(fs::path path, const fs::path& backup_path, FileSystemId file_system,
                             ServerId server)
    : path_(std::move(path)), backup_(read_server_backup(backup_path, file_system)) {
  if (!fs::exists(path_) && !backup_.has_cluster_map()) {
    throw_error(path_, fmt::format("the data directory is missing, and so is its backup {}",
                                   backup_path.string()));
  }
  disk_ = runtime::open_posix_disk(path_);
  validate_layout(path_, *disk_);
  if (try_read_message_file(*disk_, kIdentityFileName, identity_)) {
    validate_identity(path_ / kIdentityFileName, identity_, file_system, server);
    if (backup_.has_started() && !identity_.has_storage()) {
      evidence_ = "the data directory is from before the server's first start";
    }
  } else {
    validate_owner(path_, *disk_, file_system, server);
    identity_ = make_identity(file_system, server);
    evidence_ = "the data directory is missing or empty, or its identity file is corrupt";
  }
  acquire_lock();
  sync_file_systems(
      {path_, get_store_path(), path_ / kChunkDirectoryName, backup_path.parent_path()});
  finish_interrupted_start(*disk_, identity_);
  load_cluster_map(backup_path);
  // A restored server refuses revoked keys from its start.
  if (backup_.trust_policy().ByteSizeLong() > 0) {
    *cluster_map_.mutable_trust_policy() = merge_trust_policies(backup_, cluster_map_);
  }
  if (identity_.has_storage() || !evidence_.empty() || is_quarantine_requested(path_)) {
    discard_unusable_storage();
  }
  if (evidence_.empty()) evidence_ = find_restore_evidence();
  if (!evidence_.empty()) {
    quarantine_leftover_segments(path_, list_log_files(), read_min_log_position());
  }
}

std::uint64_t DataDirectory::read_min_log_position() const {
  return read_witnessed_log_position(*disk_, identity_);
}

bool DataDirectory::has_storage() const {
  return !list_log_files().empty() && fs::exists(get_store_path() / "CURRENT");
}

void DataDirectory::record_start(runtime::Disk& disk) {
  if (!has_stored_map_) write_message_file(disk, kClusterMapFileName, cluster_map_);
  if (!identity_.has_storage()) fs::permissions(path_, fs::perms::owner_all);
  // The store's files are readable by all, and `path_` may now be the root of another disk.
  fs::permissions(get_store_path(), fs::perms::owner_all);
  const std::string previous_name = identity_.stamp_name();
  identity_.set_has_storage(true);
  create_stamp(disk, identity_);
  fs::remove(path_ / kOldMarkFileName);
  witness_.start_witness(disk, identity_.stamp(),
                         [&] { write_message_file(disk, kIdentityFileName, identity_); });
  if (!previous_name.empty()) fs::remove(path_ / previous_name);
}

void DataDirectory::load_cluster_map(const fs::path& backup_path) {
  const fs::path path = path_ / kClusterMapFileName;
  has_stored_map_ = try_read_message_file(*disk_, kClusterMapFileName, cluster_map_);
  if (has_stored_map_) {
    if (cluster_map_.parameters().file_system_id() == identity_.file_system_id()) return;
    throw_error(path, "the cluster map belongs to another file system");
  }
  if (!backup_.has_cluster_map()) {
    throw_error(path, fmt::format("the file is missing or corrupt, and so is its backup {}",
                                  backup_path.string()));
  }
  cluster_map_ = backup_.cluster_map();
  if (evidence_.empty()) evidence_ = "the cluster map is missing or corrupt";
}

std::vector<std::string> DataDirectory::list_log_files() const {
  std::vector<std::string> names = disk_->list_files();
  std::erase_if(names, [](const std::string& name) { return !name.starts_with(kLogFilePrefix); });
  return names;
}

// The log and the store are useful only together.
void DataDirectory::discard_unusable_storage() {
  const bool is_corrupt = is_quarantine_requested(path_);
  if (has_storage() && !is_corrupt) return;
  if (is_corrupt) {
    evidence_ = "the write-ahead log or the store is corrupt or of a discarded history";
  } else if (evidence_.empty()) {
    evidence_ =
        list_log_files().empty() ? "the write-ahead log is missing" : "the store is missing";
  }
  if (std::max(cluster_map_.servers_size(), backup_.cluster_map().servers_size()) == 1) {
    cancel_quarantine(path_);
    throw_error(path_, evidence_ + ", and no other server has a copy");
  }
  quarantine_storage(path_, is_disk_old(*disk_));
}

std::string DataDirectory::find_restore_evidence() const {
  if (disk_->has_file(kOldMarkFileName)) return "an operator marked the data directory as old";
  if (!identity_.has_storage()) return {};
  if (!disk_->has_file(kDiskStateFileName)) return "the disk state is missing";
  if (is_copied_or_restored(*disk_, identity_, list_log_files().back())) {
    return "the files of the data directory were copied or restored";
  }
  // A server stores each map before its backup. An operator may have copied that of another server.
  if (backup_.server() == identity_.server() &&
      backup_.cluster_map().version() > cluster_map_.version()) {
    return fmt::format("the cluster map has version {}, but its backup has version {}",
                       cluster_map_.version(), backup_.cluster_map().version());
  }
  return {};
}

// Both use `lock_file_`, because closing any other descriptor of that file would release the lock.
void DataDirectory::record_run_time(Timestamp time) {
  const std::string text = fmt::format("{:0{}}", time.time_since_epoch().count(), kRunTimeBytes);
  std::ignore = pwrite(lock_file_.get(), text.data(), text.size(), 0);
}

std::optional<Timestamp> DataDirectory::read_last_run_time() const {
  std::string text(kRunTimeBytes, '\0');
  std::int64_t nanoseconds = 0;
  if (!std::cmp_equal(pread(lock_file_.get(), text.data(), text.size(), 0), text.size()) ||
      !absl::SimpleAtoi(text, &nanoseconds) || nanoseconds < 0) {
    return std::nullopt;
  }
  return Timestamp(std::chrono::nanoseconds(nanoseconds));
}

void DataDirectory::acquire_lock() {
  const fs::path path = path_ / kLockFileName;
  lock_file_ = runtime::open_path(path, O_RDWR | O_CREAT);
  // The lock must outlast the exec with which a server restarts itself.
  fcntl(lock_file_.get(), F_SETFD, 0);
  if (fcntl(lock_file_.get(), F_SETLK, &kExclusiveLock) == 0) return;
  const std::string cause = std::generic_category().message(errno);
  if (const std::optional<pid_t> owner = get_lock_owner(lock_file_)) {
    throw_error(path, fmt::format("the data directory is in use by process {}", *owner));
  }
  throw_error(path, "cannot lock the data directory: " + cause);
}

}  // namespace tetherfs::server
