#include <algorithm>
#include <string>

#include "cluster_fixture.h"

namespace tetherfs::replication {
namespace {

using namespace std::chrono_literals;

constexpr GroupId kBusyGroup{1};  // Server 2 leads it.

class LogGrowthTest : public ClusterTest {
 protected:
  LogGrowthTest() {
    ClusterOptions options = make_tiny_options();
    options.group_count = 2;
    start_cluster(options);
  }

  std::size_t count_log_files(ServerId server) {
    return std::ranges::count_if(cluster->capture_disk(server).files,
                                 [](const auto& file) { return file.first.starts_with("wal-"); });
  }

  bool has_unapplied_entry(ServerId server) {
    const proto::ReplicaStatus status = cluster->get_replica(server).get_status();
    return status.last_index() > status.applied_index();
  }
};

TEST_F(LogGrowthTest, EntryWithAnUnknownOutcomeRetainsNoOtherSegments) {
  for (const ServerId server : {kServer1, kServer2})
    cluster->get_log_executor(server).set_paused(true);
  cluster->start_proposal(kServer1, kGroup);
  ASSERT_TRUE(cluster->wait_until([&] { return has_unapplied_entry(kServer3); }));
  cluster->get_network().block_direction(TestCluster::get_address(kServer1),
                                         TestCluster::get_address(kServer3));
  for (const ServerId server : {kServer1, kServer2})
    cluster->get_log_executor(server).set_paused(false);
  ASSERT_TRUE(cluster->commit_commands(1000, kBusyGroup));  // Over 100 segments.
  ASSERT_TRUE(has_unapplied_entry(kServer3));
  EXPECT_LT(count_log_files(kServer3), 30);

  const LogIndex last_index = cluster->get_replica(kServer3).get_status().last_index();
  cluster->crash_server(kServer3, simulation::CrashKind::kPowerLoss);
  cluster->start_server(kServer3);
  EXPECT_EQ(cluster->get_replica(kServer3).get_status().last_index(), last_index);
}

}  // namespace
}  // namespace tetherfs::replication
