#pragma once

#include <cstdint>
#include <string>

#include "protocol/cluster.pb.h"
#include "server/options.h"
#include "simulation/runtime/process.h"

namespace tetherfs::simulation {

struct WorkloadOptions {
  std::uint32_t client_count = 0;
  std::uint32_t worker_count = 0;  // Per client.
  std::uint32_t name_count = 0;
  // Above these sizes, creations turn into removals.
  std::uint32_t max_directory_count = 0;
  std::uint32_t max_entry_count = 0;
  double unprivileged_probability = 0;
  double short_timeout_probability = 0;
  double large_content_probability = 0;
  bool uses_acls = false;
  bool uses_container_calls = false;  // Unnamed files, whiteouts and user namespaces.
  // The workload stays within this directory. The path has no trailing slash.
  ObjectId root_id = kRootId;
  std::string root_path;
};

// What one seed runs. The faults and the operation mix are drawn by their own classes.
struct Configuration {
  // Added servers raise the number of partitions above this initial value.
  [[nodiscard]] std::uint32_t get_partition_count() const { return cluster_map.partitions_size(); }
  [[nodiscard]] Duration get_orphan_grace() const;
  [[nodiscard]] Duration get_lock_lease() const;

  proto::ClusterMap cluster_map;
  std::uint32_t max_shard_count = 0;
  std::uint32_t data_disk_count = 0;  // Of each server, at first.
  double max_clock_drift = 0;
  ProcessOptions process;
  NetworkOptions network;  // Until the liveness phase.
  server::ServerOptions server;
  WorkloadOptions workload;
};

// The simulated network authenticates a server by this address.
[[nodiscard]] std::string format_server_address(std::uint32_t id);

[[nodiscard]] Configuration generate_configuration(Random& random);
// The result has at least 5 servers, and converts its chunks at once.
[[nodiscard]] Configuration generate_coding_configuration(Random& random);
// Half of the results use ACLs.
[[nodiscard]] Configuration generate_project_configuration(Random& random);
// Half of the results use erasure coding, and most have enough object numbers for every workload.
[[nodiscard]] Configuration generate_snapshot_configuration(Random& random);
// Returns a code that fits 5 servers.
[[nodiscard]] proto::ErasureCode generate_code(Random& random);

// Returns the main parameters on one line.
[[nodiscard]] std::string format_configuration(const Configuration& configuration);

}  // namespace tetherfs::simulation
