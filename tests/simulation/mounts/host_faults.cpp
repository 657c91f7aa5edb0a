#include "simulation/mounts/host_faults.h"

#include <fmt/chrono.h>
#include <spdlog/spdlog.h>

namespace tetherfs::simulation::mounts {

using namespace std::chrono_literals;

// The longest durations exceed the silence after which a writer is revoked.
Duration HostFaults::inject_fault(Host& host) {
  Simulation& simulation = testbed_.simulation;
  const auto max_duration = testbed_.random.choose_value<Duration>({100ms, 3s, 16s, 16s});
  const Duration duration = testbed_.random.generate_duration({max_duration / 2, max_duration});
  const std::string_view kind =
      testbed_.random.choose_value({"kill", "reboot", "pause", "pause", "isolation", "isolation"});
  const std::string address = host.get_daemon_process().get_address();
  spdlog::info("fault {} of the daemon of {}, duration {}", kind, address,
               duration_cast<std::chrono::milliseconds>(duration));
  ++testbed_.counters[fmt::format("fault.daemon_{}", kind)];
  environment_.last_host_fault_at = ++environment_.event_count;
  if (kind == "kill" || kind == "reboot") {
    environment_.fault_log.record_restart(host.get_index());
  } else {
    environment_.fault_log.record_silence(host.get_index(), duration);
  }
  if (kind == "kill") {
    host.restart_daemon();
  } else if (kind == "reboot") {
    host.reboot();
  } else if (kind == "pause") {
    host.get_daemon_process().pause();
    simulation.schedule_after(duration, [&host] { host.get_daemon_process().resume(); });
  } else {
    std::vector<std::string> servers;
    for (const ServerNode& node : testbed_.cluster.get_nodes())
      servers.push_back(node.get_address());
    simulation.get_network().partition_hosts({address}, servers);
    simulation.schedule_after(duration,
                              [&simulation] { simulation.get_network().heal_partitions(); });
  }
  return duration;
}

void HostFaults::schedule_elections(Duration max_delay) {
  const std::uint32_t partition_count = testbed_.cluster.get_newest_map().partitions_size();
  for (std::uint32_t index = 0; index < partition_count; ++index) {
    testbed_.simulation.schedule_after(testbed_.random.generate_duration({0ms, max_delay}),
                                       [this, index] { restart_leader(GroupId{index}); });
  }
}

void HostFaults::restart_leader(GroupId partition) {
  ServerNode* leader = is_stopped_ ? nullptr : testbed_.cluster.find_leader(partition);
  if (leader == nullptr) return;
  spdlog::info("fault: kill of the leader {}", leader->get_address());
  ++testbed_.counters["fault.election_during_daemon_fault"];
  leader->crash(CrashKind::kKill);
  testbed_.simulation.schedule_after(testbed_.random.generate_duration({10ms, 500ms}),
                                     [leader] { leader->ensure_running(); });
}

}  // namespace tetherfs::simulation::mounts
