// The members of MembershipFaults that act on erasure coding.
#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "simulation/membership_faults.h"
#include "simulation/stripe_checker.h"

namespace tetherfs::simulation {

namespace {

using namespace std::chrono_literals;

std::set<std::string> list_fragment_files(const ServerNode& node) {
  std::set<std::string> paths;
  for (const std::string& path : node.list_chunk_files()) {
    if (is_fragment_path(path)) paths.insert(path);
  }
  return paths;
}

// Returns the group of the next fragment that `node` stores, if that happens soon.
std::optional<GroupId> wait_for_fragment(Simulation& simulation, const ServerNode& node) {
  const std::set<std::string> old_paths = list_fragment_files(node);
  for (const Duration deadline = simulation.get_time() + 300ms; simulation.get_time() < deadline;) {
    simulation.run_for(500us);
    for (const std::string& path : list_fragment_files(node)) {
      if (old_paths.contains(path)) continue;
      return static_cast<GroupId>(std::stoul(path.substr(path.find('/') + 1)));
    }
  }
  return std::nullopt;
}

}  // namespace

void MembershipFaults::disturb_coding() {
  check_fragments_exist(cluster_, replaced_servers_);
  if (random_.generate_bool(0.05)) {
    proto::MembershipRequest change;
    *change.mutable_coding()->mutable_code() = generate_code(random_);
    start_change(change, hit_probe<"coding.code_changed">);
  }
  if (!random_.generate_bool(0.2)) return;
  ServerNode& holder = random_.choose_element(cluster_.get_nodes());
  const std::optional<GroupId> group = wait_for_fragment(simulation_, holder);
  if (!group) return;
  check_fragments_exist(cluster_, replaced_servers_);
  // The listings of a scrub race with the remaining writes.
  if (random_.generate_bool(0.3)) return admin_.start_scrub(*group);
  ServerNode* target = random_.generate_bool(0.5) ? cluster_.find_leader(*group) : &holder;
  if (target == nullptr) return;
  hit_probe<"coding.power_lost_during_write">();
  spdlog::info("{} loses power while a fragment is being written", target->get_address());
  target->crash(CrashKind::kPowerLoss);
  simulation_.schedule_after(random_.generate_duration({10ms, 1s}),
                             [target] { target->ensure_running(); });
}

}  // namespace tetherfs::simulation
