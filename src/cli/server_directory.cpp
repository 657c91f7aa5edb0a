#include "cli/server_directory.h"

#include <algorithm>
#include <memory>
#include <system_error>

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include "base/config_file.h"
#include "cli/membership.h"
#include "cli/trust_policy_client.h"
#include "protocol/cluster_map.h"
#include "runtime/disk/posix_disk.h"
#include "server/data_directory.h"

namespace tetherfs::cli {
namespace {

namespace fs = std::filesystem;

// Returns the server that an earlier join_cluster with the same arguments formatted.
ServerId find_joined_server(const client::ClientConfig& admin_config,
                            const proto::ServerInfo& server, const ServerFiles& files,
                            double timeout_seconds) {
  if (fs::exists(files.get_config_path())) {
    const server::ServerConfig config = server::load_server_config(files.get_config_path());
    const proto::ClusterMap map = fetch_cluster_map(admin_config, timeout_seconds);
    const proto::ServerInfo* joined = protocol::find_server(map, config.server);
    if (config.file_system == admin_config.file_system && joined != nullptr &&
        joined->address() == server.address())
      return config.server;
  }
  throw SetupError(
      fmt::format("{}: the directory is not empty, and belongs to no server of this cluster at {}",
                  files.directory.string(), server.address()));
}

}  // namespace

fs::path ServerFiles::get_restore_source_path(std::uint64_t file_system_id) const {
  return directory / ("restored-from-" + format_config_id(file_system_id));
}

void sync_file(const fs::path& path) {
  const std::unique_ptr<runtime::Disk> disk = runtime::open_posix_disk(path.parent_path());
  disk->open_file(path.filename())->sync();
  disk->sync_directory();
}

void format_server(const ServerFiles& files, const proto::ClusterMap& map,
                   const runtime::KeyAuthority& authority,
                   std::optional<std::uint32_t> shard_count) {
  server::format_data_directory(files.get_data_path(), files.server, map);
  configure_server(files, map, authority, shard_count, /*has_started=*/false);
}

void configure_server(const ServerFiles& files, const proto::ClusterMap& map,
                      const runtime::KeyAuthority& authority,
                      std::optional<std::uint32_t> shard_count, bool has_started) {
  server::write_server_backup(server::get_backup_path(files.get_config_path()), map, has_started);
  authority.issue_key(files.get_key_path(),
                      {.role = runtime::Role::kServer, .server = files.server});
  server::write_server_config(
      files.get_config_path(),
      {.file_system = FileSystemId{map.parameters().file_system_id()},
       .server = files.server,
       .listen_address = protocol::find_server(map, files.server)->address(),
       .data_directory = files.get_data_path().filename()});
  if (shard_count) server::set_configured_shard_count(files.get_config_path(), *shard_count);
  sync_file(files.get_config_path());
}

ServerFiles join_cluster(const client::ClientConfig& admin_config, const proto::ServerInfo& server,
                         const fs::path& directory, std::optional<std::uint32_t> shard_count,
                         double timeout_seconds) {
  ServerFiles files{.directory =
                        (fs::weakly_canonical(fs::absolute(directory)) / "").parent_path()};
  if (fs::exists(files.directory) && !fs::is_empty(files.directory)) {
    files.server = find_joined_server(admin_config, server, files, timeout_seconds);
    return files;
  }
  // Whatever can fail locally does so before the cluster changes.
  const runtime::KeyAuthority authority(admin_config.authority_directory, admin_config.file_system);
  TrustPolicyClient(admin_config, std::chrono::duration<double>(timeout_seconds))
      .require_clients_to_trust_authority(authority);
  const fs::path pending_directory = fs::path(files.directory).concat(".tetherfs-pending");
  fs::remove_all(pending_directory);
  fs::create_directories(pending_directory);
  const absl::Cleanup remove_pending = [&] {
    std::error_code ignored;
    fs::remove_all(pending_directory, ignored);
  };

  proto::MembershipRequest request;
  *request.mutable_add_server() = server;
  const proto::ClusterMap map =
      change_membership(admin_config, request, "add " + server.address(), timeout_seconds);
  const auto added =
      std::ranges::find(map.servers(), server.address(), &proto::ServerInfo::address);
  if (added == map.servers().end())
    throw SetupError(fmt::format("cannot add {}: it was removed meanwhile", server.address()));
  if (added->state() != proto::ServerInfo::JOINING) {
    throw SetupError(
        fmt::format("cannot add {}: server {} has that address", server.address(), added->id()));
  }
  files.server = ServerId{added->id()};
  format_server({files.server, pending_directory}, map, authority, shard_count);
  fs::rename(pending_directory, files.directory);
  runtime::open_posix_disk(files.directory.parent_path())->sync_directory();
  return files;
}

}  // namespace tetherfs::cli
