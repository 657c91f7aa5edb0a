// Each workload must detect a defect that is planted in real servers.

#include <cstdlib>
#include <string>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "cluster/bench/bench_process.h"
#include "cluster/support/test_cluster.h"

namespace tetherfs::cluster_test {
namespace {

using testing::HasSubstr;

const Arguments kNarrowNumberSpace = {"--object-number-bits=6", "--orphan-grace-seconds=1"};

// Requires a run with violations, and returns their descriptions.
std::string run_with_bug(const char* bug, Arguments arguments,
                         const Arguments& cluster_options = {}) {
  setenv("TETHERFS_PLANTED_BUG", bug, 1);
  const TestCluster cluster(3, cluster_options);
  arguments.emplace_back("--threads=2");
  const CommandResult result = run_bench(cluster, arguments, [] {});
  EXPECT_EQ(result.exit_status, 1) << result;
  return result.error_output;
}

TEST(BenchDetectionTest, RenameRaceDetectsACycle) {
  EXPECT_THAT(run_with_bug("no-ancestor-validation",
                           {"rename-race", "--in-flight=16", "--operations=300", "--seconds=60"}),
              HasSubstr("succeeded, but formed a cycle"));
}

TEST(BenchDetectionTest, HandleStormDetectsAWrongObject) {
  EXPECT_THAT(
      run_with_bug("no-generation-check", {"handle-storm", "--operations=1"}, kNarrowNumberSpace),
      HasSubstr("expected a stale error, got id"));
}

TEST(BenchDetectionTest, HandleStormDetectsAFalseStaleError) {
  EXPECT_THAT(run_with_bug("open-report-ignored", {"handle-storm", "--seconds=4", "--rate=100"},
                           kNarrowNumberSpace),
              HasSubstr("expected the open file, got \"stale handle\""));
}

TEST(BenchDetectionTest, IdentityReuseDetectsAMatchOfAStaleHandle) {
  EXPECT_THAT(
      run_with_bug("no-generation-check", {"identity-reuse", "--seconds=4"}, kNarrowNumberSpace),
      HasSubstr("expected a stale error from server"));
}

// The old name remains or the new one is absent. Either can fill the ten printed violations.
TEST(BenchDetectionTest, HotDirectoryDetectsAnInvisibleRename) {
  EXPECT_THAT(
      run_with_bug("read-ignores-intent", {"hot-directory", "--operations=3000", "--seconds=60"}),
      testing::AnyOf(HasSubstr("expected success, got \"no such"),
                     HasSubstr("/staged: expected ENOENT, got id")));
}

}  // namespace
}  // namespace tetherfs::cluster_test
