#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include <spdlog/common.h>

#include "base/ids.h"
#include "server/options.h"
#include "storage/store/rocksdb_store.h"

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
  std::vector<std::filesystem::path> chunk_directories;
  std::filesystem::path key_file;
  std::uint32_t shard_count = 1;
  spdlog::level::level_enum log_level = spdlog::level::info;
  std::size_t memory_budget_bytes = 0;
  // Zero makes each commit wait for the sync of the version record, so that a power loss cannot
  // hide a rollback of the last interval. See journal/bugs/commit-waits-for-system-disk.md.
  std::chrono::milliseconds version_sync_interval{100};
  ServerOptions options;
  storage::RocksDbOptions rocksdb;
};

// Each of these throws a SetupError that names the file and the cause.

// A relative path in the file is resolved against the directory of `path`.
[[nodiscard]] ServerConfig load_server_config(const std::filesystem::path& path);

// Returns only ServerConfig::chunk_directories.
[[nodiscard]] std::vector<std::filesystem::path> load_chunk_directories(
    const std::filesystem::path& path);
// Returns `directory` in the form that it has there: absolute, and without a trailing slash.
[[nodiscard]] std::filesystem::path normalize_directory(const std::filesystem::path& directory);

// Writes only the required keys, so that the others keep their defaults.
void write_server_config(const std::filesystem::path& path, const ServerConfig& config);

// Adds `directory` to the key `chunk_directories`, atomically and durably. Keeps the rest of the
// text, and the file's owner and mode.
void add_configured_chunk_directory(const std::filesystem::path& path,
                                    const std::filesystem::path& directory);

// Sets the key `cores` and keeps all other values.
void set_configured_shard_count(const std::filesystem::path& path, std::uint32_t shard_count);

}  // namespace tetherfs::server
