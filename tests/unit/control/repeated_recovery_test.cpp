#include <gtest/gtest.h>

#include "control/placement/planner.h"
#include "unit/control/model_cluster.h"

namespace tetherfs::control {
namespace {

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
