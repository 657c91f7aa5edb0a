#include "simulation/nodes/fsck_node.h"

#include "base/probe.h"
#include "simulation/outcome.h"

namespace tetherfs::simulation {

FsckNode::FsckNode(Simulation& simulation, const proto::ClusterMap& cluster_map)
    : process_(simulation, "fsck"),
      pool_(process_.get_loop(), process_.get_network(),
            {.file_system_id = cluster_map.parameters().file_system_id()}),
      router_(process_.get_loop(), pool_, std::make_shared<proto::ClusterMap>(cluster_map)) {}

void FsckNode::start_check() {
  if (!is_idle()) return;
  check_last_report();
  checks_.spawn(run_check());
}

const verify::FsckReport& FsckNode::check_last_report() const {
  if (last_report_.defects.empty()) return last_report_;
  throw SeedFailure(Outcome::kViolation, "fsck: " + verify::format_report(last_report_));
}

Task<void> FsckNode::run_check() {
  // The map must list the partitions that were added with servers.
  while (!co_await router_.fetch_current_map(runtime::kNoDeadline)) {
  }
  last_report_ =
      co_await verify::run_fsck(process_.get_loop(), router_, *router_.get_cluster_map());
  if (last_report_.scan_count > 1) hit_probe<"simulator.fsck_confirmed_suspects">();
}

}  // namespace tetherfs::simulation
