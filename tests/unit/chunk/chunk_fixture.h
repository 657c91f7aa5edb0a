#pragma once

#include <chrono>
#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <vector>

#include <gtest/gtest.h>

#include "rpc/routing/cluster_chunk_client.h"
#include "server/server.h"
#include "simulation/runtime/process.h"
#include "simulation/runtime/simulated_disk.h"
#include "simulation/runtime/simulated_key_value_store.h"
#include "simulation/runtime/simulation.h"

namespace tetherfs::chunk {

using namespace std::chrono_literals;

inline constexpr std::uint32_t kServerCount = 3;
inline constexpr std::chrono::milliseconds kGracePeriod = 20s;

// Returns `size` bytes that depend on `seed` and do not repeat.
[[nodiscard]] std::string make_data(std::size_t size, std::uint64_t seed = 0);

// A simulated machine that runs a whole server. Its disk and store outlive crashes.
struct Machine {
  explicit Machine(simulation::Random& random) : disk(random) {}

  simulation::SimulatedDisk disk;
  simulation::SimulatedKeyValueStore store;
  std::optional<simulation::Process> process;
  simulation::SimulatedExecutor* chunk_writer = nullptr;
  std::optional<server::Server> server;
};

// Three servers with one partition, a client, and a file that owns the chunks. Server 1 is the
// preferred leader of the partition and of the first chunk group.
class ChunkCluster {
 public:
  explicit ChunkCluster(std::uint64_t seed = 1, const server::ServerOptions& options = {},
                        int chunk_group_count = 1);

  [[nodiscard]] simulation::Simulation& get_simulation() { return simulation_; }
  [[nodiscard]] runtime::EventLoop& get_client_loop() { return client_.get_loop(); }
  [[nodiscard]] Machine& get_machine(std::uint32_t server) { return machines_[server - 1]; }
  [[nodiscard]] static std::string get_address(std::uint32_t server);
  void run_for(runtime::Duration duration) { simulation_.run_for(duration); }

  // Stops the server as a power loss does.
  void stop_server(std::uint32_t server);
  void restart_server(std::uint32_t server);

  Task<Result<proto::ChunkReference>> start_write(std::string data,
                                                  runtime::Duration timeout = 10s);
  Result<proto::ChunkReference> write_chunk(std::string data, runtime::Duration timeout = 10s);
  Result<std::string> read_range(const proto::ChunkReference& chunk, std::uint32_t offset,
                                 std::uint32_t length);
  Result<std::string> read_chunk(const proto::ChunkReference& chunk);
  // Makes one attempt, as a client.
  Result<proto::Response> call_replica(std::uint32_t server, proto::Request request);
  // The same, as a server that is not in the cluster map.
  Result<proto::Response> call_replica_as_server(std::uint32_t server, proto::Request request);

  // Creates the file that later calls use.
  void switch_to_new_file(const std::string& name);
  // Appends the chunk to the file.
  Result<void> commit_chunk(const proto::ChunkReference& chunk);
  // Writes and commits a chunk, and waits for the remaining copy.
  proto::ChunkReference append_chunk(std::string data);
  void truncate_file();

  // These describe the first chunk group.
  [[nodiscard]] std::vector<std::string> list_files(std::uint32_t server);
  [[nodiscard]] proto::ReplicaStatus get_status(std::uint32_t server);
  void flip_byte(std::uint32_t server, const proto::ChunkReference& chunk, std::size_t file_offset);
  void remove_file(std::uint32_t server, const proto::ChunkReference& chunk);
  // Expects that each server has exactly `chunk_count` files, which are listed and intact.
  void expect_replicated(std::size_t chunk_count);

  // Returns the sum over the shards.
  [[nodiscard]] std::uint64_t get_counter(std::uint32_t server, const std::string& name);

 private:
  [[nodiscard]] runtime::MonotonicTime make_deadline(runtime::Duration timeout);
  [[nodiscard]] std::unique_ptr<runtime::Disk> open_directory(std::uint32_t server);
  Result<proto::Response> send_mutation(proto::Mutation mutation);

  simulation::Simulation simulation_;
  server::ServerOptions options_;
  rpc::SharedClusterMap map_;
  std::deque<Machine> machines_;
  simulation::Process client_{simulation_, "client:1"};
  rpc::ConnectionPool pool_{client_.get_loop(), client_.get_network(), {}};
  rpc::Router router_{client_.get_loop(), pool_, map_};
  rpc::ClusterChunkClient chunk_client_{client_.get_loop(), client_.get_network(), {}, router_};
  std::uint64_t last_sequence_ = 0;
  ObjectId file_{};
};

}  // namespace tetherfs::chunk
