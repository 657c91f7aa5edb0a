// Mount a changes a file that mount b has open, and b then makes a call that stops at i_size.
#include <linux/aio_abi.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/random.h>
#include <sys/sendfile.h>
#include <unistd.h>

#include <array>

#include <gtest/gtest.h>

#include "cluster/mount/support/daemon_pause.h"
#include "cluster/mount/support/mount_data_calls.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/mount/support/shared_mapping.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;

// Sends no upcall. The position of `file` must be 0.
int get_kernel_size(const FileDescriptor& file) {
  int byte_count = 0;
  EXPECT_EQ(get_errno(ioctl(file.get(), FIONREAD, &byte_count)), 0);
  return byte_count;
}

// Each gets a descriptor and an offset, and returns the byte count of a read of one byte there.
using ReadFunction = std::function<long(const FileDescriptor&, off_t)>;

// With one server, no election ends a watch.
class MountReaderWatchTest : public MountTest {
 protected:
  MountReaderWatchTest() { server_count = 1; }

  // Each open waits for a poll of the root's partition. The first can reveal a new epoch, after
  // which the second has all watches.
  void wait_for_watches() const {
    for (const char* name : {"first", "second"}) ASSERT_EQ(try_open(b / name, O_CREAT | O_RDWR), 0);
  }

  void expect_reads_of_appends(const ReadFunction& read_byte) const {
    for (const int flags : {O_RDONLY, O_RDWR, O_RDONLY | O_DIRECT}) {
      const std::string name = std::to_string(flags);
      const FileDescriptor appender = open_file(a / name, O_CREAT | O_WRONLY | O_APPEND);
      const FileDescriptor file = open_file(b / name, flags);
      for (off_t offset = 0; offset < 3; ++offset) {
        ASSERT_EQ(try_write(appender, "x"), 0);
        EXPECT_EQ(read_byte(file, offset), 1) << "flags " << flags << ", offset " << offset;
      }
    }
  }
};

TEST_F(MountReaderWatchTest, SendfileReadsARemoteAppend) {
  const FileDescriptor output(memfd_create("output", 0));
  expect_reads_of_appends([&](const FileDescriptor& file, off_t offset) {
    return sendfile(output.get(), file.get(), &offset, 1);
  });
}

TEST_F(MountReaderWatchTest, SpliceReadsARemoteAppend) {
  std::array<int, 2> ends{};
  ASSERT_EQ(get_errno(pipe2(ends.data(), O_CLOEXEC)), 0);
  const std::array pipe{FileDescriptor(ends[0]), FileDescriptor(ends[1])};
  expect_reads_of_appends([&](const FileDescriptor& file, off_t offset) {
    return splice(file.get(), &offset, pipe[1].get(), nullptr, 1, /*flags=*/0);
  });
}

TEST_F(MountReaderWatchTest, CopyFileRangeReadsARemoteAppend) {
  const FileDescriptor output = open_file(b / "copy", O_CREAT | O_WRONLY);
  expect_reads_of_appends([&](const FileDescriptor& file, off_t offset) {
    return copy_file_range(file.get(), &offset, output.get(), nullptr, 1, /*flags=*/0);
  });
}

TEST_F(MountReaderWatchTest, AsyncReadReadsARemoteAppend) {
  expect_reads_of_appends([](const FileDescriptor& file, off_t offset) {
    std::vector<char> buffer(1);
    return run_async_io(IOCB_CMD_PREAD, file, buffer, {offset}).at(0);
  });
}

TEST_F(MountReaderWatchTest, FionreadCountsARemoteAppend) {
  expect_reads_of_appends([](const FileDescriptor& file, off_t offset) {
    const off_t byte_count = get_kernel_size(file) - offset;
    // The upcall keeps the watch active.
    EXPECT_EQ(lseek(file.get(), 0, SEEK_END), offset + 1);
    EXPECT_EQ(lseek(file.get(), 0, SEEK_SET), 0);
    return byte_count;
  });
}

TEST_F(MountReaderWatchTest, IdleWatchCatchesUpAndAnUpcallActivatesIt) {
  const FileDescriptor appender = open_file(a / "f", O_CREAT | O_WRONLY | O_APPEND);
  const FileDescriptor file = open_file(b / "f", O_RDONLY);
  for (int count = 0; count < 10; ++count) ASSERT_EQ(try_write(appender, "x"), 0);
  EXPECT_TRUE(wait_until([&] { return get_kernel_size(file) == 10; }));
  ASSERT_EQ(read_content(file), std::string(10, 'x'));
  ASSERT_EQ(try_write(appender, "x"), 0);
  EXPECT_EQ(get_kernel_size(file), 11);
}

// With so many open files, the lock relies on their watches.
TEST_F(MountReaderWatchTest, LockRefreshesTheFileOfAnIdleWatch) {
  std::vector<FileDescriptor> files;
  files.reserve(40);
  for (int index = 0; index < 40; ++index)
    files.push_back(open_file(b / std::to_string(index), O_CREAT | O_RDONLY));
  const FileDescriptor appender = open_file(a / "0", O_WRONLY | O_APPEND);
  for (int size = 1; size <= 10; ++size) {
    ASSERT_EQ(try_write(appender, "x"), 0);
    ASSERT_EQ(get_errno(flock(files[1].get(), LOCK_EX)), 0);
    EXPECT_EQ(get_kernel_size(files[0]), size);
    ASSERT_EQ(get_errno(flock(files[1].get(), LOCK_UN)), 0);
  }
}

TEST_F(MountReaderWatchTest, SendfileReadsARemoteOverwrite) {
  write_text_file(a / "f", "a");
  const FileDescriptor file = open_cached_reader(b / "f");
  ASSERT_EQ(read_content(file), "a");
  ASSERT_EQ(try_write(open_file(a / "f", O_WRONLY | O_DSYNC), "b"), 0);
  const FileDescriptor output(memfd_create("output", 0));
  off_t offset = 0;
  ASSERT_EQ(sendfile(output.get(), file.get(), &offset, 1), 1);
  EXPECT_EQ(read_content(output), "b");
}

TEST_F(MountReaderWatchTest, PageFaultSucceedsAfterARemoteTruncationAndExtension) {
  write_text_file(a / "f", "a");
  const FileDescriptor file = open_file(b / "f", O_RDWR);
  const SharedMapping mapping(file, 1);
  fs::resize_file(a / "f", 0);
  ASSERT_TRUE(wait_until([&] { return get_kernel_size(file) == 0; }));
  fs::resize_file(a / "f", 1);
  // A system call gets EFAULT where a store gets SIGBUS.
  EXPECT_EQ(get_errno(getrandom(mapping.get_address(), 1, 0)), 0);
}

TEST_F(MountReaderWatchTest, CreatedAndUnlinkedFileFollowsARemoteAppend) {
  const FileDescriptor file = open_file(b / "f", O_CREAT | O_RDWR);
  const FileDescriptor appender = open_file(a / "f", O_WRONLY | O_APPEND);
  fs::remove(a / "f");
  ASSERT_EQ(try_write(appender, "x"), 0);
  EXPECT_EQ(get_kernel_size(file), 1);
}

TEST_F(MountReaderWatchTest, BothMountsHaveTheSizeAfterConcurrentAppends) {
  const std::array files{open_file(a / "f", O_CREAT | O_RDWR | O_APPEND),
                         open_file(b / "f", O_RDWR | O_APPEND)};
  const std::array readers{open_file(a / "f", O_RDONLY), open_file(b / "f", O_RDONLY)};
  for (int size = 2; size <= 40; size += 2) {
    run_concurrently(2, [&](int index) { EXPECT_EQ(try_write(files.at(index), "x"), 0); });
    for (const FileDescriptor& reader : readers) ASSERT_EQ(get_kernel_size(reader), size);
  }
}

TEST_F(MountReaderWatchTest, BothMountsHaveTheSizeAfterConcurrentTruncations) {
  const std::array files{open_file(a / "f", O_CREAT | O_RDWR), open_file(b / "f", O_RDWR)};
  for (int round = 1; round <= 30; ++round) {
    run_concurrently(2, [&](int index) {
      EXPECT_EQ(get_errno(ftruncate(files.at(index).get(), round % 2 * 100 + 2 * round + index)),
                0);
    });
    const std::array sizes{get_kernel_size(files[0]), get_kernel_size(files[1])};
    for (const int size : sizes) ASSERT_EQ(size, fs::file_size(a / "f")) << "round " << round;
  }
}

TEST_F(MountReaderWatchTest, StoppedMountDoesNotBlockAnAppendAndCatchesUp) {
  const FileDescriptor appender = open_file(a / "f", O_CREAT | O_WRONLY | O_APPEND);
  const FileDescriptor file = open_file(b / "f", O_RDWR);
  {
    const auto pause = pause_daemon(mount_b->get_pid());
    ASSERT_EQ(try_write(appender, "x"), 0);
  }
  ASSERT_TRUE(wait_until([&] { return get_kernel_size(file) == 1; }));
  // A poll of the size can precede the new watch.
  wait_for_watches();
  ASSERT_EQ(try_write(appender, "x"), 0);
  EXPECT_EQ(get_kernel_size(file), 2);
}

TEST_F(MountReaderWatchTest, SuccessorContinuesTheWatch) {
  const FileDescriptor appender = open_file(a / "f", O_CREAT | O_WRONLY | O_APPEND);
  const FileDescriptor file = open_file(b / "f", O_RDONLY);
  mount_b->restart_daemon();
  wait_for_watches();
  // The second change makes the watch idle.
  for (int size = 1; size <= 2; ++size) {
    ASSERT_EQ(try_write(appender, "x"), 0);
    EXPECT_EQ(get_kernel_size(file), size);
  }
}

// Such an open has a cache grant, and does not wait for its watch.
TEST_F(MountReaderWatchTest, AppendDirectlyAfterACachedOpenWaitsForTheWatch) {
  for (int round = 0; round < 10; ++round) {
    const std::string name = std::to_string(round);
    const FileDescriptor appender = open_file(a / name, O_CREAT | O_WRONLY | O_APPEND);
    const FileDescriptor file = open_file(b / name, O_RDONLY);
    ASSERT_EQ(try_write(appender, "x"), 0);
    EXPECT_EQ(get_kernel_size(file), 1);
  }
}

}  // namespace
}  // namespace tetherfs::cluster_test
