#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <limits>
#include <optional>
#include <span>

#include "base/ids.h"
#include "base/namespace_limits.h"
#include "cli/server_directory.h"
#include "control/placement/placement.h"
#include "protocol/cluster.pb.h"
#include "runtime/file_descriptor.h"

namespace tetherfs::cli {

// Given when a cluster is formatted. An empty value means the stored or the default one.
struct FormatOptions {
  std::optional<std::uint32_t> server_count;
  std::optional<std::uint32_t> replica_count;
  std::optional<std::uint32_t> partition_count;
  std::optional<std::uint32_t> object_number_bits;
  std::optional<std::uint32_t> orphan_grace_seconds;
  std::optional<std::uint32_t> lock_lease_seconds;
  std::optional<std::uint32_t> lost_server_seconds;
};

// Describes a member of FormatOptions for the command line and for cluster.toml.
struct FormatOption {
  std::optional<std::uint32_t> FormatOptions::* member;
  const char* name;
  std::uint32_t minimum;
  std::uint32_t maximum;
  const char* description;
};

inline constexpr std::uint32_t kDefaultServerCount = 3;
inline constexpr std::uint32_t kDefaultOrphanGraceSeconds = 300;

inline constexpr auto kFormatOptions = std::to_array<FormatOption>({
    {&FormatOptions::server_count, "servers", 1, control::kMaxServerCount,
     "Number of servers (default 3); a higher value later adds servers"},
    {&FormatOptions::replica_count, "replicas", 1, control::kMaxReplicaCount,
     "Replicas of each group, at most one per server; not 2 (default 3)"},
    {&FormatOptions::partition_count, "partitions", 1, kMaxPartitionCount,
     "Number of partitions (default: at least 8 per server and 1 per core)"},
    {&FormatOptions::object_number_bits, "object-number-bits", kMinObjectNumberBits,
     kMaxObjectNumberBits, "A partition holds up to 2^N objects (default 32)"},
    {&FormatOptions::orphan_grace_seconds, "orphan-grace-seconds", 1,
     std::numeric_limits<std::uint32_t>::max() / 1000,
     "How long an unlinked file outlives its last descriptor (default 300)"},
    {&FormatOptions::lock_lease_seconds, "lock-lease-seconds", 1, 3600,
     "How long the file locks of a silent client are kept (default 15)"},
    {&FormatOptions::lost_server_seconds, "lost-server-seconds", 1, control::kMaxLostServerSeconds,
     "How long a server may be unreachable before its replicas are replaced (default 60)"},
});

// The directory that `tetherfs cluster` manages. Every method throws SetupError or
// std::system_error with the path and the cause.
class ClusterDirectory {
 public:
  // Waits until no other ClusterDirectory has the existing directory `path` open.
  explicit ClusterDirectory(const std::filesystem::path& path);

  [[nodiscard]] bool is_formatted() const;
  [[nodiscard]] bool is_format_interrupted() const;

  // Creates a new file system on `servers`, whose ids must be 1, 2 and so on, with a root directory
  // that belongs to the calling user. The creation of cluster.toml is the commit point: a format
  // that was interrupted before it is discarded by the next one.
  void format(std::span<const proto::ServerInfo> servers, FormatOptions options,
              std::optional<std::uint32_t> shard_count) const;

  // As format, for the servers and groups of `map`, under a new file system id and a new authority.
  // It creates no data directory.
  void format_for_restore(proto::ClusterMap map, std::optional<std::uint32_t> shard_count) const;

  // Throws if a value in `requested` differs from the stored one, except for a higher server count.
  void validate_options(const FormatOptions& requested) const;

  // Returns the servers from 1 to the server count, removed ones included.
  [[nodiscard]] std::vector<ServerFiles> list_servers() const;
  [[nodiscard]] ServerFiles get_server_files(ServerId server) const;
  void set_server_count(std::uint32_t server_count) const;

  // Returns the newest intact map in any server's data directory, or an empty one.
  [[nodiscard]] proto::ClusterMap load_newest_map() const;
  // Makes the client config and the admin config list the servers of `map`.
  void update_client_configs(const proto::ClusterMap& map) const;

  [[nodiscard]] std::filesystem::path get_client_config_path() const {
    return path_ / "client.toml";
  }
  [[nodiscard]] std::filesystem::path get_admin_config_path() const { return path_ / "admin.toml"; }

 private:
  [[nodiscard]] FormatOptions load_options(const char* file_name) const;
  [[nodiscard]] std::vector<ServerFiles> list_servers(const FormatOptions& options) const;
  [[nodiscard]] std::vector<std::filesystem::path> list_outputs(const FormatOptions& options) const;
  void discard_interrupted_format() const;
  void write_files(const proto::ClusterMap& map, const FormatOptions& options,
                   std::optional<std::uint32_t> shard_count,
                   std::optional<std::uint64_t> restored_file_system_id) const;

  std::filesystem::path path_;
  runtime::FileDescriptor lock_;
};

}  // namespace tetherfs::cli
