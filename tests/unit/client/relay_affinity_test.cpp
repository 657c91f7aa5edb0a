#include "client/cache/relay_affinity.h"

#include <gtest/gtest.h>

namespace tetherfs::client {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kPathGrantCount = 6;

TEST(RelayAffinityTest, ClientKeepsARelayAtWhichItCreatesFiles) {
  RelayAffinity affinity;
  runtime::MonotonicTime now;
  EXPECT_TRUE(affinity.record_creation_elsewhere(now, kPathGrantCount));
  for (int count = 0; count < 100; ++count) {
    affinity.record_creation_at_relay(now += 2s);
    EXPECT_FALSE(affinity.record_creation_elsewhere(now += 2s, kPathGrantCount));
  }
  EXPECT_TRUE(affinity.record_creation_elsewhere(now + 4s, kPathGrantCount));
}

TEST(RelayAffinityTest, ChangesWithoutAGainBecomeRare) {
  RelayAffinity affinity;
  int change_count = 0;
  for (runtime::MonotonicTime now; now.time_since_epoch() < 1h; now += 1s) {
    change_count += affinity.record_creation_elsewhere(now, kPathGrantCount) ? 1 : 0;
  }
  EXPECT_LT(change_count, 20);
}

TEST(RelayAffinityTest, LargeCacheDelaysTheChange) {
  RelayAffinity affinity;
  const runtime::MonotonicTime start_time;
  EXPECT_FALSE(affinity.record_creation_elsewhere(start_time, 10'000));
  EXPECT_FALSE(affinity.record_creation_elsewhere(start_time + 5min, 10'000));
  EXPECT_TRUE(affinity.record_creation_elsewhere(start_time + 10min, 10'000));
}

}  // namespace
}  // namespace tetherfs::client
