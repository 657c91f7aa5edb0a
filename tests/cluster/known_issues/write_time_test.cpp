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
  expect_known_issue_in_any_round(
      "a buffered write gets the time of its commit", [&](const std::string& name) {
        write_text_file(a / "input", "old");
        const FileDescriptor output = open_file(a / name, O_WRONLY | O_CREAT);
        EXPECT_EQ(try_write(output, read_content(a / "input")), 0);
        write_text_file(a / "input", "new");
        return last_write_time(a / name) > last_write_time(a / "input");
      });
}

TEST_F(MountTest, BufferedInputIsNewerThanAnOutputOfItsOldContent) {
  FileDescriptor input;
  // The round is repeated if the commit timer has stored the input before the output.
  ASSERT_TRUE(wait_until([&] {
    input = {};
    write_text_file(a / "input", "old");
    // A later open would wait for the buffered write.
    const FileDescriptor reader = open_file(b / "input", O_RDONLY);
    input = open_file(a / "input", O_WRONLY);
    EXPECT_EQ(try_write(input, "new"), 0);
    write_text_file(b / "output", read_content(reader));
    return read_content(reader) == "old";
  }));
  EXPECT_GT(last_write_time(a / "input"), last_write_time(a / "output"));
}

}  // namespace
}  // namespace tetherfs::cluster_test
