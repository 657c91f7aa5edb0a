// The black-box test against a cluster that it did not start.
#include <ctime>
#include <filesystem>
#include <string>

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "cluster/support/build_paths.h"
#include "cluster/support/test_cluster.h"

namespace tetherfs::cluster_test {
namespace {

using testing::ContainsRegex;
using testing::HasSubstr;

class BlackBoxCommandTest : public testing::Test {
 protected:
  // The test's own output directory is created below the scratch directory.
  [[nodiscard]] CommandResult run_with_faults(const std::string& fault_lines) const {
    const std::filesystem::path directory = cluster_.get_scratch_directory();
    write_text_file(directory / "faults", fault_lines);
    return run_command(
        {"env", "TMPDIR=" + directory.string(),
         std::filesystem::path(kTetherfsBinary).replace_filename("tetherfs_black_box"), "--config",
         cluster_.get_client_config(), "--admin-config", cluster_.get_admin_config(),
         "--fault-file", directory / "faults", "--duration-seconds=3", "--workload=library",
         "--promises=minority-refusal"});
  }

  const TestCluster cluster_;
};

TEST_F(BlackBoxCommandTest, CountsOnlyTheFaultsThatHaveBegun) {
  const std::time_t now = std::time(nullptr);
  const CommandResult result = run_with_faults(
      fmt::format("{} {} partition 1\n{} inf partition 2\n", now - 20, now - 10, now + 10'000));
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_THAT(result.output, ContainsRegex("faults.partition +1\n"));
}

TEST_F(BlackBoxCommandTest, FailsIfAServerAnswersWhileItIsListedAsIsolated) {
  const CommandResult result = run_with_faults("0 inf partition 1 2 3\n");
  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_THAT(result.output, HasSubstr("Violation of minority-refusal"));
}

TEST_F(BlackBoxCommandTest, NamesAMalformedLineOfTheFaultFile) {
  const CommandResult result = run_with_faults("1 2 kill\n4 3 kill\n");
  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_THAT(result.output, HasSubstr("faults:2: expected START END KIND"));
}

}  // namespace
}  // namespace tetherfs::cluster_test
