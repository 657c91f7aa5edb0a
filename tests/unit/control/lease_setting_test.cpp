#include <gtest/gtest.h>

#include "control/membership_change.h"
#include "control/placement/planner.h"
#include "protocol/features.h"
#include "unit/control/model_cluster.h"

namespace tetherfs::control {
namespace {

class LeaseSettingTest : public testing::Test {
 protected:
  LeaseSettingTest() { map.set_feature_version(2); }

  void configure_leases(bool are_disabled) {
    proto::MembershipRequest request;
    request.set_are_leases_disabled(are_disabled);
    ASSERT_FALSE(apply_membership_change(map, {}, request));
  }

  void finish_upgrade() {
    ClusterObservation observation;
    for (const proto::ServerInfo& server : map.servers()) {
      observation.servers[server.id()].is_reachable = true;
      observation.servers[server.id()].feature_version = protocol::kMaxFeatureVersion;
    }
    map = plan_next_map(map, observation, {});
    ASSERT_EQ(map.feature_version(), protocol::kMaxFeatureVersion);
  }

  proto::ClusterMap map = ModelCluster(3).get_map();
};

TEST_F(LeaseSettingTest, SurvivesALeaderThatDropsTheField) {
  configure_leases(/*are_disabled=*/true);
  map.clear_are_leases_disabled();  // As a map update of release 0.1.0 does.
  finish_upgrade();
  EXPECT_FALSE(protocol::are_leases_enabled(map));
  EXPECT_EQ(map.trust_policy().revoked_keys_size(), 0);
}

TEST_F(LeaseSettingTest, CanBeRevertedDuringTheUpgrade) {
  configure_leases(/*are_disabled=*/true);
  configure_leases(/*are_disabled=*/false);
  finish_upgrade();
  EXPECT_TRUE(protocol::are_leases_enabled(map));
}

}  // namespace
}  // namespace tetherfs::control
