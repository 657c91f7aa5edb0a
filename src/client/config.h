#pragma once

#include <filesystem>
#include <vector>

#include "rpc/router.h"
#include "tetherfs/types.h"

namespace tetherfs::client {

using rpc::SeedServer;

// The content of client.toml and admin.toml.
struct ClientConfig {
  FileSystemId file_system{};
  // Any one of these that is reachable supplies the placement map.
  std::vector<SeedServer> servers;
};

// Both throw a SetupError that names the file and the cause.
[[nodiscard]] ClientConfig load_client_config(const std::filesystem::path& path);
void write_client_config(const std::filesystem::path& path, const ClientConfig& config);

}  // namespace tetherfs::client
