#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/factory.h"
#include "rpc/routing/router.h"
#include "server/server.h"
#include "simulation/runtime/process.h"
#include "simulation/runtime/simulated_disk.h"
#include "simulation/runtime/simulated_key_value_store.h"
#include "simulation/runtime/simulation.h"

namespace tetherfs::server {

// The disk and the store outlive the process.
struct Machine {
  explicit Machine(simulation::Random& random) : disk(random) {}

  simulation::SimulatedDisk disk;
  simulation::SimulatedKeyValueStore store;
  std::optional<simulation::Process> process;
  std::optional<Server> server;
  runtime::Duration wall_offset{};
  std::optional<Timestamp> last_run_time;
  bool is_snapshot_executor_stalled = false;
  std::vector<simulation::SimulatedExecutor*> chunk_executors;  // Of the current process.
  proto::Space space;                                           // Unlimited by default.
};

// A block-level snapshot of a Machine.
struct MachineImage {
  simulation::SimulatedDisk::Image files;
  simulation::SimulatedKeyValueStore::Contents store_contents;
};

struct GroupLayout {
  std::optional<std::uint32_t> replica_count;  // By default, one per server.
  std::uint32_t partition_count = 3;
  std::uint32_t domain_count = 0;  // If not 0, the domain of a server is its id modulo this.
};

// Whole simulated servers whose set changes. By default it starts with servers 1 to 3, and with 3
// partitions whose preferred leaders are those servers in order.
class SimulatedCluster {
 public:
  static constexpr std::uint32_t kInitialServerCount = 3;

  explicit SimulatedCluster(std::uint64_t seed = 1, const ServerOptions& options = {},
                            std::uint32_t server_count = kInitialServerCount,
                            const GroupLayout& layout = {});
  ~SimulatedCluster();

  [[nodiscard]] simulation::Simulation& get_simulation() { return simulation_; }
  [[nodiscard]] runtime::EventLoop& get_client_loop() { return client_.get_loop(); }
  [[nodiscard]] static std::string get_address(std::uint32_t server);
  // The client's config lists servers 1 to 3.
  [[nodiscard]] std::unique_ptr<Client> create_client();

  // Stops the server as a power loss does.
  void stop_server(std::uint32_t server);
  // The number of shards is random.
  void restart_server(std::uint32_t server, std::string old_disk_evidence = {});
  [[nodiscard]] std::vector<std::uint32_t> list_running_servers() const;
  [[nodiscard]] MachineImage capture_image(std::uint32_t server);
  // Stops the server and rolls its disk back, leaving no evidence of that.
  void restore_image(std::uint32_t server, const MachineImage& image);
  // Takes effect when the server next starts.
  void set_wall_offset(std::uint32_t server, runtime::Duration offset) {
    machines_.at(server).wall_offset = offset;
  }
  // Passes the current time to the server's later starts, as ServerRuntime::last_run_time.
  void record_run_time(std::uint32_t server) {
    machines_.at(server).last_run_time = get_process(server).get_loop().get_wall_time();
  }
  // Takes effect when the server next starts.
  void stall_snapshot_executor(std::uint32_t server) {
    machines_.at(server).is_snapshot_executor_stalled = true;
  }
  void set_chunk_executors_paused(std::uint32_t server, bool is_paused) {
    for (auto* executor : machines_.at(server).chunk_executors) executor->set_paused(is_paused);
  }
  // The values do not follow the files of the server.
  void set_space(std::uint32_t server, std::uint64_t total_bytes, std::uint64_t available_bytes);
  void set_disk_full(std::uint32_t server, bool is_full) {
    machines_.at(server).space.set_is_full(is_full);
  }
  void step_wall_clock(std::uint32_t server, runtime::Duration offset) {
    machines_.at(server).process->get_clock().set_wall_offset(offset);
  }
  void set_client_wall_offset(runtime::Duration offset) {
    client_.get_clock().set_wall_offset(offset);
  }

  Result<proto::Response> call_leader(GroupId group, proto::Request request);
  // Each repeats its request until the control group has accepted it.
  std::uint32_t add_server();  // Also starts the server.
  void remove_server(std::uint32_t server);
  void drain_server(std::uint32_t server);

  // Returns the newest map that a running server follows.
  [[nodiscard]] proto::ClusterMap get_map();
  // The remaining functions, except list_chunk_files, require a running server.
  [[nodiscard]] std::uint64_t get_map_version(std::uint32_t server) const;
  [[nodiscard]] std::vector<proto::ReplicaStatus> get_replicas(std::uint32_t server) const;
  // Returns the sum over the shards.
  [[nodiscard]] std::uint64_t get_counter(std::uint32_t server, const std::string& name) const;
  [[nodiscard]] runtime::Disk& get_disk(std::uint32_t server) { return machines_.at(server).disk; }
  [[nodiscard]] simulation::Process& get_process(std::uint32_t server) {
    return *machines_.at(server).process;
  }
  [[nodiscard]] Server& get_server(std::uint32_t server) { return *machines_.at(server).server; }
  [[nodiscard]] storage::KeyValueStore& get_store(std::uint32_t server) {
    return machines_.at(server).store;
  }
  [[nodiscard]] std::vector<std::string> list_chunk_files(std::uint32_t server, GroupId group);

 private:
  void create_server(std::uint32_t server, const proto::ClusterMap& map);
  proto::ClusterMap change_membership(const proto::MembershipRequest& change);

  simulation::Simulation simulation_;
  ServerOptions options_;
  std::map<std::uint32_t, Machine> machines_;
  simulation::Process client_{simulation_, "admin:1"};
  rpc::ConnectionPool admin_pool_{client_.get_loop(), client_.get_network(), {}};
};

}  // namespace tetherfs::server
