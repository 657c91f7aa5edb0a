#pragma once

#include <chrono>
#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/units.h"
#include "replication/peers/pool_transport.h"
#include "replication/replica_host.h"
#include "rpc/rpc_server.h"
#include "simulation/runtime/process.h"
#include "simulation/runtime/simulated_disk.h"
#include "simulation/runtime/simulated_key_value_store.h"

namespace tetherfs::replication {

// What all replicas of one group have done, across restarts.
struct GroupHistory {
  bool are_rows_cached = true;
  int preload_count = 0;                    // For the next entry of any replica.
  std::map<LogIndex, std::string> digests;  // Of all commands up to the index.
  std::map<Term, ServerId> leaders;
  LogIndex acknowledged_index = 0;
  // By term: the end of the lease that a barrier could have granted.
  std::map<Term, runtime::MonotonicTime> lease_expiries;
};

struct ClusterOptions {
  std::uint64_t seed = 1;
  std::uint32_t server_count = 3;
  std::uint32_t spare_server_count = 0;  // The last servers, which start without replicas.
  std::uint32_t group_count = 1;
  bool are_leases_enabled = false;
  ReplicationOptions replication;
  storage::LogOptions log{.segment_bytes = 64 * kKibibyte};
  storage::StoreOptions store;
};

// Everything that a server stores.
struct DiskImage {
  simulation::SimulatedDisk::Image files;
  simulation::SimulatedKeyValueStore store;
  proto::ClusterMap map;
  proto::DiskState state;
};

// Options that force log reads, compaction, snapshots and backpressure after a few commands.
[[nodiscard]] ClusterOptions make_tiny_options();

// Simulated servers that, except for spares, start with a replica of every group, over the
// production RPC and storage layers. The state machine stores each command and returns its index.
// Group g prefers server g % count + 1.
class TestCluster {
 public:
  explicit TestCluster(const ClusterOptions& options);
  ~TestCluster();

  [[nodiscard]] simulation::Simulation& get_simulation() { return simulation_; }
  [[nodiscard]] simulation::SimulatedNetwork& get_network() { return simulation_.get_network(); }
  [[nodiscard]] const std::vector<ServerId>& get_servers() const { return servers_; }
  [[nodiscard]] GroupHistory& get_history(GroupId group = {}) { return histories_[group]; }
  [[nodiscard]] static std::string get_address(ServerId server);

  void start_server(ServerId server, std::uint32_t shard_count = 1);
  void crash_server(ServerId server, simulation::CrashKind kind = simulation::CrashKind::kKill);
  void isolate_server(ServerId server);
  [[nodiscard]] bool is_running(ServerId server) const;

  [[nodiscard]] DiskImage capture_disk(ServerId server);
  // It has the initial map, as a server without a data directory does.
  [[nodiscard]] DiskImage make_empty_disk() const;
  // These two require a stopped server. A restore by itself leaves no evidence.
  void restore_disk(ServerId server, const DiskImage& image);
  void mark_disk_old(ServerId server);
  [[nodiscard]] std::size_t count_old_disks() const;
  // The same once `restored_server` has `image`, and every peer has reported what it has seen. Such
  // a report makes a disk old again that has recovered with too low an epoch.
  [[nodiscard]] std::size_t count_old_disks_after(ServerId restored_server, const DiskImage& image);

  // These act as the control group. Each change makes a new version of its map, which a server
  // knows only once it is delivered.
  void start_move(GroupId group, ServerId add_server, ServerId remove_server);
  [[nodiscard]] bool is_move_complete(GroupId group);
  void finish_move(GroupId group);
  void follow_forced_recovery(GroupId group, const proto::Membership& membership);
  void set_server_state(ServerId server, proto::ServerInfo::State state);
  [[nodiscard]] const proto::ClusterMap& get_map() const { return map_; }
  [[nodiscard]] proto::GroupPlacement& get_placement(GroupId group = {});
  // Replaces the server's stored map if `map` is newer, even if the server is down.
  void deliver_map(ServerId server, const proto::ClusterMap& map);
  void deliver_map_to_all();

  [[nodiscard]] bool has_replica(ServerId server, GroupId group = {});
  // True if the server's store has a cell of the group, applied or received.
  [[nodiscard]] bool has_cells(ServerId server, GroupId group = {});

  // These require a running server.
  [[nodiscard]] simulation::Process& get_process(ServerId server);
  [[nodiscard]] simulation::SimulatedExecutor& get_log_executor(ServerId server);
  [[nodiscard]] simulation::SimulatedExecutor& get_store_executor(ServerId server);
  [[nodiscard]] CommitPolicy& get_commit_policy(ServerId server);
  [[nodiscard]] ReplicaHost& get_host(ServerId server, GroupId group = {});
  [[nodiscard]] GroupReplica& get_replica(ServerId server, GroupId group = {});

  // Returns the leader of the highest term.
  [[nodiscard]] std::optional<ServerId> find_leader(GroupId group = {});
  // Sums over the running servers.
  [[nodiscard]] std::uint64_t sum_counter(std::uint64_t Counters::* counter);
  // True if all placed servers run, and have applied each leader's whole log to equal states.
  [[nodiscard]] bool has_converged();
  // Descriptions of the broken safety properties.
  [[nodiscard]] const std::vector<std::string>& get_violations() const { return violations_; }
  [[nodiscard]] std::vector<std::string> take_violations() {
    return std::exchange(violations_, {});
  }

  // `result`, if it is not null, is set on completion. A crash of `server` cancels the operation.
  void start_proposal(ServerId server, GroupId group,
                      std::optional<Result<void>>* result = nullptr);
  void start_barrier(ServerId server, GroupId group, std::optional<Result<void>>* result = nullptr);

  [[nodiscard]] bool wait_until(absl::FunctionRef<bool()> condition,
                                runtime::Duration timeout = std::chrono::seconds(30));
  // Commits `count` commands through the leader of `group`, one after another, with retries.
  [[nodiscard]] bool commit_commands(int count, GroupId group = {});

 private:
  class StateOwner;
  class Shard;
  struct Instance;

  struct Machine {
    explicit Machine(simulation::Random& random);

    simulation::SimulatedDisk disk;
    simulation::SimulatedKeyValueStore store;
    proto::ClusterMap map;
    proto::DiskState state;
    std::unique_ptr<Instance> instance;
  };

  [[nodiscard]] Machine& get_machine(ServerId server);
  void schedule_restart(ServerId server);
  Task<void> run_proposal(Replica& replica, std::optional<Result<void>>* result);
  Task<void> run_barrier(Replica& replica, std::optional<Result<void>>* result);

  ClusterOptions options_;
  simulation::Simulation simulation_;
  std::vector<ServerId> servers_;
  proto::ClusterMap map_;
  std::map<GroupId, GroupHistory> histories_;
  std::vector<std::string> violations_;
  std::uint64_t command_count_ = 0;
  std::deque<Machine> machines_;
};

}  // namespace tetherfs::replication
