// A buffered write has one modification time, that of its commit. An input needs that time, and an
// output needs the time of its write(2).
#include "cluster/known_issues/known_issue.h"
#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/mount_fixture.h"

namespace tetherfs::cluster_test {
namespace {

using std::filesystem::last_write_time;
using KnownIssueWriteTimeTest = MountTest;

TEST_F(KnownIssueWriteTimeTest, OpenOutputIsNewerThanAnInputThatIsWrittenAfterIt) {
  write_text_file(a / "input", "old");
  const FileDescriptor output = open_file(a / "output", O_WRONLY | O_CREAT);
  ASSERT_EQ(try_write(output, read_content(a / "input")), 0);
  write_text_file(a / "input", "new");
  expect_known_race(last_write_time(a / "output") > last_write_time(a / "input"),
                    "the modification time of a buffered write is that of its commit");
}

TEST_F(MountTest, BufferedInputIsNewerThanAnOutputOfItsOldContent) {
  write_text_file(a / "input", "old");
  const FileDescriptor input = open_file(a / "input", O_WRONLY);
  ASSERT_EQ(try_write(input, "new"), 0);
  write_text_file(b / "output", read_content(b / "input"));
  if (read_content(b / "input") != "old") GTEST_SKIP() << "the input was committed too early";
  EXPECT_GT(last_write_time(a / "input"), last_write_time(a / "output"));
}

}  // namespace
}  // namespace tetherfs::cluster_test
