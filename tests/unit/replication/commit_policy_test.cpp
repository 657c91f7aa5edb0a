#include "replication/log/commit_policy.h"

#include "cluster_fixture.h"

namespace tetherfs::replication {
namespace {

using namespace std::chrono_literals;

class CommitPolicyTest : public testing::Test {
 protected:
  void run_window(int client_count, int mutation_count) {
    for (int index = 0; index < mutation_count; ++index) {
      policy.record_mutation(index % client_count);
    }
    now += 100ms;
    policy.update(now, utilization_percent);
  }

  CommitPolicy policy{CommitOptions()};
  runtime::MonotonicTime now;
  double utilization_percent = 90;
};

TEST_F(CommitPolicyTest, OneClientNeverWaitsAndMayBePolledFor) {
  run_window(1, 10'000);
  EXPECT_EQ(policy.get_interval(), 0ms);
  EXPECT_TRUE(policy.permits_polling());
}

TEST_F(CommitPolicyTest, FewClientsMayBePolledForOnlyWhileTheyAreBusy) {
  run_window(4, 100);
  EXPECT_TRUE(policy.permits_polling());
  EXPECT_EQ(policy.get_interval(), 0ms);
  for (const auto& [client_count, mutation_count] : {std::pair{4, 10}, {16, 100}}) {
    run_window(client_count, mutation_count);
    EXPECT_FALSE(policy.permits_polling());
  }
}

TEST_F(CommitPolicyTest, ManyClientsThatTakeTurnsAreNotPolledFor) {
  for (int window = 0; window < 50; ++window) {
    for (int index = 0; index < 40; ++index) policy.record_mutation(10 * window + index % 10);
    run_window(0, 0);
    EXPECT_EQ(policy.permits_polling(), window == 0);
  }
  for (int window = 0; window < 20; ++window) run_window(1, 10);
  EXPECT_TRUE(policy.permits_polling());
}

TEST_F(CommitPolicyTest, IntervalGrowsWithTheNumberOfClients) {
  for (const auto& [client_count, interval] :
       {std::pair{20, 0us}, {50, 500us}, {100, 1000us}, {4000, 2000us}}) {
    run_window(client_count, 10'000);
    EXPECT_EQ(policy.get_interval(), interval) << client_count;
    EXPECT_FALSE(policy.permits_polling());
  }
}

TEST_F(CommitPolicyTest, ClientsWaitOnlyIfThatFillsBatches) {
  run_window(200, 200);
  EXPECT_EQ(policy.get_interval(), 2ms);
  run_window(190, 190);
  EXPECT_EQ(policy.get_interval(), 0ms);
}

TEST_F(CommitPolicyTest, OnlyABusyServerTradesLatencyForCpuTime) {
  for (const auto& [percent, interval] :
       {std::pair{30, 0ms}, {65, 0ms}, {80, 2ms}, {65, 2ms}, {50, 0ms}}) {
    utilization_percent = percent;
    run_window(200, 1000);
    EXPECT_EQ(policy.get_interval(), interval) << percent;
    EXPECT_EQ(policy.uses_all_members(), interval == 0ms) << percent;
  }
}

using CommitIntervalTest = ClusterTest;

TEST_F(CommitIntervalTest, ProposalsOfOneIntervalShareTheirMessages) {
  start_cluster({.replication = {.commits = {.min_interval = 2ms}}});
  const std::uint64_t message_count = cluster->sum_counter(&Counters::raft_messages_sent);
  std::optional<Result<void>> last_result;
  for (int index = 1; index <= 1000; ++index) {
    cluster->start_proposal(kServer1, kGroup, index == 1000 ? &last_result : nullptr);
    run_for(100us);
  }
  ASSERT_TRUE(cluster->wait_until([&] { return last_result.has_value(); }, 5ms));
  EXPECT_TRUE(last_result.value());
  // An append and its acknowledgement for each of 50 intervals, and those of the spare member.
  EXPECT_LT(cluster->sum_counter(&Counters::raft_messages_sent) - message_count, 150);
}

}  // namespace
}  // namespace tetherfs::replication
