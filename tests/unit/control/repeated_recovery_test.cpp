#include <chrono>
#include <memory>
#include <utility>

#include <gtest/gtest.h>

#include "control/forced_recovery.h"
#include "control/planner.h"
#include "protocol/recovery_epoch.h"
#include "unit/control/model_cluster.h"

namespace tetherfs::control {
namespace {

// Returns the request for the only replica of a restored group whose map has `recovery_term`.
proto::ForceRecoveryRequest plan_restore(Term recovery_term, std::chrono::seconds age) {
  proto::ClusterMap map = ModelCluster(1).get_map();
  map.mutable_partitions(0)->set_recovery_term(recovery_term);
  ClusterHealth health{.map = std::make_shared<const proto::ClusterMap>(map)};
  health.groups.push_back({.placement = map.partitions(0), .has_lost_majority = true});
  health.servers.push_back({.info = map.servers(0)});
  proto::ReplicaStatus& replica = *health.servers[0].status.add_replicas();
  replica.set_is_recovering(true);
  replica.mutable_membership()->add_voters(1);
  return plan_forced_recovery(health, {}, protocol::get_recovery_epoch({}, Timestamp(age)))
      .recoveries.at(0)
      .request;
}

TEST(RepeatedRecoveryTest, EachRestoreOfARecoveredBackupExceedsThePreviousHistory) {
  const proto::ForceRecoveryRequest first = plan_restore(0, {});
  std::uint64_t previous_value = first.epoch();
  for (int second = 1; second < 7200; ++second) {
    const std::uint64_t value = protocol::skip_lost_values(
        first.epoch(),
        plan_restore(first.membership().recovery_term(), std::chrono::seconds(second)).epoch());
    ASSERT_GE(value, std::exchange(previous_value, value) + 1000) << second;
  }
}

TEST(RepeatedRecoveryTest, NoGroupIsAddedWhileServersRecover) {
  proto::ClusterMap map = ModelCluster(3).get_map();
  map.mutable_policy()->set_partitions_per_server(map.policy().partitions_per_server() + 1);
  for (const bool is_recovering : {true, false}) {
    ClusterObservation observation;
    for (const proto::ServerInfo& server : map.servers()) {
      observation.servers[server.id()] = {.is_reachable = true, .is_recovering = is_recovering};
    }
    EXPECT_EQ(plan_next_map(map, observation, {}).partitions_size(),
              map.partitions_size() + (is_recovering ? 0 : 3));
  }
}

}  // namespace
}  // namespace tetherfs::control
