#include <string>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/limits.h"
#include "cluster/build_paths.h"
#include "cluster/test_cluster.h"

namespace tetherfs::cluster_test {
namespace {

using testing::HasSubstr;

class FsCommandTest : public testing::Test {
 protected:
  [[nodiscard]] CommandResult run_fs(Arguments arguments, std::string_view input = "") const {
    const std::string input_path = cluster.get_scratch_directory() / "input";
    write_text_file(input_path, input);
    arguments.insert(arguments.begin(),
                     {"sh", "-c", R"(exec "$@" <"$0")", input_path, kTetherfsBinary, "fs"});
    arguments.insert(arguments.end(), {"--config", cluster.get_client_config()});
    return run_command(arguments);
  }

  TestCluster cluster;
};

TEST_F(FsCommandTest, PublishesListsAndRemovesFiles) {
  const std::string content("a\0b\xff\n", 5);
  ASSERT_EQ(run_fs({"mkdir", "/run/"}).exit_status, 0);
  ASSERT_EQ(run_fs({"put", "out.tmp"}, content).exit_status, 0);
  ASSERT_EQ(run_fs({"mv", "/out.tmp", "/run/line\nbreak"}).exit_status, 0);

  EXPECT_EQ(run_fs({"cat", "/run/line\nbreak"}).output, content);
  EXPECT_EQ(run_fs({"ls", "/"}).output, "run/\n");
  EXPECT_EQ(run_fs({"ls", "/run"}).output, "line\\x0abreak\n");

  EXPECT_THAT(run_fs({"rm", "/run"}).error_output, HasSubstr("/run: directory not empty"));
  EXPECT_EQ(run_fs({"rm", "/run/line\nbreak"}).exit_status, 0);
  EXPECT_EQ(run_fs({"rm", "/run"}).exit_status, 0);
  EXPECT_EQ(run_fs({"ls", "/"}).output, "");
}

TEST_F(FsCommandTest, RefusesAnOversizedFileInsteadOfTruncatingIt) {
  const CommandResult result = run_fs({"put", "/big"}, std::string(2 * kMaxInlineBytes, 'x'));

  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.error_output, HasSubstr("/big: file too large"));
  EXPECT_THAT(run_fs({"cat", "/big"}).error_output, HasSubstr("/big: no such file"));
}

}  // namespace
}  // namespace tetherfs::cluster_test
