#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

#include "base/ids.h"
#include "client/config.h"
#include "protocol/cluster.pb.h"
#include "runtime/tls/key_authority.h"
#include "server/config.h"

namespace tetherfs::cli {

// The files of one server.
struct ServerFiles {
  ServerId server{};
  std::filesystem::path directory;

  [[nodiscard]] std::filesystem::path get_config_path() const { return directory / "server.toml"; }
  [[nodiscard]] std::filesystem::path get_data_path() const { return directory / "data"; }
  [[nodiscard]] std::filesystem::path get_key_path() const {
    return directory / server::kServerKeyFileName;
  }
  [[nodiscard]] std::filesystem::path get_log_path() const { return directory / "server.log"; }
  // Exists only in a server of `cluster restore`. It names the file system of the backup.
  [[nodiscard]] std::filesystem::path get_restore_source_path(std::uint64_t file_system_id) const;
  [[nodiscard]] std::filesystem::path get_pid_path() const { return directory / "pid"; }
};

// Each of these throws SetupError or std::system_error with the path and the cause.

// Makes a file that was just created durable, with its name.
void sync_file(const std::filesystem::path& path);

// Creates the config and the key of a server of `map`. With `has_started`, its data directory must
// come from a backup or from the other servers.
void configure_server(const ServerFiles& files, const proto::ClusterMap& map,
                      const runtime::KeyAuthority& authority,
                      std::optional<std::uint32_t> shard_count, bool has_started);
// Also creates its data directory.
void format_server(const ServerFiles& files, const proto::ClusterMap& map,
                   const runtime::KeyAuthority& authority,
                   std::optional<std::uint32_t> shard_count);

// Adds `server` to the cluster as JOINING, then formats it in `directory`, which appears
// atomically. A repeated call finishes an interrupted one, or does nothing.
ServerFiles join_cluster(const client::ClientConfig& admin_config, const proto::ServerInfo& server,
                         const std::filesystem::path& directory,
                         std::optional<std::uint32_t> shard_count, double timeout_seconds);

}  // namespace tetherfs::cli
