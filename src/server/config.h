#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

#include <spdlog/common.h>

#include "base/ids.h"
#include "server/options.h"
#include "storage/rocksdb_store.h"

namespace tetherfs::server {

// The default of the key `key_file`.
inline constexpr const char* kServerKeyFileName = "server.key";
inline constexpr std::uint32_t kMaxShardCount = 256;

// The content of server.toml. See docs/configuration.md.
struct ServerConfig {
  std::filesystem::path path;  // Of the config file, for error messages.
  FileSystemId file_system{};
  ServerId server{};
  std::string listen_address;
  std::string metrics_address;  // Empty serves no metrics.
  std::filesystem::path data_directory;
  std::filesystem::path key_file;
  std::uint32_t shard_count = 1;
  spdlog::level::level_enum log_level = spdlog::level::info;
  std::size_t memory_budget_bytes = 0;
  ServerOptions options;
  storage::RocksDbOptions rocksdb;
};

// Each of these throws a SetupError that names the file and the cause.

// A relative data_directory or key_file is resolved against the directory of `path`.
[[nodiscard]] ServerConfig load_server_config(const std::filesystem::path& path);

// Writes only the required keys, so that the others keep their defaults.
void write_server_config(const std::filesystem::path& path, const ServerConfig& config);

// Sets the key `cores` and keeps all other values.
void set_configured_shard_count(const std::filesystem::path& path, std::uint32_t shard_count);

}  // namespace tetherfs::server
