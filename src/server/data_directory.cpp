#include "server/data_directory.h"

#include <fcntl.h>

#include <algorithm>
#include <string>
#include <string_view>
#include <system_error>
#include <utility>

#include <fmt/format.h>

#include "base/config_file.h"
#include "runtime/posix_disk.h"
#include "server/message_file.h"
#include "tetherfs/result.h"

namespace tetherfs::server {
namespace {

namespace fs = std::filesystem;

constexpr const char* kLockFileName = "lock";
constexpr std::string_view kLogFilePrefix = "wal-0";  // Excludes spare segments.

// A process-associated record lock, unlike flock(2), lets F_GETLK name its owner.
constexpr flock kExclusiveLock{.l_type = F_WRLCK, .l_whence = SEEK_SET};

[[noreturn]] void throw_error(const fs::path& path, std::string_view cause) {
  throw SetupError(fmt::format("{}: {}", path.string(), cause));
}

[[noreturn]] void throw_data_lost(const fs::path& path, std::string_view cause) {
  throw_error(path, fmt::format("{}; a server cannot start without its data, because it could "
                                "then lose acknowledged operations",
                                cause));
}

std::optional<pid_t> get_lock_owner(const runtime::FileDescriptor& file) {
  flock lock = kExclusiveLock;
  if (fcntl(file.get(), F_GETLK, &lock) != 0 || lock.l_type == F_UNLCK) return std::nullopt;
  return lock.l_pid;
}

}  // namespace

void format_data_directory(const fs::path& path, ServerId server,
                           const proto::ClusterMap& cluster_map) {
  if (fs::exists(path / kIdentityFileName)) {
    throw_error(path, "the data directory is already formatted");
  }
  proto::DataDirectoryIdentity identity;
  identity.set_format_version(kDataDirectoryFormatVersion);
  identity.set_file_system_id(cluster_map.parameters().file_system_id());
  identity.set_server(to_underlying(server));

  const std::unique_ptr<runtime::Disk> disk = runtime::open_posix_disk(path);
  fs::permissions(path, fs::perms::owner_all);
  write_message_file(*disk, kClusterMapFileName, cluster_map);
  write_message_file(*disk, kIdentityFileName, identity);
}

std::optional<pid_t> find_data_directory_owner(const fs::path& path) {
  const fs::path lock_path = path / kLockFileName;
  if (!fs::exists(lock_path)) return std::nullopt;
  return get_lock_owner(runtime::open_path(lock_path, O_RDONLY));
}

DataDirectory::DataDirectory(fs::path path, FileSystemId file_system, ServerId server)
    : path_(std::move(path)) {
  if (!fs::exists(path_ / kIdentityFileName)) {
    throw_data_lost(path_, "the data directory is missing, empty or not formatted");
  }
  disk_ = runtime::open_posix_disk(path_);
  read_message_file(*disk_, kIdentityFileName, identity_);
  validate_identity(file_system, server);
  acquire_lock();
  read_message_file(*disk_, kClusterMapFileName, cluster_map_);
  if (cluster_map_.parameters().file_system_id() != identity_.file_system_id()) {
    throw_error(path_ / kClusterMapFileName, "the cluster map belongs to another file system");
  }
  if (identity_.has_storage()) validate_storage();
}

void DataDirectory::record_storage_created() {
  if (identity_.has_storage()) return;
  identity_.set_has_storage(true);
  write_message_file(*disk_, kIdentityFileName, identity_);
}

void DataDirectory::validate_identity(FileSystemId file_system, ServerId server) const {
  const fs::path path = path_ / kIdentityFileName;
  if (identity_.format_version() != kDataDirectoryFormatVersion) {
    throw_error(path, fmt::format("the data directory has format version {}, but this release "
                                  "supports only version {}",
                                  identity_.format_version(), kDataDirectoryFormatVersion));
  }
  if (FileSystemId{identity_.file_system_id()} != file_system) {
    throw_error(path, fmt::format("the data directory belongs to another cluster: its file system "
                                  "id is {}, but the config has file_system_id {}",
                                  format_config_id(identity_.file_system_id()),
                                  format_config_id(to_underlying(file_system))));
  }
  if (ServerId{identity_.server()} != server) {
    throw_error(path, fmt::format("the data directory belongs to server {}, but the config has "
                                  "server_id {}",
                                  identity_.server(), to_underlying(server)));
  }
}

void DataDirectory::acquire_lock() {
  const fs::path path = path_ / kLockFileName;
  lock_file_.emplace(runtime::open_path(path, O_RDWR | O_CREAT));
  if (fcntl(lock_file_->get(), F_SETLK, &kExclusiveLock) == 0) return;
  const std::string cause = std::generic_category().message(errno);
  if (const std::optional<pid_t> owner = get_lock_owner(*lock_file_)) {
    throw_error(path, fmt::format("the data directory is in use by process {}", *owner));
  }
  throw_error(path, "cannot lock the data directory: " + cause);
}

void DataDirectory::validate_storage() const {
  const auto is_log_file = [](const std::string& name) { return name.starts_with(kLogFilePrefix); };
  if (std::ranges::none_of(disk_->list_files(), is_log_file)) {
    throw_data_lost(path_, "the write-ahead log is missing");
  }
  if (!fs::exists(get_store_path() / "CURRENT")) {
    throw_data_lost(get_store_path(), "the store is missing");
  }
}

}  // namespace tetherfs::server
