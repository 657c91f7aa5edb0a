#pragma once

#include <deque>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "simulation/application_workload.h"
#include "simulation/cluster.h"
#include "simulation/membership_faults.h"
#include "simulation/nodes/client_node.h"

namespace tetherfs::simulation {

// Injects faults of a subset of the kinds. Most end by themselves, and they may overlap.
class FaultInjector {
 public:
  // Draws the seed's subset. The references must outlive the injector.
  FaultInjector(Simulation& simulation, const Configuration& configuration, Cluster& cluster,
                MembershipFaults& membership, std::deque<ClientNode>& clients, Workload& workload,
                ApplicationWorkload& applications, Counters& counters);

  // In some seeds, that includes the loss of many or all notifications of callbacks and watches.
  void enable_frame_faults();
  // May advance virtual time.
  void inject_fault();
  // Ends every fault of processes, disk timing and the network: all enabled processes run, with
  // correct clocks on a reliable network.
  void heal_all_faults();

 private:
  struct Fault {
    std::string_view name;
    std::function<void(ServerNode& target)> inject;
  };

  [[nodiscard]] std::vector<Fault> list_faults();

  void kill_server(ServerNode& target);
  void cut_power(ServerNode& target);
  void cut_power_during_sync(ServerNode& target);
  void cut_power_of_all_servers(ServerNode& target);
  void cut_power_after_stalling_all_syncs(ServerNode& target);
  void stall_sync(ServerNode& target);
  void synchronize_candidates(ServerNode& target);
  void stall_disk(ServerNode& target);
  void pause_server(ServerNode& target);
  void slow_down_disk(ServerNode& target);
  void jump_server_clock(ServerNode& target);
  void isolate_server(ServerNode& target);
  void reset_and_isolate_server(ServerNode& target);
  void pause_and_isolate_server(ServerNode& target);
  void read_from_deposed_leader(ServerNode& target);
  void split_network(ServerNode& target);
  void block_random_directions(ServerNode& target);
  void reset_connections(ServerNode& target);
  void silence_connections(ServerNode& target);
  void disturb_client(ServerNode& target);
  void roll_back_disk(ServerNode& target);
  void suspend_writer(ServerNode& target);
  void suspend_lock_holder(ServerNode& target);
  void silence_cache_holder(ServerNode& target);
  void lose_recall(ServerNode& target);
  void kill_granting_leader(ServerNode& target);
  void cut_power_after_parallel_commit(ServerNode& target);

  [[nodiscard]] EntryHint generate_polled_entry();
  void start_creation(ClientNode& writer, const EntryHint& entry);
  void start_polling(ClientNode& reader, const EntryHint& entry);
  // Pauses `client` or cuts it off.
  void suspend_client(ClientNode& client, Duration duration);
  void isolate_client(ClientNode& client, Duration duration);
  void crash_and_restart(ServerNode& target, CrashKind kind);
  void schedule_recovery(std::string description, Callback recover);
  void schedule_recovery(std::string description, Duration delay, Callback recover);
  void schedule_network_recovery();
  [[nodiscard]] ServerNode& choose_target();
  [[nodiscard]] Duration generate_clock_offset();
  [[nodiscard]] std::vector<std::string> list_other_servers(const ServerNode& target);
  [[nodiscard]] std::vector<std::string> list_other_hosts(const ServerNode& target);

  Simulation& simulation_;
  Random& random_;
  const double notification_loss_probability_ = random_.choose_value({0.0, 0.0, 0.3, 1.0});
  SimulatedNetwork& network_;
  const Configuration& configuration_;
  Cluster& cluster_;
  MembershipFaults& membership_;
  std::deque<ClientNode>& clients_;
  Workload& workload_;
  ApplicationWorkload& applications_;
  Counters& counters_;
  std::vector<Fault> enabled_faults_;
  std::uint32_t heal_count_ = 0;  // Calls of heal_all_faults.
};

}  // namespace tetherfs::simulation
