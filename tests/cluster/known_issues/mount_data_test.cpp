#include <linux/aio_abi.h>
#include <linux/capability.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/random.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>

#include <gtest/gtest.h>

#include "cluster/known_issues/known_issue.h"
#include "cluster/mount/support/daemon_pause.h"
#include "cluster/mount/support/mount_data_calls.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/mount/support/shared_mapping.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;

// Sends no upcall. The position of `file` must be 0.
std::size_t get_kernel_size(const FileDescriptor& file) {
  int byte_count = 0;
  EXPECT_EQ(get_errno(ioctl(file.get(), FIONREAD, &byte_count)), 0);
  return byte_count;
}

// A stopped daemon loses its size watches, and shows that a call sends no upcall.
using KnownIssueMountDataTest = MountTest;

TEST_F(KnownIssueMountDataTest, CallsWithoutAnUpcallStopAtAnOldSize) {
  write_text_file(a / "f", "a");
  const FileDescriptor file = open_file(b / "f", O_RDONLY);
  const FileDescriptor copy = open_file(b / "copy", O_CREAT | O_WRONLY);
  const auto pause = pause_daemon(mount_b->get_pid());
  ASSERT_EQ(try_write(open_file(a / "f", O_WRONLY | O_APPEND), "b"), 0);
  off_t offset = 1;
  expect_known_issue(
      get_kernel_size(file) == 1 &&
          copy_file_range(file.get(), &offset, copy.get(), nullptr, 1, 0) == 0,
      "FIONREAD and copy_file_range miss a remote append while the daemon is stopped");
}

TEST_F(KnownIssueMountDataTest, AsyncReadEndsBeforeARemoteAppend) {
  if (!has_direct_mmap()) GTEST_SKIP() << "descriptors use the page cache";
  write_text_file(a / "f", "a");
  const FileDescriptor file = open_file(b / "f", O_RDONLY);
  const auto pause = pause_daemon(mount_b->get_pid());
  ASSERT_EQ(try_write(open_file(a / "f", O_WRONLY | O_APPEND), "b"), 0);
  std::vector<char> buffer(1);
  expect_known_issue(run_async_io(IOCB_CMD_PREAD, file, buffer, {1}).at(0) == 0,
                     "an AIO read misses a remote append while the daemon is stopped");
}

TEST_F(KnownIssueMountDataTest, PageFaultFailsAfterARemoteTruncationAndExtension) {
  write_text_file(a / "f", "a");
  const FileDescriptor file = open_file(a / "f", O_RDWR);
  const SharedMapping mapping(file, 1);
  fs::resize_file(b / "f", 0);
  ASSERT_TRUE(wait_until([&] { return get_kernel_size(file) == 0; }));
  const auto pause = pause_daemon(mount_a->get_pid());
  fs::resize_file(b / "f", 1);
  // A system call gets EFAULT where a store gets SIGBUS.
  expect_known_issue(get_errno(syscall(SYS_getrandom, mapping.get_address(), 1, 0)) == EFAULT,
                     "a mapping ends at the last size that a stopped daemon has seen");
}

using MountConcurrentResizeTest = MountTest;

TEST_F(MountConcurrentResizeTest, PageReadsEndWithDataOrAnErrorAndCorruptNoByte) {
  constexpr off_t kMinSize = 100;
  write_text_file(a / "f", std::string(kMinSize, 'x'));
  const std::array readers{open_cached_reader(a / "f"), open_cached_reader(b / "f")};
  const auto record_result = [](long result, int expected_error) {
    if (result >= 0) return;
    EXPECT_EQ(errno, expected_error);
  };
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(5);
  run_concurrently(2, [&](int index) {
    const FileDescriptor file = open_file((index == 0 ? a : b) / "f", O_RDWR);
    const std::jthread reader = start_loop([&] {
      std::string data(30'000, '.');
      record_result(pread(readers.at(index).get(), data.data(), data.size(), 0), EIO);
    });
    const std::jthread writer = start_loop([&] {
      // A store by the kernel gives EFAULT instead of SIGBUS.
      record_result(getrandom(SharedMapping(file, kMinSize).get_address(), 1, 0), EFAULT);
    });
    while (std::chrono::steady_clock::now() < deadline) {
      ASSERT_EQ(get_errno(fallocate(file.get(), FALLOC_FL_ZERO_RANGE, kMinSize, 20'000)), 0);
      ASSERT_EQ(get_errno(ftruncate(file.get(), 10'000)), 0);
      ASSERT_EQ(get_errno(ftruncate(file.get(), kMinSize)), 0);
    }
  });
  EXPECT_EQ(read_content(a / "f").substr(1), std::string(kMinSize - 1, 'x'));
}

TEST_F(KnownIssueMountDataTest, PageFaultInAnUnlinkedFileFailsWithoutCapDacReadSearch) {
  if (geteuid() != 0) GTEST_SKIP() << "dropping a capability requires root";
  constexpr off_t kInitialSize = 500'000;
  constexpr off_t kTruncatedSize = 400'000;
  std::thread([&] {
    ASSERT_EQ(prctl(PR_CAPBSET_DROP, CAP_DAC_READ_SEARCH), 0);
    remount_b();
  }).join();
  expect_known_issue_in_any_round(
      "a page fault below the end of the file fails", [&](const std::string& name) {
        write_text_file(a / name, std::string(kInitialSize, 'x'));
        auto* address = static_cast<char*>(mmap(nullptr, kInitialSize, PROT_READ, MAP_SHARED,
                                                open_file(b / name, O_RDONLY).get(), 0));
        EXPECT_NE(address, MAP_FAILED);
        const FileDescriptor remote_file = open_file(a / name, O_WRONLY);
        std::filesystem::remove(a / name);
        EXPECT_EQ(get_errno(ftruncate(remote_file.get(), kTruncatedSize)), 0);
        // A system call gives EFAULT where a load would raise SIGBUS.
        const FileDescriptor output(memfd_create("output", 0));
        const int error = get_errno(write(output.get(), address + kTruncatedSize - 1, 1));
        munmap(address, kInitialSize);
        return error == EFAULT;
      });
}

TEST_F(KnownIssueMountDataTest, LocksOnDirectoriesAndFifosExcludeOneMount) {
  ASSERT_EQ(get_errno(mkfifo((a / "fifo").c_str(), 0644)), 0);
  for (const char* name : {".", "fifo"}) {
    const FileDescriptor holder = open_file(a / name, O_RDONLY | O_NONBLOCK);
    ASSERT_EQ(get_errno(flock(holder.get(), LOCK_EX)), 0);
    expect_known_issue(
        flock(open_file(b / name, O_RDONLY | O_NONBLOCK).get(), LOCK_EX | LOCK_NB) == 0,
        "two mounts hold an exclusive lock on one directory or FIFO");
  }
}

TEST_F(KnownIssueMountDataTest, StoreOfTheMappedValueIsNotWritten) {
  write_text_file(a / "f", "xy");
  const SharedMapping mapping(open_file(a / "f", O_RDWR), 2);
  ASSERT_EQ(mapping.get_bytes(), "xy");
  ASSERT_EQ(try_write(open_file(b / "f", O_WRONLY), "b"), 0);
  mapping.store("xz");
  ASSERT_EQ(mapping.sync(), 0);
  expect_known_issue(read_content(b / "f") == "bz", "a store of the mapped value is not written");
}

TEST_F(KnownIssueMountDataTest, TwoMountsAcquireOneMutexInAMapping) {
  write_text_file(a / "mutex", "0");
  const SharedMapping first(open_file(a / "mutex", O_RDWR), 1);
  const SharedMapping second(open_file(b / "mutex", O_RDWR), 1);
  ASSERT_EQ(std::exchange(*first.get_address(), '1'), '0');
  expect_known_issue(std::exchange(*second.get_address(), '1') == '0',
                     "mappings on two mounts are not coherent");
}

}  // namespace
}  // namespace tetherfs::cluster_test
