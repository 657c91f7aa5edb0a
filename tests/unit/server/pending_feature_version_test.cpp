// A new cluster whose control leader never chooses a feature version, as one of an earlier release.
#include <gtest/gtest.h>

#include "protocol/features.h"
#include "server/message_file.h"
#include "unit/server/simulated_cluster.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;

ServerOptions make_idle_controller_options() {
  ServerOptions options;
  options.control.poll_interval = options.control.busy_poll_interval = 24h;
  return options;
}

class PendingFeatureVersionTest : public testing::Test {
 protected:
  void SetUp() override {
    restart_with_map(1, /*is_pending=*/false);
    proto::Request request;
    request.mutable_get_cluster_map()->set_from_control_group(true);
    ASSERT_TRUE(cluster_.call_leader(kControlGroup, request));
    cluster_.get_simulation().run_for(2s);
  }

  // With a `version_increment` above 0, the control group continues from the stored map.
  void restart_with_map(std::uint64_t version_increment, bool is_pending) {
    proto::ClusterMap map = cluster_.get_map();
    map.set_version(map.version() + version_increment);
    map.set_feature_version(protocol::kMinFeatureVersion);
    map.set_awaits_feature_version(is_pending);
    for (const std::uint32_t server : {1, 2, 3}) {
      cluster_.stop_server(server);
      write_message_file(cluster_.get_disk(server), kClusterMapFileName, map);
      cluster_.restart_server(server);
    }
  }

  bool can_create_file(const std::string& name, std::chrono::milliseconds timeout) {
    const auto client = cluster_.create_client();
    return cluster_.get_simulation()
        .run_task(client->create_file({.timeout = timeout}, kRootId, name, {}))
        .has_value();
  }

  SimulatedCluster cluster_{1, make_idle_controller_options()};
};

TEST_F(PendingFeatureVersionTest, ServersStopWaitingForALeaderThatKeepsTheField) {
  restart_with_map(1, /*is_pending=*/true);
  EXPECT_FALSE(can_create_file("first", 10s));
  EXPECT_TRUE(can_create_file("second", 20s));
}

TEST_F(PendingFeatureVersionTest, ServersStoreThatTheLeaderHasOmittedTheField) {
  restart_with_map(0, /*is_pending=*/true);
  EXPECT_TRUE(can_create_file("file", 5s));
  cluster_.get_simulation().run_for(2s);
  for (const std::uint32_t server : {1, 2, 3}) {
    cluster_.stop_server(server);
    proto::ClusterMap map;
    read_message_file(cluster_.get_disk(server), kClusterMapFileName, map);
    EXPECT_FALSE(protocol::is_feature_version_pending(map)) << server;
  }
}

}  // namespace
}  // namespace tetherfs::server
