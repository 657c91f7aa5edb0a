// A job whose mount stops answering while its output is open, and the rerun of that job.
#include <unistd.h>

#include <csignal>

#include <gmock/gmock.h>

#include "cluster/mount/support/mount_data_calls.h"
#include "cluster/mount/support/mount_fixture.h"

namespace tetherfs::cluster_test {
namespace {

using MountWriterFenceTest = MountTest;

TEST_F(MountWriterFenceTest, SuccessorKeepsAnIdleJobFromChangingOrPublishingItsRerun) {
  write_text_file(b / "out.tmp", "first");
  const FileDescriptor file = open_file(a / "out.tmp", O_WRONLY);
  kill(mount_a->get_pid(), SIGSTOP);
  write_text_file(b / "out.tmp", "rerun");
  mount_a->restart_daemon();
  ASSERT_EQ(read_content(a / "out.tmp"), "rerun");
  EXPECT_EQ(try_rename(a / "out.tmp", a / "out"), EIO);
  EXPECT_EQ(get_errno(ftruncate(file.get(), 1)), EIO);
  EXPECT_EQ(try_write(file, "old"), EIO);
  EXPECT_EQ(try_rename(b / "out.tmp", b / "out"), 0);
  EXPECT_EQ(read_content(b / "out"), "rerun");
}

TEST_F(MountWriterFenceTest, AppenderContinuesAfterATruncationAndATakeover) {
  const FileDescriptor log = open_file(a / "log", O_WRONLY | O_CREAT | O_APPEND);
  ASSERT_EQ(try_write(log, "first"), 0);
  mount_a->restart_daemon();
  write_text_file(b / "log", "");
  EXPECT_EQ(try_write(log, "second"), 0);
  EXPECT_EQ(read_content(b / "log"), "second");
}

}  // namespace
}  // namespace tetherfs::cluster_test
