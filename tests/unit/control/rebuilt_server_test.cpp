#include <gtest/gtest.h>

#include "control/digest_comparison.h"

namespace tetherfs::control {
namespace {

TEST(RebuiltServerTest, EarlierRebuildWithAHigherIndexDoesNotCount) {
  proto::Divergence divergence;
  divergence.set_replica_count(1);
  divergence.set_last_server(2);
  divergence.set_last_scrub_index(1000);
  EXPECT_EQ(find_rebuilt_server(divergence, divergence, 10), 0);
  EXPECT_EQ(find_rebuilt_server({}, divergence, 1000), 2);
  EXPECT_EQ(find_rebuilt_server({}, divergence, 1001), 0);
}

}  // namespace
}  // namespace tetherfs::control
