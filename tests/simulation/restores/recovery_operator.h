#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "control/forced_recovery.h"
#include "protocol/history.h"
#include "simulation/runtime/process.h"

namespace tetherfs::simulation {

// A machine that runs the two phases of control/forced_recovery.h with the production planner. Each
// function runs the simulation until it has finished, and throws SeedFailure after a timeout.
class RecoveryOperator {
 public:
  // `cluster_map` lists the servers. `simulation` must outlive the object.
  RecoveryOperator(Simulation& simulation, const proto::ClusterMap& cluster_map);
  ~RecoveryOperator() { process_.crash(); }

  // Phase 1, for a child of history `parent`. Returns its id, or nothing if no recovery is needed.
  [[nodiscard]] std::optional<protocol::HistoryId> start_history(
      protocol::HistoryId parent, const std::set<std::uint32_t>& lost_servers);
  // Phase 2.
  void recover_groups(protocol::HistoryId history_id, const std::set<std::uint32_t>& lost_servers);

 private:
  // Polls with the newest map of history `history_id`. Returns nothing if no server has one.
  [[nodiscard]] std::optional<control::ClusterHealth> query_health(protocol::HistoryId history_id);
  [[nodiscard]] control::ClusterHealth wait_until_plannable(
      protocol::HistoryId history_id, const std::set<std::uint32_t>& lost_servers);
  [[nodiscard]] Result<proto::Response> call_server(rpc::Endpoint endpoint, proto::Request request);
  void recover_group(const control::ClusterHealth& health, const control::ForcedRecovery& recovery,
                     const proto::ClusterMap& map);
  void commit_history(const control::ClusterHealth& health, const proto::History& history);

  Simulation& simulation_;
  std::vector<ServerId> servers_;
  Process process_{simulation_, "admin"};
  rpc::ConnectionPool pool_;
};

}  // namespace tetherfs::simulation
