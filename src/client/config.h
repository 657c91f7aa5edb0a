#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/units.h"
#include "client/host_identity.h"
#include "rpc/routing/router.h"
#include "runtime/tls/tls_context.h"
#include "tetherfs/types.h"

namespace tetherfs::client {

using rpc::SeedServer;

inline constexpr std::size_t kDefaultCacheBytes = 128 * kMebibyte;

// The files whose earlier writes a lock's next holder sees.
enum class LockScope : std::uint8_t { kAllFiles, kLockedFile };

// The content of client.toml and admin.toml.
struct ClientConfig {
  FileSystemId file_system{};
  // Any one of these that is reachable supplies the placement map.
  std::vector<SeedServer> servers;
  std::filesystem::path key_file;
  // The runtime::KeyAuthority of the cluster. Only commands that issue keys open it.
  std::filesystem::path authority_directory;
  std::size_t cache_bytes = kDefaultCacheBytes;  // See ClientOptions.
  // The loaded file, if any. A client reads it again when no server that it knows answers.
  std::filesystem::path source_path;
  // For `tetherfs top` and `tetherfs host list`. Loading describes the calling process.
  std::optional<proto::ClientDescription> description{};
  bool logs_slow_calls = false;
  LockScope lock_scope = LockScope::kAllFiles;  // Not in the file.
  HostIdentity host{};  // Not in the file: loading it reads that of this machine.
};

// These throw a SetupError that names the file and the cause. Loading resolves relative paths
// against the directory of `path`, and writing omits empty ones.
[[nodiscard]] ClientConfig load_client_config(const std::filesystem::path& path);
void write_client_config(const std::filesystem::path& path, const ClientConfig& config);
// Sets the key `servers` and keeps all other values.
void set_configured_servers(const std::filesystem::path& path, std::span<const SeedServer> servers);

// Loads config.key_file for a runtime::TcpNetwork. Throws a SetupError that names the file and the
// cause unless it is a private client or admin key of config.file_system.
[[nodiscard]] std::shared_ptr<runtime::TlsContext> load_key(const ClientConfig& config);

}  // namespace tetherfs::client
