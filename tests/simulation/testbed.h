#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>

#include "rpc/envelope.h"
#include "simulation/application_workload.h"
#include "simulation/cluster.h"
#include "simulation/fault_injector.h"
#include "simulation/nodes/client_node.h"
#include "simulation/nodes/fsck_node.h"

namespace tetherfs::simulation {

// Everything that one seed runs.
struct Testbed {
  // The references must outlive the testbed.
  Testbed(Simulation& scheduler, verify::HistoryRecorder& history_recorder,
          Configuration seed_configuration)
      : simulation(scheduler),
        recorder(history_recorder),
        configuration(std::move(seed_configuration)) {
    for (std::uint32_t index = 0; index < configuration.workload.client_count; ++index) {
      clients.emplace_back(simulation, configuration, workload, recorder, index);
    }
    simulation.get_network().set_frame_fault_handler(
        [this](const FrameFault& fault) { record_renewal_delay(fault); });
  }
  ~Testbed() { simulation.get_network().set_frame_fault_handler(nullptr); }

  // A renewal between two servers is forwarded, and counts for every client.
  void record_renewal_delay(const FrameFault& fault) {
    proto::Envelope envelope;
    if (rpc::find_peer_batch(fault.frame) || !rpc::parse_envelope(fault.frame, envelope) ||
        (!envelope.request().has_renew_lease() && !envelope.response().has_renew_lease())) {
      return;
    }
    const auto is_endpoint = [&](ClientNode& client) {
      const std::string& address = client.get_process().get_address();
      return address == fault.source || address == fault.target;
    };
    const bool is_forwarded = std::ranges::none_of(clients, is_endpoint);
    for (ClientNode& client : clients) {
      if (is_forwarded || is_endpoint(client))
        applications.record_renewal_delay(client.get_unrecorded_session().client, envelope,
                                          fault.delay);
    }
  }

  void queue_scenarios(std::uint32_t count_per_client) {
    for (ClientNode& client : clients) client.queue_scenarios(count_per_client);
  }

  // Starts an application scenario on each client that is running few.
  void start_applications() {
    for (ClientNode& client : clients) {
      if (client.get_background_task_count() >= 2) continue;
      client.start_background_task(
          [this, &client] { return applications.run_scenario(client.get_unrecorded_session()); });
    }
  }

  [[nodiscard]] bool has_background_tasks() const {
    return std::ranges::any_of(clients, &ClientNode::get_background_task_count);
  }

  [[nodiscard]] bool are_clients_idle() const {
    return std::ranges::all_of(clients, &ClientNode::is_idle);
  }

  Simulation& simulation;
  verify::HistoryRecorder& recorder;
  Random& random = simulation.get_random();
  const Configuration configuration;
  Counters counters;
  Workload workload{random, configuration};
  ApplicationWorkload applications{random, configuration, counters};
  Cluster cluster{simulation, configuration};
  std::deque<ClientNode> clients;
  FsckNode fsck{simulation, configuration.cluster_map};
  MembershipFaults membership{simulation, configuration, cluster, clients, counters};
  FaultInjector faults{simulation, configuration, cluster,      membership,
                       clients,    workload,      applications, counters};
};

}  // namespace tetherfs::simulation
