#include <gtest/gtest.h>

#include "control/placement/planner.h"
#include "protocol/features.h"
#include "unit/control/model_cluster.h"

namespace tetherfs::control {
namespace {

TEST(LeaseSettingTest, MarkerOfFeatureVersion2KeepsLeasesDisabled) {
  proto::ClusterMap map = ModelCluster(3).get_map();
  map.set_feature_version(2);
  map.mutable_trust_policy()->add_revoked_keys(0);
  map = plan_next_map(map, {}, {});
  EXPECT_EQ(map.feature_version(), protocol::kMinFeatureVersion);
  EXPECT_FALSE(protocol::are_leases_enabled(map));
  EXPECT_EQ(map.trust_policy().revoked_keys_size(), 0);
}

}  // namespace
}  // namespace tetherfs::control
