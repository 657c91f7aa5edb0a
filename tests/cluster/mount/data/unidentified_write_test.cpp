// Appends and truncations of callers whose system calls the daemon cannot identify.
#include <linux/aio_abi.h>
#include <sys/ioctl.h>
#include <sys/uio.h>
#include <sys/xattr.h>

#include <atomic>
#include <future>

#include "cluster/known_issues/known_issue.h"
#include "cluster/mount/support/mount_data_calls.h"
#include "cluster/mount/support/proxied_mount_fixture.h"
#include "cluster/mount/support/shared_mapping.h"
#include "cluster/server/membership_fixture.h"

namespace tetherfs::cluster_test {
namespace {

std::int64_t write_unreadable_buffer(const FileDescriptor& file) {
  const SharedMapping unreadable(FileDescriptor(memfd_create("empty", 0)), 1);
  return run_async_io(IOCB_CMD_PWRITE, file, unreadable.get_bytes()).at(0);
}

int append_with_flag(const FileDescriptor& file, std::string data) {
  const iovec part{data.data(), data.size()};
  return get_errno(pwritev2(file.get(), &part, 1, 0, RWF_APPEND));
}

class MountUnidentifiedWriteTest : public ProxiedMountTest {
 protected:
  MountUnidentifiedWriteTest() { pid_namespace = PidNamespace::kOwn; }

  std::atomic<bool> has_blocked_truncation = false;
};

TEST_F(MountUnidentifiedWriteTest, FailedAppendAfterAChownKeepsARemoteAppend) {
  write_text_file(a / "f", "a");
  const FileDescriptor file = open_file(b / "f", O_WRONLY | O_APPEND);
  // The size cannot be refreshed until the inode's lock is known to be free after this SETATTR.
  ASSERT_EQ(get_errno(fchmod(file.get(), 0600)), 0);
  ASSERT_EQ(try_write(open_file(a / "f", O_WRONLY | O_APPEND), "b"), 0);
  ASSERT_EQ(get_errno(fchown(file.get(), geteuid(), getegid())), 0);
  ASSERT_EQ(write_unreadable_buffer(file), -EFAULT);
  EXPECT_EQ(read_content(a / "f"), "ab");
}

TEST_F(MountUnidentifiedWriteTest, FailedAppendKeepsAConcurrentAppendToAnEmptyFile) {
  const FileDescriptor file = open_file(b / "f", O_WRONLY | O_CREAT | O_APPEND);
  // An ftruncate(2) begins with the same upcall.
  ASSERT_EQ(get_errno(fgetxattr(file.get(), "security.capability", nullptr, 0)), EOPNOTSUPP);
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
  EXPECT_EQ(read_content(a / "f"), "a");
}

TEST_F(MountUnidentifiedWriteTest, AppendFlagFollowsARemoteAppend) {
  write_text_file(a / "f", "a");
  const FileDescriptor file = open_file(b / "f", O_WRONLY);
  ASSERT_EQ(try_write(open_file(a / "f", O_WRONLY | O_APPEND), "b"), 0);
  EXPECT_EQ(append_with_flag(file, "c"), 0);
  EXPECT_EQ(get_errno(fsync(file.get())), 0);
  EXPECT_EQ(read_content(a / "f"), "abc");
}

TEST_F(MountUnidentifiedWriteTest, AppendFlagPrecedesALaterRemoteAppend) {
  const FileDescriptor appender = open_file(a / "f", O_CREAT | O_WRONLY | O_APPEND);
  const FileDescriptor file = open_file(b / "f", O_WRONLY);
  ASSERT_EQ(append_with_flag(file, "b"), 0);
  ASSERT_EQ(try_write(appender, "a"), 0);
  EXPECT_EQ(get_errno(fsync(file.get())), 0);
  EXPECT_EQ(read_content(a / "f"), "ba");
}

TEST_F(MountUnidentifiedWriteTest, LaterRemoteOverwriteKeepsTheRestOfAWrite) {
  const FileDescriptor other_file = open_file(a / "f", O_CREAT | O_WRONLY | O_DSYNC);
  const FileDescriptor file = open_file(b / "f", O_WRONLY);
  ASSERT_EQ(try_write(file, "bbb"), 0);
  ASSERT_EQ(pwrite(other_file.get(), "a", 1, 1), 1);
  EXPECT_EQ(get_errno(fsync(file.get())), 0);
  EXPECT_EQ(read_content(a / "f"), "bab");
}

TEST_F(MountUnidentifiedWriteTest, WriteAtTheOldEndOverwritesAnEarlierRemoteWrite) {
  const FileDescriptor file = open_file(b / "f", O_CREAT | O_WRONLY);
  ASSERT_EQ(try_write(open_file(a / "f", O_WRONLY), "aaa"), 0);
  EXPECT_EQ(try_write(file, "b"), 0);
  EXPECT_EQ(get_errno(fsync(file.get())), 0);
  EXPECT_EQ(read_content(a / "f"), "baa");
}

TEST_F(MountUnidentifiedWriteTest, AppendFlagFindsTheEndAfterARemoteResize) {
  for (const std::size_t size : {1, 5}) {
    write_text_file(a / "f", "aaa");
    const FileDescriptor file = open_file(b / "f", O_WRONLY);
    std::filesystem::resize_file(a / "f", size);
    ASSERT_EQ(append_with_flag(file, "b"), 0);
    ASSERT_EQ(get_errno(fsync(file.get())), 0);
    EXPECT_EQ(read_content(a / "f"), std::string("aaa\0\0", size) + "b");
  }
}

TEST_F(MountUnidentifiedWriteTest, WritersOfDisjointRangesSucceed) {
  const FileDescriptor second_half = open_file(a / "f", O_CREAT | O_WRONLY);
  const FileDescriptor first_half = open_file(b / "f", O_WRONLY);
  ASSERT_EQ(try_write(first_half, "a"), 0);
  ASSERT_EQ(pwrite(second_half.get(), "cd", 2, 2), 2);
  ASSERT_EQ(get_errno(fsync(second_half.get())), 0);
  ASSERT_EQ(try_write(first_half, "b"), 0);
  ASSERT_EQ(get_errno(fsync(first_half.get())), 0);
  EXPECT_EQ(read_content(a / "f"), "abcd");
}

TEST_F(MountUnidentifiedWriteTest, ConcurrentWritersOfDisjointRangesSucceed) {
  for (int round = 0; round < 30; ++round) {
    const std::string name = std::to_string(round);
    const std::array files{open_file(a / name, O_CREAT | O_WRONLY | O_DSYNC),
                           open_file(b / name, O_WRONLY | O_DSYNC)};
    run_concurrently(2, [&](int index) {
      for (off_t offset = index; offset < 8; offset += 2)
        EXPECT_EQ(get_errno(pwrite(files.at(index).get(), index == 0 ? "a" : "b", 1, offset)), 0);
    });
    ASSERT_EQ(read_content(a / name), "abababab");
  }
}

TEST_F(MountUnidentifiedWriteTest, AppendFlagAvoidsTheHoleOfAnExtensionThatTheMountHasMissed) {
  mount_b.reset();
  b = mount_b
          .emplace(*cluster, "host", Arguments{"--config", proxy->add_client_host()}, pid_namespace)
          .get_path();
  write_text_file(a / "f", "a");
  const FileDescriptor file = open_file(b / "f", O_WRONLY);
  proxy->discard_frames([](const ClusterProxy::Frame& frame) {
    const proto::Request& request = frame.envelope.request();
    return frame.host_index && (request.has_watch_sizes() || request.query().has_get_attributes());
  });
  std::filesystem::resize_file(a / "f", 3);
  proxy->heal();
  int error = append_with_flag(file, "b");
  if (error == EAGAIN) error = append_with_flag(file, "b");
  ASSERT_EQ(error, 0);
  EXPECT_EQ(read_content(a / "f"), std::string("a\0\0b", 4));
}

TEST_F(MountUnidentifiedWriteTest, TruncationToTheKnownSizeRemovesABufferedRemoteWrite) {
  if (!has_direct_mmap()) GTEST_SKIP() << "before Linux 6.6 such a truncation runs no barrier";
  for (const off_t size : {0, 3}) {
    write_text_file(a / "f", std::string(size, 'a'));
    const FileDescriptor writer = open_file(a / "f", O_WRONLY);
    const FileDescriptor file = open_file(b / "f", O_WRONLY);
    ASSERT_EQ(pwrite(writer.get(), "b", 1, size + 1), 1);
    ASSERT_EQ(get_errno(ftruncate(file.get(), size)), 0);
    ASSERT_EQ(get_errno(fsync(writer.get())), 0);
    EXPECT_EQ(read_content(a / "f"), std::string(size, 'a'));
  }
}

TEST_F(MountUnidentifiedWriteTest, OverwriteAtAnEarlierSizeSucceedsAfterAStat) {
  const FileDescriptor appender = open_file(a / "f", O_CREAT | O_WRONLY | O_APPEND);
  const FileDescriptor file = open_file(b / "f", O_WRONLY);
  ASSERT_EQ(try_write(appender, "ab"), 0);
  ASSERT_EQ(lseek(file.get(), 0, SEEK_END), 2);
  ASSERT_EQ(try_write(appender, "cd"), 0);
  ASSERT_EQ(std::filesystem::file_size(b / "f"), 4);
  ASSERT_EQ(pwrite(file.get(), "x", 1, 2), 1);
  ASSERT_EQ(get_errno(fsync(file.get())), 0);
  EXPECT_EQ(read_content(a / "f"), "abxd");
}

using KnownIssueUnidentifiedWriteTest = MountUnidentifiedWriteTest;

TEST_F(KnownIssueUnidentifiedWriteTest, OneOfTwoConcurrentWritesAtTheEndFails) {
  expect_known_issue_in_any_round(
      "a blocking write(2) at the end gives EAGAIN", [&](const std::string& name) {
        const std::array files{open_file(a / name, O_CREAT | O_WRONLY),
                               open_file(b / name, O_WRONLY)};
        // Each caller has read the size before either write is stored.
        proxy->delay_frames([](const ClusterProxy::Frame& frame) {
          return std::chrono::milliseconds(frame.envelope.request().has_mutation() ? 300 : 0);
        });
        std::array<int, 2> errors{};
        run_concurrently(2, [&](int index) { errors.at(index) = try_write(files.at(index), "x"); });
        proxy->heal();
        return std::ranges::count(errors, EAGAIN) == 1;
      });
}

TEST_F(KnownIssueUnidentifiedWriteTest, OtherNameKeepsItsSizeWhileQueriesAreUnanswered) {
  // With a grant, the client would answer the query itself.
  ASSERT_EQ(run_admin_command(*cluster, {"configure", "--leases", "off"}).exit_status, 0);
  remount_b();
  expect_known_issue_in_any_round(
      "FIONREAD misses a write through another name on its mount", [&](const std::string& name) {
        const std::string link = name + "-link";
        write_text_file(a / name, "a");
        std::filesystem::create_hard_link(a / name, a / link);
        const FileDescriptor reader = open_file(b / name, O_RDONLY);
        const FileDescriptor writer = open_file(b / link, O_WRONLY | O_DSYNC);
        proxy->discard_frames([](const ClusterProxy::Frame& frame) {
          return frame.envelope.request().query().has_get_attributes();
        });
        auto result =
            std::async(std::launch::async, [&] { return pwrite(writer.get(), "b", 1, 2); });
        const bool has_returned =
            result.wait_for(std::chrono::seconds(5)) == std::future_status::ready;
        int byte_count = 0;
        EXPECT_EQ(get_errno(ioctl(reader.get(), FIONREAD, &byte_count)), 0);
        proxy->heal();
        EXPECT_EQ(result.get(), 1);
        return has_returned && byte_count == 1;
      });
}

}  // namespace
}  // namespace tetherfs::cluster_test
