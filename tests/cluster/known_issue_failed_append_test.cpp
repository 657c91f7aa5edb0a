// Expected failures of the truncation that the kernel sends after a failed AIO append.
#include <linux/aio_abi.h>
#include <sys/xattr.h>

#include <atomic>
#include <future>

#include "cluster/known_issue.h"
#include "cluster/mount_data_calls.h"
#include "cluster/proxied_mount_fixture.h"
#include "cluster/shared_mapping.h"

namespace tetherfs::cluster_test {
namespace {

std::int64_t write_unreadable_buffer(const FileDescriptor& file) {
  const SharedMapping unreadable(FileDescriptor(memfd_create("empty", 0)), 1);
  return run_async_io(IOCB_CMD_PWRITE, file, unreadable.get_bytes()).at(0);
}

class KnownIssueFailedAppendTest : public ProxiedMountTest {
 protected:
  KnownIssueFailedAppendTest() { pid_namespace = PidNamespace::kOwn; }

  std::atomic<bool> has_blocked_truncation = false;
};

TEST_F(KnownIssueFailedAppendTest, FailureAfterAChownErasesARemoteAppend) {
  write_text_file(a / "f", "a");
  const FileDescriptor file = open_file(b / "f", O_WRONLY | O_APPEND);
  // The size cannot be refreshed until the inode's lock is known to be free after this SETATTR.
  ASSERT_EQ(get_errno(fchmod(file.get(), 0600)), 0);
  ASSERT_EQ(try_write(open_file(a / "f", O_WRONLY | O_APPEND), "b"), 0);
  ASSERT_EQ(get_errno(fchown(file.get(), geteuid(), getegid())), 0);
  ASSERT_EQ(write_unreadable_buffer(file), -EFAULT);
  // A size poll may precede the write.
  expect_known_race(read_content(a / "f") == "a", "a synced append is erased");
}

TEST_F(KnownIssueFailedAppendTest, FailureErasesAConcurrentAppendToAnEmptyFile) {
  const FileDescriptor file = open_file(b / "f", O_WRONLY | O_CREAT | O_APPEND);
  ASSERT_EQ(get_errno(fchown(file.get(), geteuid(), getegid())), 0);
  proxy->discard_frames([this](const ClusterProxy::Frame& frame) {
    if (!frame.envelope.request().mutation().has_set_attributes()) return false;
    has_blocked_truncation = true;
    return true;
  });
  auto result = std::async(std::launch::async, [&] { return write_unreadable_buffer(file); });
  while (!has_blocked_truncation &&
         result.wait_for(std::chrono::milliseconds(10)) != std::future_status::ready) {
  }
  EXPECT_EQ(try_write(open_file(a / "f", O_WRONLY | O_APPEND), "a"), 0);
  proxy->heal();
  ASSERT_EQ(result.get(), -EFAULT);
  expect_known_issue(read_content(a / "f").empty(), "a synced append is erased");
}

}  // namespace
}  // namespace tetherfs::cluster_test
