#include <unistd.h>

#include <algorithm>

#include <gtest/gtest.h>

#include "cluster/server/linearizability_load.h"
#include "cluster/support/fault_fixture.h"
#include "verify/history_checker.h"
#include "verify/operation_traits.h"

namespace tetherfs::cluster_test {
namespace {

TEST_P(FaultTest, ConflictingOperationsAreLinearizable) {
  const TestCluster& cluster =
      start_cluster({"--object-number-bits", "12", "--orphan-grace-seconds", "1"});
  RecordedLoad recorded_load(cluster, {.name_count = 4,
                                       .max_directory_count = 8,
                                       .max_entry_count = 24,
                                       .unprivileged_probability = 0.1,
                                       .short_timeout_probability = 0.02,
                                       .large_content_probability = 0.02});
  ConcurrentLoad load(cluster);
  recorded_load.add_workers(load);
  inject_faults(load);

  const verify::History history = recorded_load.get_history();
  const verify::CheckResult result = verify::check_history(
      history,
      {.root_uid = geteuid(),
       .root_gid = getegid(),
       .allow_no_space = true,
       .get_elapsed_time = std::bind_front(&RecordedLoad::get_elapsed_time, &recorded_load)});
  EXPECT_EQ(result.verdict, verify::Verdict::kLinearizable) << result.explanation;
  EXPECT_GT(std::ranges::count_if(history, verify::reports_change), 100);

  const CommandResult fsck = run_tetherfs({"fsck", "--config", cluster.get_admin_config()});
  EXPECT_EQ(fsck.exit_status, 0) << fsck;
}

}  // namespace
}  // namespace tetherfs::cluster_test
