// The workloads of the failures that appear only at scale, at small sizes.

#include <string>

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

#include "cluster/bench/bench_process.h"
#include "cluster/support/build_paths.h"
#include "cluster/support/test_cluster.h"

namespace tetherfs::cluster_test {
namespace {

using testing::HasSubstr;

const Arguments kNarrowNumberSpace = {"--object-number-bits=6", "--orphan-grace-seconds=1"};
// An open file outlives a stall of its client only for about the grace period.
const Arguments kStormNumberSpace = {"--object-number-bits=6", "--orphan-grace-seconds=3"};

// Requires a correct run, and returns its report. Kills `killed_server` once the measurement has
// begun, unless it is 0.
nlohmann::json run_workload(const TestCluster& cluster, Arguments arguments,
                            int killed_server = 0) {
  arguments.emplace_back("--threads=2");
  const CommandResult result = run_bench(cluster, arguments, [&] {
    if (killed_server != 0) cluster.kill_server(killed_server);
  });
  expect_correct_run(result);
  return nlohmann::json::parse(result.output);
}

TEST(RenameRaceTest, MovesAndRefusesCyclesAcrossPartitionsThroughAKill) {
  const TestCluster cluster;

  const auto report = run_workload(
      cluster, {"rename-race", "--in-flight=48", "--operations=1500", "--seconds=60"}, 1);

  EXPECT_EQ(report.at("in_flight"), 48);
  EXPECT_GT(report.at("hot_parent_moves"), 0);
  EXPECT_GT(report.at("renames_einval"), 0);
  EXPECT_GT(report.at("opposing_pairs"), 0);
  EXPECT_GT(report.at("longer_rings"), 0);
  EXPECT_LT(2 * report.at("renames_enoent").get<int>(), report.at("operations"));
  EXPECT_GT(report.at("cross_partition_rename_share"), 0.5);
  const CommandResult fsck = run_tetherfs({"fsck", "--config", cluster.get_admin_config()});
  EXPECT_EQ(fsck.exit_status, 0) << fsck;
}

TEST(HandleStormTest, UsesEveryHandleWithoutPathLookupsAfterAFailover) {
  const TestCluster cluster(3, kStormNumberSpace);

  const auto report =
      run_workload(cluster, {"handle-storm", "--seconds=0.5",
                             fmt::format("--fault-command=kill -9 {}", cluster.get_pid(2))});

  EXPECT_EQ(report.at("failover"), true);
  EXPECT_EQ(report.at("failed_servers"), 1);
  EXPECT_EQ(report.at("unlinked_files"), 3);
  EXPECT_EQ(report.at("storm_handles"), 300 + report.at("stale_handles").get<int>());
  EXPECT_GE(report.at("storm_handle_lookups"), report.at("storm_handles"));
  EXPECT_EQ(report.at("storm_path_lookups"), 0);
  EXPECT_GT(report.at("recycled_stale_handles"), 0);
  EXPECT_GE(report.at("numbers_recycled"), report.at("recycled_stale_handles"));
}

TEST(HandleStormTest, DetectsAFailoverThatItDidNotCause) {
  const auto report = run_workload(TestCluster(), {"handle-storm", "--seconds=3"}, 3);

  EXPECT_EQ(report.at("failover"), true);
  EXPECT_EQ(report.at("path_lookups"), 0);
}

TEST(HandleStormTest, FailsWithoutAFailoverAndWarnsWithoutARecycledNumber) {
  const CommandResult result = run_bench(
      TestCluster(), {"handle-storm", "--threads=2", "--seconds=0.1", "--fault-command=echo text"},
      [] {});

  ASSERT_EQ(result.exit_status, 1) << result;
  const auto report = nlohmann::json::parse(result.output);
  EXPECT_EQ(report.at("violations"), 1);
  EXPECT_EQ(report.at("failover"), false);
  EXPECT_EQ(report.at("numbers_recycled"), 0);
  EXPECT_THAT(result.error_output, HasSubstr("no failover happened"));
  EXPECT_THAT(report.at("warnings").dump(), HasSubstr("--object-number-bits"));
}

TEST(HandleStormTest, FailsIfServersLookUpAPathDuringTheStorm) {
  const TestCluster cluster;
  const std::string fault_option =
      fmt::format("--fault-command={} fs cat --config {} /absent || true", kTetherfsBinary,
                  cluster.get_client_config().string());

  const CommandResult result =
      run_bench(cluster, {"handle-storm", "--threads=2", "--seconds=0.1", fault_option}, [] {});

  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_THAT(result.error_output, HasSubstr("path lookups during the storm"));
}

TEST(HandleStormTest, RefusesMoreFilesThanNumbers) {
  const TestCluster cluster(3, kNarrowNumberSpace);

  const CommandResult result =
      run_tetherfs({"bench", "handle-storm", "--config", cluster.get_client_config()});

  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_THAT(result.error_output, HasSubstr("100000 files do not fit"));
}

TEST(IdentityReuseTest, StaleHandlesOfRecycledNumbersMatchNothingThroughAKill) {
  const auto report =
      run_workload(TestCluster(3, kNarrowNumberSpace), {"identity-reuse", "--seconds=6"}, 3);

  EXPECT_GT(report.at("numbers_recycled"), 0);
  EXPECT_GT(report.at("stale_checks_of_live_numbers"), 0);
  EXPECT_EQ(report.at("servers_checked"), 2);
}

TEST(IdentityReuseTest, WarnsOfAWideNumberSpace) {
  const auto report = run_workload(TestCluster(), {"identity-reuse", "--operations=200"});

  EXPECT_EQ(report.at("numbers_recycled"), 0);
  EXPECT_EQ(report.at("servers_checked"), 3);
  EXPECT_THAT(report.at("warnings").dump(), HasSubstr("32 bits is too wide"));
}

TEST(CreateTest, EveryFileIsListedAfterAKill) {
  const auto report =
      run_workload(TestCluster(), {"create", "--operations=300", "--seconds=60"}, 1);

  EXPECT_EQ(report.at("operations"), 300);
}

TEST(RenameOnlyTest, MostRenamesCrossPartitionsAndAllSucceedThroughAKill) {
  for (const char* workload : {"rename-files", "rename-directories"}) {
    const auto report = run_workload(
        TestCluster(), {workload, "--in-flight=16", "--operations=600", "--seconds=60"}, 1);

    EXPECT_EQ(report.at("operations"), 600) << workload;
    EXPECT_GT(report.at("cross_partition_rename_share"), 0.5) << workload;
  }
}

TEST(RenameOverTest, EveryRenameSucceedsThroughAKill) {
  const auto report = run_workload(
      TestCluster(), {"rename-over", "--in-flight=100", "--operations=300", "--seconds=60"}, 1);

  EXPECT_EQ(report.at("operations"), 300);
  EXPECT_EQ(report.at("cross_partition_rename_share"), 1);
}

TEST(RecallTest, NoClientSeesAReplacedModeThroughAKill) {
  const auto report = run_workload(TestCluster(), {"recall", "--rate=200", "--seconds=4"}, 1);

  EXPECT_GE(report.at("changes"), 1);
}

TEST(LockHandoffTest, LockStaysExclusiveThroughAKill) {
  const auto report = run_workload(
      TestCluster(), {"lock-handoff", "--in-flight=20", "--operations=200", "--seconds=60"}, 1);

  EXPECT_EQ(report.at("operations"), 200);
}

TEST(OverloadWorkloadTest, EveryCallSucceedsOrTimesOutThroughAKill) {
  const auto report = run_workload(TestCluster(), {"overload", "--seconds=2"}, 1);

  EXPECT_GT(report.at("operations"), 0);
}

TEST(HotDirectoryTest, IsCorrectThroughAKill) {
  const auto report =
      run_workload(TestCluster(), {"hot-directory", "--operations=3000", "--seconds=60"}, 2);

  EXPECT_GT(report.at("entries"), 1000);
  EXPECT_GT(report.at("operations_by_name").at("readdir"), 0);
}

}  // namespace
}  // namespace tetherfs::cluster_test
