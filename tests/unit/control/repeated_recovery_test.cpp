#include <chrono>
#include <set>
#include <utility>

#include <gtest/gtest.h>

#include "control/forced_recovery.h"
#include "control/planner.h"
#include "protocol/recovery_epoch.h"
#include "unit/control/model_cluster.h"

namespace tetherfs::control {
namespace {

TEST(RepeatedRecoveryTest, EachRestoreOfARecoveredBackupSkipsToOtherValues) {
  proto::ClusterMap map = ModelCluster(3).get_map();
  map.set_feature_version(2);
  const std::uint64_t counter = protocol::skip_lost_values(1, choose_recovery_epoch(map, {}));
  map.mutable_partitions(1)->set_recovery_term(counter);

  std::set<std::uint64_t> values;
  for (int second = 1; second < 7200; ++second) {
    const std::uint64_t epoch = choose_recovery_epoch(map, Timestamp(std::chrono::seconds(second)));
    ASSERT_TRUE(values.insert(protocol::skip_lost_values(counter, epoch)).second) << second;
  }
}

TEST(RepeatedRecoveryTest, EpochIsMonotonicIfSerialsAdvanceWithTheTime) {
  proto::ClusterMap map = ModelCluster(3).get_map();
  map.set_feature_version(3);
  std::uint64_t previous_epoch = choose_recovery_epoch(map, {});
  map.mutable_partitions(1)->set_recovery_term(previous_epoch);
  for (int second = 1; second < 7200; ++second) {
    const std::uint64_t epoch = choose_recovery_epoch(map, Timestamp(std::chrono::seconds(second)));
    ASSERT_GT(epoch, std::exchange(previous_epoch, epoch)) << second;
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
