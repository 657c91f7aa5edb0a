// A group whose leader and one follower cannot write their logs, as when both disks are full.
#include <tuple>

#include "cluster_fixture.h"

namespace tetherfs::replication {
namespace {

using namespace std::chrono_literals;

// The parameters are the stalled follower and ClusterOptions::are_leases_enabled.
class StalledMajorityTest : public ClusterTest,
                            public testing::WithParamInterface<std::tuple<ServerId, bool>> {};

TEST_P(StalledMajorityTest, ServesReadsIfTheSecondStallIsNotYetReported) {
  constexpr std::uint32_t kGroupCount = 4;  // Server 1 leads kGroup and the idle group 3.
  const auto [follower, are_leases_enabled] = GetParam();
  start_cluster({.group_count = kGroupCount, .are_leases_enabled = are_leases_enabled});
  run_for(10s);
  ASSERT_EQ(cluster->find_leader(), kServer1);
  cluster->get_log_executor(kServer1).set_paused(true);
  cluster->start_proposal(kServer1, kGroup);
  run_for(600ms);
  cluster->get_log_executor(follower).set_paused(true);
  run_for(10s);

  for (std::uint32_t group = 0; group < kGroupCount; ++group) {
    const std::optional<ServerId> leader = cluster->find_leader(GroupId{group});
    ASSERT_TRUE(leader) << "group " << group;
    std::optional<Result<void>> result;
    cluster->start_barrier(*leader, GroupId{group}, &result);
    run_for(100ms);
    ASSERT_TRUE(result && *result) << "group " << group;
  }

  cluster->get_log_executor(follower).set_paused(false);
  EXPECT_TRUE(
      cluster->wait_until([&] { return cluster->find_leader().value_or(kServer1) != kServer1; }));
  EXPECT_TRUE(cluster->commit_commands(10));
  cluster->get_log_executor(kServer1).set_paused(false);
  expect_convergence();
}

INSTANTIATE_TEST_SUITE_P(Followers, StalledMajorityTest,
                         testing::Combine(testing::Values(kServer2, kServer3), testing::Bool()));

using KnownIssueStalledMajorityTest = ClusterTest;

// An expected failure: it asserts the wrong result, which docs/known-issues.md lists.
TEST_F(KnownIssueStalledMajorityTest, SecondStallDuringAnElectionLeavesNoLeader) {
  start_cluster();
  const auto get_term = [&] { return cluster->get_replica(kServer2).get_status().term(); };
  const Term initial_term = get_term();
  cluster->get_log_executor(kServer1).set_paused(true);
  cluster->start_proposal(kServer1, kGroup);
  for (int step = 0; step < 200'000 && get_term() == initial_term; ++step) run_for(10us);
  ASSERT_GT(get_term(), initial_term);
  cluster->get_log_executor(kServer3).set_paused(true);
  run_for(10s);
  EXPECT_FALSE(cluster->find_leader())
      << "fixed: replace this test and update docs/known-issues.md";

  cluster->get_log_executor(kServer3).set_paused(false);
  EXPECT_TRUE(cluster->commit_commands(10));
}

}  // namespace
}  // namespace tetherfs::replication
