// A job whose mount stops answering while its output is open, and the rerun of that job.
#include <unistd.h>

#include <atomic>
#include <future>

#include <gmock/gmock.h>

#include "cluster/mount/support/daemon_pause.h"
#include "cluster/mount/support/mount_data_calls.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/mount/support/proxied_mount_fixture.h"

namespace tetherfs::cluster_test {
namespace {

using MountWriterFenceTest = MountTest;

TEST_F(MountWriterFenceTest, SuccessorKeepsAnIdleJobFromChangingOrPublishingItsRerun) {
  write_text_file(b / "out.tmp", "first");
  const FileDescriptor file = open_file(a / "out.tmp", O_WRONLY);
  pause_daemon(mount_a->get_pid()).Cancel();  // Stays stopped until it is killed.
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

class MountDatabaseQueryTest : public ProxiedMountTest {
 protected:
  std::atomic<bool> has_header_query = false;
};

// While the start of an O_RDWR file is unwritten, each write asks whether it has a SQLite header.
TEST_F(MountDatabaseQueryTest, WriteThatWaitsForTheHeaderDoesNotChangeItsRerun) {
  const FileDescriptor file = open_file(a / "out.tmp", O_RDWR | O_CREAT);
  // The cache knows the start of an empty file without a query.
  ASSERT_EQ(get_errno(ftruncate(file.get(), 1 << 20)), 0);
  proxy->discard_frames([this](const ClusterProxy::Frame& frame) {
    const bool is_read = frame.envelope.request().query().has_read();
    if (is_read) has_header_query = true;
    return is_read;
  });
  auto write = std::async(std::launch::async,
                          [&] { return get_errno(pwrite(file.get(), "old", 3, /*offset=*/80)); });
  EXPECT_TRUE(wait_until([&] { return has_header_query.load(); }));
  write_text_file(b / "out.tmp", "rerun");
  proxy->heal();
  EXPECT_EQ(write.get(), 0);
  EXPECT_EQ(get_errno(fsync(file.get())), 0);
  EXPECT_EQ(read_content(b / "out.tmp"), "rerun");
}

}  // namespace
}  // namespace tetherfs::cluster_test
