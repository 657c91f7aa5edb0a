#include "bench/cluster_meter.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace tetherfs::bench {
namespace {

class ClusterMeterTest : public testing::Test {
 protected:
  void set_status(std::uint64_t start_id, std::uint64_t lookup_count) {
    health.servers.assign(1, {});
    health.servers[0].info.set_id(1);
    health.servers[0].status.set_start_id(start_id);
    (*health.servers[0].status.mutable_counters())["lookups"] = lookup_count;
  }

  ClusterMeter create_meter() {
    return ClusterMeter([this] { return health; });
  }

  control::ClusterHealth health;
};

TEST_F(ClusterMeterTest, KeepsTheCountsOfAServerThatStopsAnswering) {
  set_status(1, 100);
  ClusterMeter meter = create_meter();
  set_status(1, 130);
  meter.sample();
  EXPECT_THAT(meter.get_failed_servers(), testing::IsEmpty());

  set_status(0, 0);
  health.servers[0].error = Error::kUnavailable;
  meter.sample();

  EXPECT_EQ(meter.get_total().get_counter("lookups"), 30);
  EXPECT_THAT(meter.get_failed_servers(), testing::ElementsAre(ServerId{1}));
}

TEST_F(ClusterMeterTest, CountsFromZeroAfterARestartBetweenTwoSamples) {
  set_status(1, 100);
  ClusterMeter meter = create_meter();

  set_status(2, 150);
  meter.sample();

  EXPECT_EQ(meter.get_total().get_counter("lookups"), 150);
  EXPECT_THAT(meter.get_failed_servers(), testing::ElementsAre(ServerId{1}));
}

}  // namespace
}  // namespace tetherfs::bench
