#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <limits>
#include <optional>
#include <span>

#include "base/ids.h"
#include "base/limits.h"
#include "control/placement.h"
#include "protocol/cluster.pb.h"
#include "runtime/file_descriptor.h"
#include "server/config.h"

namespace tetherfs::cli {

// Fixed when a cluster is formatted. An empty value means the stored or the default one.
struct FormatOptions {
  std::optional<std::uint32_t> server_count;
  std::optional<std::uint32_t> replica_count;
  std::optional<std::uint32_t> partition_count;
  std::optional<std::uint32_t> object_number_bits;
  std::optional<std::uint32_t> orphan_grace_seconds;
  std::optional<std::uint32_t> lock_lease_seconds;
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
     "Number of servers (default 3)"},
    {&FormatOptions::replica_count, "replicas", 1, 5,
     "Replicas of each group, at most one per server (default 3)"},
    {&FormatOptions::partition_count, "partitions", 1, kMaxPartitionCount,
     "Number of partitions (default: at least 8 per server and 1 per core)"},
    {&FormatOptions::object_number_bits, "object-number-bits", kMinObjectNumberBits,
     kMaxObjectNumberBits, "A partition holds up to 2^N objects (default 32)"},
    {&FormatOptions::orphan_grace_seconds, "orphan-grace-seconds", 1,
     std::numeric_limits<std::uint32_t>::max() / 1000,
     "How long an unlinked file outlives its last descriptor (default 300)"},
    {&FormatOptions::lock_lease_seconds, "lock-lease-seconds", 1, 3600,
     "How long the file locks of a silent client are kept (default 15)"},
});

// The files of one server within a ClusterDirectory.
struct ServerFiles {
  ServerId server{};
  std::filesystem::path directory;

  [[nodiscard]] std::filesystem::path get_config_path() const { return directory / "server.toml"; }
  [[nodiscard]] std::filesystem::path get_data_path() const { return directory / "data"; }
  [[nodiscard]] std::filesystem::path get_key_path() const {
    return directory / server::kServerKeyFileName;
  }
  [[nodiscard]] std::filesystem::path get_log_path() const { return directory / "server.log"; }
  [[nodiscard]] std::filesystem::path get_pid_path() const { return directory / "pid"; }
};

// The directory that `tetherfs cluster` manages. Every method throws SetupError or
// std::system_error with the path and the cause.
class ClusterDirectory {
 public:
  // Waits until no other ClusterDirectory has the existing directory `path` open.
  explicit ClusterDirectory(const std::filesystem::path& path);

  [[nodiscard]] bool is_formatted() const;

  // Creates a new file system on `servers`, whose ids must be 1, 2 and so on, with a root directory
  // that belongs to the calling user. The creation of cluster.toml is the commit point: a format
  // that was interrupted before it is discarded by the next one.
  void format(std::span<const proto::ServerInfo> servers, FormatOptions options,
              std::optional<std::uint32_t> shard_count) const;

  // Throws if a value in `requested` differs from the stored one.
  void validate_options(const FormatOptions& requested) const;

  [[nodiscard]] std::vector<ServerFiles> list_servers() const;
  [[nodiscard]] std::filesystem::path get_client_config_path() const {
    return path_ / "client.toml";
  }
  [[nodiscard]] std::filesystem::path get_admin_config_path() const { return path_ / "admin.toml"; }

 private:
  [[nodiscard]] FormatOptions load_options(const char* file_name) const;
  [[nodiscard]] std::vector<ServerFiles> list_servers(const FormatOptions& options) const;
  [[nodiscard]] std::vector<std::filesystem::path> list_outputs(const FormatOptions& options) const;
  void discard_interrupted_format() const;

  std::filesystem::path path_;
  runtime::FileDescriptor lock_;
};

}  // namespace tetherfs::cli
