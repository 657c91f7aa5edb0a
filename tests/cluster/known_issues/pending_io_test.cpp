// Expected failures of reads and writes that overlap a kill, an expiry or a change of the file.
#include <linux/aio_abi.h>
#include <sys/file.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <thread>

#include <absl/cleanup/cleanup.h>

#include "base/content_limits.h"
#include "cluster/known_issues/known_issue.h"
#include "cluster/mount/support/mount_data_calls.h"
#include "cluster/mount/support/proxied_mount_fixture.h"
#include "cluster/mount/support/shared_mapping.h"

namespace tetherfs::cluster_test {
namespace {

constexpr std::size_t kChunkBytes = kMaxInlineWriteBytes + kMaxInlineBytes;

// Reads the first kChunkBytes of `file` into each half of `mapping`, with one io_submit(2).
void read_twice_in_one_batch(const FileDescriptor& file, const SharedMapping& mapping,
                             std::int64_t expected_result = kChunkBytes) {
  aio_context_t context = 0;
  ASSERT_EQ(get_errno(syscall(SYS_io_setup, 2, &context)), 0);
  const absl::Cleanup destroy_context = [&] { syscall(SYS_io_destroy, context); };
  iocb first{};
  first.aio_lio_opcode = IOCB_CMD_PREAD;
  first.aio_fildes = file.get();
  first.aio_buf = reinterpret_cast<std::uintptr_t>(mapping.get_address());
  first.aio_nbytes = kChunkBytes;
  iocb second = first;
  second.aio_buf += kChunkBytes;
  const std::array requests{&first, &second};
  ASSERT_EQ(syscall(SYS_io_submit, context, requests.size(), requests.data()), 2);
  std::array<io_event, 2> events{};
  ASSERT_EQ(
      syscall(SYS_io_getevents, context, events.size(), events.size(), events.data(), nullptr), 2);
  ASSERT_EQ(events[0].res, expected_result);
  ASSERT_EQ(events[1].res, expected_result);
}

using MountDuplicateReadTest = MountTest;

TEST_F(MountDuplicateReadTest, AioReadsOfTheSameBytesIntoAMappingFail) {
  if (geteuid() != 0 || !has_direct_mmap()) GTEST_SKIP() << "requires root and Linux 6.6";
  write_text_file(a / "input", std::string(kChunkBytes, 'x'));
  write_text_file(a / "output", std::string(2 * kChunkBytes, '.'));
  const SharedMapping mapping(open_file(a / "output", O_RDWR), 2 * kChunkBytes);
  read_twice_in_one_batch(open_file(a / "input", O_RDONLY | O_DIRECT), mapping, -EIO);
}

class KnownIssuePendingIoTest : public ProxiedMountTest {
 protected:
  KnownIssuePendingIoTest() : ProxiedMountTest({"--lock-lease-seconds", "3"}) {}

  void block_requests(bool (*predicate)(const proto::Request&)) {
    proxy->discard_frames([this, predicate](const ClusterProxy::Frame& frame) {
      if (!predicate(frame.envelope.request())) return false;
      has_blocked_request_ = true;
      return true;
    });
  }

  void unblock_requests() { proxy->heal(); }

  [[nodiscard]] bool wait_for_blocked_request() const {
    return wait_until([this] { return has_blocked_request_.load(); });
  }

 private:
  std::atomic<bool> has_blocked_request_ = false;
};

TEST_F(KnownIssuePendingIoTest, EarlierOfTwoAioReadsIntoAMappingOfAnotherMountIsLost) {
  if (geteuid() != 0 || !has_direct_mmap()) GTEST_SKIP() << "requires root and Linux 6.6";
  const std::string old_bytes(kChunkBytes, '.');
  const std::string new_bytes(kChunkBytes, 'x');
  write_text_file(b / "input", new_bytes);
  write_text_file(a / "output", old_bytes + old_bytes);
  const FileDescriptor output = open_file(b / "output", O_RDWR);
  const SharedMapping mapping(output, 2 * kChunkBytes);
  ASSERT_TRUE(mapping.get_bytes() == old_bytes + old_bytes);
  block_requests([](const proto::Request& request) { return request.has_read_chunk(); });
  {
    // The first read has pinned its pages when the second mmap evicts them.
    const std::jthread mapper([&] {
      EXPECT_TRUE(wait_for_blocked_request());
      const SharedMapping other_mapping(output, 1);
      unblock_requests();
    });
    ASSERT_NO_FATAL_FAILURE(
        read_twice_in_one_batch(open_file(a / "input", O_RDONLY | O_DIRECT), mapping));
  }
  ASSERT_EQ(mapping.sync(), 0);
  expect_known_issue(read_content(a / "output") == old_bytes + new_bytes,
                     "only the second read is stored");
}

using MountPendingIoTest = KnownIssuePendingIoTest;

TEST_F(MountPendingIoTest, UploadThatOutlastsTheUnlockOfAnExpiredLockIsFenced) {
  const std::string stale_bytes(kChunkBytes, 'x');
  const FileDescriptor data = open_file(a / "data", O_WRONLY | O_CREAT);
  const FileDescriptor lock = open_file(a / "lock", O_RDONLY | O_CREAT);
  const FileDescriptor next_lock = open_file(b / "lock", O_RDONLY);
  ASSERT_EQ(get_errno(flock(lock.get(), LOCK_EX)), 0);
  block_requests([](const proto::Request& request) { return request.has_write_chunk(); });
  EXPECT_EQ(try_write(data, stale_bytes), 0);
  EXPECT_TRUE(wait_for_blocked_request());

  kill(mount_a->get_pid(), SIGSTOP);
  EXPECT_EQ(get_errno(flock(next_lock.get(), LOCK_EX)), 0);
  write_text_file(b / "data", "successor");
  kill(mount_a->get_pid(), SIGCONT);
  EXPECT_EQ(try_rename(a / "lock", a / "renamed"), EIO);
  EXPECT_EQ(get_errno(flock(lock.get(), LOCK_UN)), 0);
  unblock_requests();
  EXPECT_EQ(get_errno(fsync(data.get())), EIO);
  EXPECT_EQ(read_content(b / "data"), "successor");
}

}  // namespace
}  // namespace tetherfs::cluster_test
