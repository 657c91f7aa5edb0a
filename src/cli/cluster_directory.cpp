#include "cli/cluster_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <random>
#include <string_view>
#include <system_error>

#include <fmt/format.h>

#include "base/config_file.h"
#include "base/namespace_limits.h"
#include "client/config.h"
#include "protocol/cluster_map.h"
#include "protocol/conversions.h"
#include "protocol/features.h"
#include "runtime/disk/posix_disk.h"
#include "runtime/tls/key_authority.h"
#include "server/message_file.h"

namespace tetherfs::cli {
namespace {

namespace fs = std::filesystem;

constexpr const char* kOptionsFileName = "cluster.toml";
// Exists during a format, and is renamed to kOptionsFileName at its end.
constexpr const char* kPendingOptionsFileName = "cluster.toml.pending";
constexpr const char* kAuthorityDirectoryName = "authority";

// Assumed for the partition count if the servers' core count is unknown.
constexpr std::uint32_t kAssumedShardCount = 16;

FormatOptions apply_defaults(const FormatOptions& options, std::uint32_t server_count,
                             std::uint32_t shard_count) {
  return {
      .server_count = server_count,
      .replica_count = options.replica_count.value_or(control::kDefaultReplicaCount),
      .partition_count = options.partition_count.value_or(
          control::get_default_partition_count(server_count, shard_count)),
      .object_number_bits = options.object_number_bits.value_or(kDefaultObjectNumberBits),
      .orphan_grace_seconds = options.orphan_grace_seconds.value_or(kDefaultOrphanGraceSeconds),
      .lock_lease_seconds =
          options.lock_lease_seconds.value_or(protocol::kDefaultLockLeasePeriod.count()),
      .lost_server_seconds =
          options.lost_server_seconds.value_or(control::kDefaultLostServerSeconds),
  };
}

// With twice this many, a new cluster does not serve within a minute.
void validate_partition_count(const FormatOptions& options, std::uint32_t shard_count) {
  constexpr std::uint64_t kMaxReplicasPerShard = 8192;
  const std::uint64_t max_count = kMaxReplicasPerShard * shard_count * *options.server_count /
                                  std::min(*options.replica_count, *options.server_count);
  if (*options.partition_count <= max_count) return;
  throw SetupError(fmt::format(
      "--partitions is {}; expected at most {}, because a core can run replicas of {} partitions",
      *options.partition_count, max_count, kMaxReplicasPerShard));
}

proto::FileSystemParameters generate_parameters(const FormatOptions& options) {
  std::random_device device;
  std::uniform_int_distribution<std::uint64_t> distribution(1);
  proto::FileSystemParameters parameters;
  parameters.set_file_system_id(distribution(device));
  parameters.set_name_hash_seed(distribution(device));
  parameters.set_object_number_bits(*options.object_number_bits);
  parameters.set_orphan_grace_milliseconds(*options.orphan_grace_seconds * 1000);
  parameters.set_lock_lease_milliseconds(*options.lock_lease_seconds * 1000);
  parameters.set_format_time(protocol::encode_time(std::chrono::system_clock::now()));
  parameters.set_root_uid(geteuid());
  parameters.set_root_gid(getegid());
  return parameters;
}

void write_options(const fs::path& path, const FormatOptions& options) {
  toml::table table;
  for (const FormatOption& option : kFormatOptions)
    table.insert(option.name, *(options.*option.member));
  write_config_file(path, table);
  sync_file(path);
}

std::vector<client::SeedServer> list_seeds(const proto::ClusterMap& map) {
  std::vector<client::SeedServer> seeds;
  for (const proto::ServerInfo& server : map.servers())
    seeds.push_back({.id = ServerId{server.id()}, .address = server.address()});
  return seeds;
}

fs::path get_key_path(fs::path config_path) { return config_path.replace_extension(".key"); }

// Also issues the key that the config names.
void write_client_config(const fs::path& path, const proto::ClusterMap& map,
                         const runtime::KeyAuthority& authority, runtime::Role role) {
  authority.issue_key(get_key_path(path), {.role = role});
  client::ClientConfig config{.file_system = FileSystemId{map.parameters().file_system_id()},
                              .key_file = get_key_path(path).filename()};
  if (role == runtime::Role::kAdmin) config.authority_directory = kAuthorityDirectoryName;
  config.servers = list_seeds(map);
  client::write_client_config(path, config);
  sync_file(path);
}

}  // namespace

ClusterDirectory::ClusterDirectory(const fs::path& path)
    : path_(fs::weakly_canonical(fs::absolute(path))),
      lock_(runtime::open_path(path_, O_RDONLY | O_DIRECTORY)) {
  if (flock(lock_.get(), LOCK_EX) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot lock " + path_.string());
  }
}

bool ClusterDirectory::is_formatted() const { return fs::exists(path_ / kOptionsFileName); }

bool ClusterDirectory::is_format_interrupted() const {
  return fs::exists(path_ / kPendingOptionsFileName);
}

void ClusterDirectory::format(std::span<const proto::ServerInfo> servers, FormatOptions options,
                              std::optional<std::uint32_t> shard_count) const {
  if (is_formatted())
    throw SetupError(fmt::format("{}: the cluster is already formatted", path_.string()));
  options = apply_defaults(options, servers.size(), shard_count.value_or(kAssumedShardCount));
  if (options.replica_count == 2) {
    throw SetupError(
        "--replicas is 2; expected 1 or 3 to 5, because a group of two stops if either server "
        "fails");
  }
  validate_partition_count(options, shard_count.value_or(kAssumedShardCount));
  proto::ClusterMap map = control::make_initial_map(
      servers, *options.replica_count, *options.partition_count, generate_parameters(options));
  map.mutable_policy()->set_lost_server_seconds(*options.lost_server_seconds);
  // The servers may run an earlier release than this command, or have feature_version configured.
  map.set_feature_version(protocol::kInitialFeatureVersion);
  map.set_awaits_feature_version(true);
  write_files(map, options, shard_count, std::nullopt);
}

void ClusterDirectory::format_for_restore(proto::ClusterMap map,
                                          std::optional<std::uint32_t> shard_count) const {
  const proto::FileSystemParameters& parameters = map.parameters();
  const FormatOptions options{
      .server_count = std::max(map.last_server_id(),
                               std::ranges::max(map.servers(), {}, &proto::ServerInfo::id).id()),
      .replica_count = map.policy().replica_count(),
      .partition_count = map.partitions_size(),
      .object_number_bits = parameters.object_number_bits(),
      .orphan_grace_seconds = parameters.orphan_grace_milliseconds() / 1000,
      .lock_lease_seconds =
          std::chrono::ceil<std::chrono::seconds>(protocol::get_lock_lease_period(parameters))
              .count(),
      .lost_server_seconds = map.policy().lost_server_seconds()};
  const std::uint64_t source_id = parameters.file_system_id();
  map.mutable_parameters()->set_file_system_id(generate_parameters(options).file_system_id());
  map.mutable_trust_policy()->clear_authorities();
  write_files(map, options, shard_count, source_id);
}

void ClusterDirectory::write_files(const proto::ClusterMap& map, const FormatOptions& options,
                                   std::optional<std::uint32_t> shard_count,
                                   std::optional<std::uint64_t> restored_file_system_id) const {
  discard_interrupted_format();
  for (const fs::path& output : list_outputs(options)) {
    if (!fs::exists(fs::symlink_status(output))) continue;
    throw SetupError(fmt::format("{}: formatting would overwrite it, and there is no {} beside it",
                                 output.string(), kOptionsFileName));
  }
  write_options(path_ / kPendingOptionsFileName, options);
  const auto authority = runtime::KeyAuthority::create(
      path_ / kAuthorityDirectoryName, FileSystemId{map.parameters().file_system_id()});
  for (const ServerFiles& files : list_servers(options)) {
    if (!restored_file_system_id) {
      format_server(files, map, authority, shard_count);
    } else if (protocol::find_server(map, files.server) != nullptr) {
      configure_server(files, map, authority, shard_count, /*has_started=*/true);
      sync_file(files.get_restore_source_path(*restored_file_system_id));
    }
  }
  write_client_config(get_client_config_path(), map, authority, runtime::Role::kClient);
  write_client_config(get_admin_config_path(), map, authority, runtime::Role::kAdmin);
  fs::rename(path_ / kPendingOptionsFileName, path_ / kOptionsFileName);
  sync_file(path_ / kOptionsFileName);
}

void ClusterDirectory::validate_options(const FormatOptions& requested) const {
  const FormatOptions stored = load_options(kOptionsFileName);
  for (const FormatOption& option : kFormatOptions) {
    const std::optional<std::uint32_t> value = requested.*option.member;
    if (!value || value == stored.*option.member) continue;
    if (option.member == &FormatOptions::server_count && value > stored.server_count) continue;
    throw SetupError(fmt::format(
        "{0}: --{1} {2} conflicts with --{1} {3}, with which the cluster was formatted",
        (path_ / kOptionsFileName).string(), option.name, *value, *(stored.*option.member)));
  }
}

std::vector<ServerFiles> ClusterDirectory::list_servers() const {
  return list_servers(load_options(kOptionsFileName));
}

ServerFiles ClusterDirectory::get_server_files(ServerId server) const {
  return {server, path_ / fmt::format("server-{}", to_underlying(server))};
}

void ClusterDirectory::set_server_count(std::uint32_t server_count) const {
  FormatOptions options = load_options(kOptionsFileName);
  options.server_count = server_count;
  write_options(path_ / kOptionsFileName, options);
}

proto::ClusterMap ClusterDirectory::load_newest_map() const {
  const FileSystemId file_system = client::load_client_config(get_admin_config_path()).file_system;
  proto::ClusterMap newest;
  for (const ServerFiles& files : list_servers()) {
    if (!fs::exists(files.get_data_path() / server::kClusterMapFileName)) continue;
    try {
      proto::ClusterMap map;
      server::read_message_file(*runtime::open_posix_disk(files.get_data_path()),
                                server::kClusterMapFileName, map);
      if (FileSystemId{map.parameters().file_system_id()} == file_system &&
          map.version() > newest.version())
        newest = std::move(map);
    } catch (const SetupError&) {
      continue;  // The server reports the corruption when it starts.
    }
  }
  return newest;
}

void ClusterDirectory::update_client_configs(const proto::ClusterMap& map) const {
  for (const fs::path& path : {get_client_config_path(), get_admin_config_path()}) {
    if (!fs::exists(path)) continue;
    client::set_configured_servers(path, list_seeds(map));
    sync_file(path);
  }
}

FormatOptions ClusterDirectory::load_options(const char* file_name) const {
  const ConfigTable table = std::apply(
      [&](const auto&... options) {
        return ConfigTable::load(path_ / file_name, {options.name...});
      },
      kFormatOptions);
  FormatOptions options;
  for (const FormatOption& option : kFormatOptions) {
    options.*option.member =
        table.get_integer<std::uint32_t>(option.name, option.minimum, option.maximum);
  }
  return options;
}

std::vector<ServerFiles> ClusterDirectory::list_servers(const FormatOptions& options) const {
  std::vector<ServerFiles> servers;
  for (std::uint32_t id = 1; id <= *options.server_count; ++id) {
    servers.push_back(get_server_files(ServerId{id}));
  }
  return servers;
}

std::vector<fs::path> ClusterDirectory::list_outputs(const FormatOptions& options) const {
  std::vector<fs::path> outputs = {
      get_client_config_path(), get_admin_config_path(), get_key_path(get_client_config_path()),
      get_key_path(get_admin_config_path()), path_ / kAuthorityDirectoryName};
  for (const ServerFiles& files : list_servers(options)) outputs.push_back(files.directory);
  return outputs;
}

// None of the removed paths existed when the pending file was written.
void ClusterDirectory::discard_interrupted_format() const {
  if (!is_format_interrupted()) return;
  for (const fs::path& output : list_outputs(load_options(kPendingOptionsFileName)))
    fs::remove_all(output);
}

}  // namespace tetherfs::cli
