#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <vector>

#include "protocol/cluster.pb.h"

namespace tetherfs::cli {

struct RestoreRequest {
  std::filesystem::path directory;
  std::vector<std::filesystem::path> backups;  // Of data directories and data disks.
  // The address and failure domain for each server, in the order of their ids. If empty, they get
  // free loopback ports.
  std::vector<proto::ServerInfo> servers;
  std::optional<std::uint32_t> shard_count;
};

// Copies each backup into the directory of its server. If `directory` has none of those, it first
// formats it as a new file system with the servers and groups of the backups. A repetition finishes
// an interrupted call. Throws SetupError or std::system_error.
void restore_cluster(const RestoreRequest& request);

}  // namespace tetherfs::cli
