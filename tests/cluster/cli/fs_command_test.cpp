#include <string>

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

#include "base/content_limits.h"
#include "base/units.h"
#include "cluster/support/build_paths.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/command_matchers.h"
#include "cluster/support/random_bytes.h"
#include "cluster/support/test_cluster.h"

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

TEST_F(FsCommandTest, TrailingSlashRequiresADirectory) {
  for (const char* path : {"/a", "/b"}) ASSERT_EQ(run_fs({"put", path}, path).exit_status, 0);
  for (const Arguments& command : std::vector<Arguments>{{"mv", "/a", "/b/"},
                                                         {"mv", "/a/", "/c"},
                                                         {"rm", "/a/"},
                                                         {"cat", "/a/"},
                                                         {"put", "/c/"}}) {
    EXPECT_THAT(run_fs(command), has_failure(1, "/: not a directory"));
  }
  ASSERT_EQ(run_fs({"mkdir", "/d/"}).exit_status, 0);
  EXPECT_EQ(run_fs({"mv", "/d/", "/e/"}).exit_status, 0);
  EXPECT_EQ(run_fs({"ls", "/"}).output, "a\nb\ne/\n");
}

TEST_F(FsCommandTest, MeasuresSearchesAndRemovesATree) {
  for (const char* path : {"/a", "/a/b"}) ASSERT_EQ(run_fs({"mkdir", path}).exit_status, 0);
  for (const char* path : {"/a/b/x\ny", "/a/z"})
    ASSERT_EQ(run_fs({"put", path}, "12").exit_status, 0);
  EXPECT_EQ(nlohmann::json::parse(run_fs({"du", "/a/", "--depth=1", "--json"}).output),
            nlohmann::json::parse(R"([{"path": "/a", "bytes": 4, "entries": 3},
                                      {"path": "/a/b", "bytes": 2, "entries": 1}])"));
  EXPECT_EQ(run_fs({"find", "/a/b", "--print0"}).output, std::string("/a/b/x\ny") + '\0');
  EXPECT_EQ(run_fs({"find", "/a", "--older-than=1d", "--delete"}).output, "");
  EXPECT_EQ(run_fs({"find", "/a", "--type=d", "--newer-than=1d"}).output, "/a/b\n");
  EXPECT_EQ(run_fs({"find", "/a/b", "--newer-than=1d", "--delete"}).output, "/a/b/x\ny\n");
  EXPECT_THAT(run_fs({"find", "/a", "--older-than=30", "--delete"}), has_failure(2, "30m"));
  EXPECT_THAT(run_fs({"find", "/a", "--older-than", "", "--delete"}), has_exit_status(2));
  EXPECT_THAT(run_fs({"find", "/a", "--type", "", "--delete"}), has_exit_status(2));
  EXPECT_THAT(run_fs({"find", "", "--newer-than=1d", "--delete"}), has_exit_status(2));
  EXPECT_THAT(run_fs({"find", "/", "--delete"}), has_failure(1, "needs a condition"));
  EXPECT_THAT(run_fs({"rm", "--recursive", "//"}), has_failure(1, "the root cannot be removed"));
  EXPECT_THAT(run_fs({"rm", "--recursive", "/a/b/.."}), has_failure(1, "must not contain"));
  EXPECT_THAT(run_fs({"rm", "--recursive", "/absent"}), has_failure(1, "/absent: no such"));
  EXPECT_EQ(run_fs({"rm", "--recursive", "/a"}).exit_status, 0);
  EXPECT_EQ(run_fs({"ls", "/"}).output, "");
}

TEST_F(FsCommandTest, FailsIfAStandardStreamIsUnusable) {
  ASSERT_EQ(run_fs({"put", "/a"}, "content").exit_status, 0);
  for (const std::string command :
       {"ls / >/dev/full", "ls /absent 2>/dev/full", "cat /a <&- >&- 2>&-", "put /b <&-"}) {
    EXPECT_THAT(run_command({"sh", "-c", R"(exec "$0" fs )" + command + R"( --config "$1")",
                             kTetherfsBinary, cluster.get_client_config()}),
                has_exit_status(1))
        << command;
  }
}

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

TEST_F(FsCommandTest, CopiesFilesOfAnySize) {
  for (const std::size_t size : {std::size_t{0}, kMaxInlineBytes, kMaxInlineBytes + 1, kMebibyte,
                                 kMaxInlineBytes + kMebibyte, 2 * kMaxChunkBytes + 3}) {
    const std::string content = make_random_bytes(size, size);
    const std::string path = std::to_string(size);
    ASSERT_EQ(run_fs({"put", path}, content).exit_status, 0);
    EXPECT_TRUE(compare_bytes(run_fs({"cat", path}).output, content));
  }
}

TEST_F(FsCommandTest, PrintsOnlyRegularFiles) {
  ASSERT_EQ(run_fs({"mkdir", "/run"}).exit_status, 0);
  EXPECT_THAT(run_fs({"cat", "/run"}).error_output, HasSubstr("/run: not a regular file"));
}

TEST_F(FsCommandTest, PutAndMkdirApplyTheUmask) {
  ASSERT_THAT(
      run_command(
          {"sh", "-c",
           R"(umask 027 && "$0" fs put /f --config "$1" </dev/null && "$0" fs mkdir /d --config "$1")",
           kTetherfsBinary, cluster.get_client_config()}),
      has_exit_status(0));
  const auto client = create_client(cluster);
  EXPECT_EQ(get_value(client->lookup_path("/f")).mode, 0640);
  EXPECT_EQ(get_value(client->lookup_path("/d")).mode, 0750);
}

TEST_F(FsCommandTest, SealedTreeOptionRemovesNoUnsealedFile) {
  ASSERT_THAT(run_fs({"put", "/f"}, "content"), has_exit_status(0));
  EXPECT_THAT(run_fs({"rm", "--sealed-tree", "/f"}), has_failure(1, "/f: not sealed"));
  ASSERT_THAT(run_fs({"seal", "/f"}), has_exit_status(0));
  EXPECT_THAT(run_fs({"rm", "--sealed-tree", "/f"}), has_exit_status(0));
}

}  // namespace
}  // namespace tetherfs::cluster_test
