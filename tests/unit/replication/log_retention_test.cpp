#include "cluster_fixture.h"

namespace tetherfs::replication {
namespace {

using namespace std::chrono_literals;

class LogRetentionTest : public ClusterTest {
 protected:
  // One command takes a sector of the log, whose budget is 16 sectors.
  void commit_without_server_3(int command_count) {
    ClusterOptions options = make_tiny_options();
    options.replication.absent_member_retention = 60s;
    start_cluster(options);
    cluster->crash_server(kServer3);
    run_for(1s);  // The others notice it.
    ASSERT_TRUE(cluster->commit_commands(command_count));
  }

  std::uint64_t count_snapshots_after(runtime::Duration outage) {
    run_for(outage);
    cluster->start_server(kServer3);
    expect_convergence();
    return cluster->sum_counter(&Counters::snapshots_installed);
  }
};

TEST_F(LogRetentionTest, MemberCatchesUpFromTheLogWhichIsThenCompacted) {
  commit_without_server_3(80);
  EXPECT_EQ(count_snapshots_after(50s), 0);
  run_for(1s);
  EXPECT_GT(cluster->get_host(kServer1).get_counters().log_compactions, 0);
}

TEST_F(LogRetentionTest, NewLeaderHasTheEntriesToo) {
  commit_without_server_3(80);
  run_for(5s);
  cluster->set_server_state(kServer1, proto::ServerInfo::DRAINED);
  cluster->deliver_map_to_all();
  ASSERT_TRUE(cluster->wait_until([&] { return cluster->find_leader() == kServer2; }));
  EXPECT_EQ(count_snapshots_after(5s), 0);
}

TEST_F(LogRetentionTest, EndsAfterTheRetentionPeriod) {
  commit_without_server_3(80);
  EXPECT_EQ(count_snapshots_after(70s), 1);
}

TEST_F(LogRetentionTest, EndsAtTheSizeLimit) {
  commit_without_server_3(300);
  EXPECT_EQ(count_snapshots_after(5s), 1);
}

}  // namespace
}  // namespace tetherfs::replication
