#include <chrono>

#include "cluster_fixture.h"

namespace tetherfs::replication {
namespace {

using FeatureVersionTest = ClusterTest;

// An earlier release would start on that server's disk, and apply the entries differently.
TEST_F(FeatureVersionTest, ServerThatMissedTheActivationGetsNoEntryBeforeTheMap) {
  start_cluster();
  proto::ClusterMap map = cluster->get_map();
  map.set_version(map.version() + 1);
  map.set_feature_version(map.feature_version() + 1);
  for (const ServerId server : {kServer1, kServer2}) cluster->deliver_map(server, map);
  const LogIndex last_index = cluster->get_replica(kServer3).get_status().last_index();

  ASSERT_TRUE(cluster->commit_commands(10));
  run_for(std::chrono::seconds(2));
  EXPECT_EQ(cluster->get_replica(kServer3).get_status().last_index(), last_index);
  cluster->deliver_map(kServer3, map);
  expect_convergence();
}

}  // namespace
}  // namespace tetherfs::replication
