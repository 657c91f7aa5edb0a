#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/ids.h"
#include "tetherfs/types.h"

namespace tetherfs::client {

struct SeedServer {
  ServerId id{};
  std::string address;  // "host:port"

  bool operator==(const SeedServer&) const = default;
};

// The content of client.toml and admin.toml.
struct ClientConfig {
  FileSystemId file_system{};
  // Any one of these that is reachable supplies the placement map.
  std::vector<SeedServer> servers;

  bool operator==(const ClientConfig&) const = default;
};

// Both throw a SetupError that names the file and the cause.
[[nodiscard]] ClientConfig load_client_config(const std::filesystem::path& path);
void write_client_config(const std::filesystem::path& path, const ClientConfig& config);

}  // namespace tetherfs::client
