#include "cli/cluster_restore.h"

#include <algorithm>
#include <chrono>
#include <functional>
#include <string>

#include <fmt/core.h>

#include "base/config_file.h"
#include "base/units.h"
#include "cli/cluster_directory.h"
#include "cli/loopback_ports.h"
#include "cli/options.h"
#include "runtime/disk/posix_disk.h"
#include "server/data_directory.h"
#include "server/disks/disk_directory.h"
#include "server/disks/disk_registry.h"
#include "server/message_file.h"
#include "server/recovery/backup_copy.h"

namespace tetherfs::cli {
namespace {

namespace fs = std::filesystem;
using server::BackupDirectory;

constexpr std::chrono::seconds kProgressInterval{5};

std::vector<BackupDirectory> inspect_backups(const RestoreRequest& request) {
  std::vector<BackupDirectory> backups;
  for (const fs::path& path : request.backups) {
    const BackupDirectory backup = server::inspect_backup(path);
    const fs::path relative_path = fs::weakly_canonical(fs::absolute(request.directory))
                                       .lexically_relative(fs::canonical(path));
    if (*relative_path.begin() != "..")
      throw SetupError(
          fmt::format("{} is inside the backup {}", request.directory.string(), path.string()));
    for (const BackupDirectory& other : backups) {
      const bool is_same_source = other.server == backup.server && other.disk_id == backup.disk_id;
      if (other.file_system == backup.file_system && !is_same_source) continue;
      throw SetupError(
          fmt::format("{} and {} are backups of {}", other.path.string(), path.string(),
                      other.file_system == backup.file_system ? "the same directory"
                                                              : "different file systems"));
    }
    backups.push_back(backup);
  }
  return backups;
}

void assign_addresses(const std::vector<proto::ServerInfo>& servers, proto::ClusterMap& map) {
  if (servers.empty()) {
    const std::vector<std::string> addresses = PortReservation(map.servers_size()).get_addresses();
    for (int index = 0; index < map.servers_size(); ++index)
      map.mutable_servers(index)->set_address(addresses[index]);
    return;
  }
  if (std::ssize(servers) != map.servers_size()) {
    throw SetupError(
        fmt::format("--address is given {} times; expected {}, once for each server of the backup",
                    servers.size(), map.servers_size()));
  }
  for (int index = 0; index < map.servers_size(); ++index) {
    proto::ServerInfo& server = *map.mutable_servers(index);
    server.set_address(servers[index].address());
    if (!servers[index].failure_domain().empty())
      server.set_failure_domain(servers[index].failure_domain());
  }
}

void format_directory(const ClusterDirectory& directory, const RestoreRequest& request,
                      const std::vector<BackupDirectory>& backups) {
  const auto get_version = [](const BackupDirectory& backup) { return backup.map.version(); };
  proto::ClusterMap map = std::ranges::max_element(backups, {}, get_version)->map;
  if (map.servers().empty())
    throw SetupError(
        "the first restore needs the backup of a data directory, not only of data disks");
  assign_addresses(request.servers, map);
  directory.format_for_restore(std::move(map), request.shard_count);
}

// Returns the map that format_for_restore has given the server of `backup`.
proto::ClusterMap read_restored_map(const ServerFiles& files, const BackupDirectory& backup) {
  const auto throw_error = [&](std::string_view cause) {
    throw SetupError(fmt::format("cannot restore {} into {}: {}", backup.path.string(),
                                 files.directory.string(), cause));
  };
  if (!fs::exists(files.get_config_path()))
    throw_error("it has no server.toml; move it here, or omit the backup of a removed server");
  if (!fs::exists(files.get_restore_source_path(to_underlying(backup.file_system))))
    throw_error("that server is no restore of this file system; restore into a new directory");
  proto::ServerBackup stored;
  server::read_message_file(*runtime::open_posix_disk(files.directory),
                            server::get_backup_path(files.get_config_path()).filename(), stored);
  const proto::ClusterMap& map = stored.cluster_map();
  if (backup.map.version() > map.version())
    throw_error("its cluster map is newer; begin again, with this backup in the first command");
  return map;
}

fs::path get_target_path(const ServerFiles& files, const BackupDirectory& backup) {
  return backup.disk_id ? files.directory / ("disk-" + format_config_id(*backup.disk_id))
                        : files.get_data_path();
}

std::function<void(std::uint64_t)> make_progress_reporter(const BackupDirectory& backup,
                                                          const char* action) {
  return [path = backup.path.string(), action,
          report_time = std::chrono::steady_clock::now() +
                        kProgressInterval](std::uint64_t byte_count) mutable {
    if (std::chrono::steady_clock::now() < report_time) return;
    report_time = std::chrono::steady_clock::now() + kProgressInterval;
    fmt::print(stderr, "{}: {} MiB are {}\n", path, byte_count / kMebibyte, action);
  };
}

void restore_backup(const ServerFiles& files, const BackupDirectory& backup,
                    const proto::ClusterMap& map) {
  const fs::path target = get_target_path(files, backup);
  server::copy_backup(backup, target, map, make_progress_reporter(backup, "copied"));
  if (backup.disk_id &&
      std::ranges::count(server::load_chunk_directories(files.get_config_path()), target) == 0) {
    server::add_configured_chunk_directory(files.get_config_path(), target);
  }
  fmt::print("Restored {} to {}\n", backup.path.string(), target.string());
}

// A later command may still add them, so this is no error.
void warn_of_missing_disks(const ServerFiles& files, const BackupDirectory& backup) {
  if (backup.disk_id) return;
  const proto::DiskRegistry registry =
      server::read_disk_registry(*runtime::open_posix_disk(get_target_path(files, backup)));
  for (const proto::DiskRecord& disk : registry.disks()) {
    BackupDirectory disk_backup;
    disk_backup.disk_id = disk.id();
    if (disk.id() == 0 || disk.state() >= proto::DiskRecord::FAILED ||
        fs::exists(get_target_path(files, disk_backup) / server::kDiskIdentityFileName)) {
      continue;
    }
    print_error(fmt::format(
        "warning: data disk {} of server {} is not restored. Repeat the command with its backup "
        "before you start the server, or reads of file data that no other disk has will wait",
        format_config_id(disk.id()), to_underlying(backup.server)));
  }
}

}  // namespace

void restore_cluster(const RestoreRequest& request) {
  const std::vector<BackupDirectory> backups = inspect_backups(request);
  (void)runtime::open_posix_disk(request.directory);
  const ClusterDirectory directory(request.directory);
  const auto has_directory = [&](const BackupDirectory& backup) {
    return fs::exists(directory.get_server_files(backup.server).get_config_path());
  };
  // A server's machine gets its directory without the files beside it.
  const bool is_formatted =
      directory.is_formatted() ||
      (!directory.is_format_interrupted() && std::ranges::any_of(backups, has_directory));
  if (!is_formatted) format_directory(directory, request, backups);

  std::vector<proto::ClusterMap> maps;
  maps.reserve(backups.size());
  for (const BackupDirectory& backup : backups)
    maps.push_back(read_restored_map(directory.get_server_files(backup.server), backup));
  const auto get_address = &proto::ServerInfo::address;
  if (!request.servers.empty() &&
      !std::ranges::equal(request.servers, maps.front().servers(), {}, get_address, get_address)) {
    throw SetupError(
        fmt::format("--address: {} already has other addresses", request.directory.string()));
  }
  // Before any copy, so that a refused command leaves no mixture of two backups.
  for (std::size_t index = 0; index < backups.size(); ++index) {
    const BackupDirectory& backup = backups[index];
    server::verify_existing_copy(backup,
                                 get_target_path(directory.get_server_files(backup.server), backup),
                                 maps[index], make_progress_reporter(backup, "compared"));
  }
  for (std::size_t index = 0; index < backups.size(); ++index)
    restore_backup(directory.get_server_files(backups[index].server), backups[index], maps[index]);
  for (const BackupDirectory& backup : backups)
    warn_of_missing_disks(directory.get_server_files(backup.server), backup);
  fmt::print(
      "The new file system id is {}. Once every backup is restored, start each server, and run "
      "tetherfs force-recovery.\n",
      format_config_id(maps.front().parameters().file_system_id()));
}

}  // namespace tetherfs::cli
