// A cluster whose stored map is from before protocol::kMinFeatureVersion.
#include <gtest/gtest.h>

#include "protocol/features.h"
#include "server/message_file.h"
#include "unit/server/simulated_cluster.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;

TEST(PendingFeatureVersionTest, OldClusterServesOnceAMajorityHasRaisedTheVersion) {
  SimulatedCluster cluster(1);
  proto::ClusterMap map = cluster.get_map();
  map.set_version(map.version() + 1);  // The control group continues from the stored map.
  map.set_feature_version(2);
  for (const std::uint32_t server : {1, 2, 3}) {
    cluster.stop_server(server);
    write_message_file(cluster.get_disk(server), kClusterMapFileName, map);
  }
  for (const std::uint32_t server : {1, 2}) cluster.restart_server(server);

  const auto client = cluster.create_client();
  EXPECT_TRUE(cluster.get_simulation().run_task(
      client->create_file({.timeout = 20s}, kRootId, "file", {})));
  cluster.get_simulation().run_for(2s);
  cluster.stop_server(1);
  read_message_file(cluster.get_disk(1), kClusterMapFileName, map);
  EXPECT_EQ(map.feature_version(), protocol::kMinFeatureVersion);
}

}  // namespace
}  // namespace tetherfs::server
