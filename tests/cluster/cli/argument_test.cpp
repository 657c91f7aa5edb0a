// Arguments that the parser of the command line would misread.
#include <filesystem>

#include <gmock/gmock.h>

#include "cluster/support/command_matchers.h"
#include "cluster/support/test_cluster.h"

namespace tetherfs::cluster_test {
namespace {

class ArgumentTest : public testing::Test {
 protected:
  [[nodiscard]] CommandResult run_as_admin(Arguments arguments) const {
    arguments.insert(arguments.end(), {"--config", cluster.get_admin_config()});
    return run_tetherfs(arguments);
  }

  const TestCluster cluster{1, {"--cores", "1", "--partitions", "1"}};
};

TEST_F(ArgumentTest, LeadingZeroIsDecimal) {
  EXPECT_THAT(run_as_admin({"configure", "--trash-purge-percent", "070"}).output,
              testing::HasSubstr("70%"));
  EXPECT_THAT(run_as_admin({"remove-server", "010"}).error_output, testing::HasSubstr("server 10"));
}

TEST_F(ArgumentTest, EmptyNumberOrPathIsRefused) {
  for (const Arguments& command : {Arguments{"configure", "--lost-server-seconds", ""},
                                   Arguments{"project", "create", "", "lab"}}) {
    EXPECT_THAT(run_as_admin(command), has_failure(2, "empty argument"));
  }
}

TEST_F(ArgumentTest, DiskPathMustBeUtf8) {
  const std::filesystem::path directory = cluster.get_scratch_directory() / "latin\xe9";
  const std::filesystem::path config = cluster.get_server_directory(1) / "server.toml";
  std::filesystem::create_directory(directory);
  const std::string previous_text = read_text_file(config);
  EXPECT_THAT(run_tetherfs({"disk", "add", "--config", config, directory}),
              has_failure(1, "expected a path of printable UTF-8"));
  EXPECT_EQ(read_text_file(config), previous_text);
}

CommandResult list_root_with_groups(const TestCluster& cluster, int group_count) {
  std::string groups = "3000";
  for (int index = 1; index < group_count; ++index) groups += "," + std::to_string(3000 + index);
  Arguments command =
      make_tetherfs_command({"fs", "ls", "/", "--config", cluster.get_client_config()});
  command.insert(command.begin(), {"setpriv", "--groups", groups});
  return run_command(command);
}

TEST_F(ArgumentTest, CommandAcceptsAUserWithThousandsOfGroups) {
  if (geteuid() != 0) GTEST_SKIP() << "setting groups requires root";
  for (const int group_count : {1024, 1025, 20'000})
    EXPECT_THAT(list_root_with_groups(cluster, group_count), has_exit_status(0)) << group_count;
}

}  // namespace
}  // namespace tetherfs::cluster_test
