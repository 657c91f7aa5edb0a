#include "control/trust_policy.h"

#include <gtest/gtest.h>

namespace tetherfs::control {
namespace {

TEST(TrustPolicyTest, OnlyANewEntryRaisesTheVersion) {
  proto::ClusterMap map;
  proto::TrustPolicy addition;
  addition.add_revoked_keys(7);
  ASSERT_TRUE(add_trust_policy(addition, map) && add_trust_policy(addition, map));
  EXPECT_EQ(map.version(), 1);
  addition.add_authorities("certificate");
  ASSERT_TRUE(add_trust_policy(addition, map));
  EXPECT_EQ(map.version(), 2);
  EXPECT_EQ(map.trust_policy().SerializeAsString(), addition.SerializeAsString());
}

TEST(TrustPolicyTest, AdditionAboveTheLimitChangesNothing) {
  proto::ClusterMap map;
  proto::TrustPolicy addition;
  for (int id = 0; id <= kMaxRevokedKeyCount; ++id) addition.add_revoked_keys(id);
  EXPECT_TRUE(add_trust_policy(addition, map).has_error(Error::kNoSpace));
  EXPECT_EQ(map.ByteSizeLong(), 0);
}

}  // namespace
}  // namespace tetherfs::control
