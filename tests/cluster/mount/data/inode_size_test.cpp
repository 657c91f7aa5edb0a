#include <linux/aio_abi.h>
#include <sched.h>
#include <sys/file.h>
#include <sys/mount.h>
#include <sys/resource.h>
#include <sys/sendfile.h>
#include <sys/uio.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <future>

#include <absl/cleanup/cleanup.h>
#include <gmock/gmock.h>

#include "cluster/known_issues/known_issue.h"
#include "cluster/mount/support/daemon_pause.h"
#include "cluster/mount/support/mount_data_calls.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/mount/support/shared_mapping.h"

namespace tetherfs::cluster_test {
namespace {

using MountInodeSizeTest = MountTest;

// Returns the size that page faults and copy_file_range(2) use.
off_t get_kernel_size(const FileDescriptor& file) {
  struct statx status{};
  EXPECT_EQ(statx(file.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE, &status), 0);
  return static_cast<off_t>(status.stx_size);
}

off_t get_file_size(const FileDescriptor& file) {
  struct stat status{};
  EXPECT_EQ(get_errno(fstat(file.get(), &status)), 0);
  return status.st_size;
}

int write_with_flags(const FileDescriptor& file, std::string data, int flags) {
  const iovec part{data.data(), data.size()};
  return get_errno(pwritev2(file.get(), &part, 1, 0, flags | RWF_SYNC));
}

void bind_to_processor(int processor) {
  cpu_set_t processors{};
  CPU_SET(processor, &processors);
  EXPECT_EQ(get_errno(sched_setaffinity(0, sizeof processors, &processors)), 0);
}

TEST_F(MountInodeSizeTest, OpenRaisesTheSizeDuringLocalWrites) {
  write_text_file(a / "f", "x");
  const FileDescriptor appender = open_file(a / "f", O_WRONLY | O_APPEND);
  const FileDescriptor file = open_file(b / "f", O_WRONLY);
  const std::jthread writer = start_loop([&] { EXPECT_EQ(pwrite(file.get(), "x", 1, 0), 1); });
  for (off_t size = 2; size < 50; ++size) {
    ASSERT_EQ(try_write(appender, "x"), 0);
    ASSERT_EQ(get_kernel_size(open_file(b / "f", O_RDONLY)), size);
  }
}

TEST_F(MountInodeSizeTest, StatSeesARemoteAppendDuringLocalAllocations) {
  write_text_file(a / "f", "x");
  const FileDescriptor appender = open_file(a / "f", O_WRONLY | O_APPEND);
  const FileDescriptor file = open_file(b / "f", O_RDWR);
  for (off_t size = 2; size < 200; ++size) {
    ASSERT_EQ(try_write(appender, "x"), 0);
    const std::jthread allocator([&] { EXPECT_EQ(fallocate(file.get(), 0, 0, size), 0); });
    usleep(size);
    ASSERT_EQ(get_file_size(file), size);
  }
}

TEST_F(MountInodeSizeTest, StatSeesARemoteAppendDuringContinuousAllocations) {
  write_text_file(a / "f", "x");
  const FileDescriptor appender = open_file(a / "f", O_WRONLY | O_APPEND);
  const FileDescriptor file = open_file(b / "f", O_RDWR);
  const std::jthread allocator = start_loop([&] { EXPECT_EQ(fallocate(file.get(), 0, 0, 1), 0); });
  for (off_t size = 2; size < 100; ++size) {
    ASSERT_EQ(try_write(appender, "x"), 0);
    ASSERT_EQ(get_file_size(file), size);
  }
}

TEST_F(MountInodeSizeTest, StatSeesARemoteTruncationDuringLocalAllocations) {
  write_text_file(a / "f", std::string(30, 'x'));
  const FileDescriptor writer = open_file(a / "f", O_WRONLY);
  const FileDescriptor file = open_file(b / "f", O_RDWR);
  const std::jthread allocator = start_loop([&] { EXPECT_EQ(fallocate(file.get(), 0, 0, 1), 0); });
  for (off_t size = 29; size > 0; --size) {
    ASSERT_EQ(get_errno(ftruncate(writer.get(), size)), 0);
    ASSERT_EQ(get_file_size(file), size);
  }
}

// Appends on the mount `a`, and returns whether a starved caller of futimens(3) lowers the size on
// `b`, which `observe_size` raises and returns.
bool is_old_size_restored(
    const std::filesystem::path& a, const std::filesystem::path& b,
    const std::function<off_t(const FileDescriptor&)>& observe_size = get_file_size) {
  const FileDescriptor appender = open_file(a / "f", O_CREAT | O_WRONLY | O_APPEND);
  const FileDescriptor file = open_file(b / "f", O_RDWR);
  const int processor = sched_getcpu();
  const std::jthread competitor = start_loop([&] { bind_to_processor(processor); });
  const std::jthread caller = start_loop([&] {
    bind_to_processor(processor);
    setpriority(PRIO_PROCESS, gettid(), 19);
    EXPECT_EQ(get_errno(futimens(file.get(), nullptr)), 0);
  });
  using Clock = std::chrono::steady_clock;
  const auto deadline = Clock::now() + std::chrono::seconds(4);
  for (off_t size = 1; Clock::now() < deadline; ++size) {
    EXPECT_EQ(try_write(appender, "x"), 0);
    if (observe_size(file) != size) return true;
    for (const auto end = Clock::now() + std::chrono::milliseconds(10); Clock::now() < end;) {
      if (get_kernel_size(file) != size) return true;
    }
  }
  return false;
}

TEST_F(MountInodeSizeTest, DelayedCallerOfUtimensatDoesNotRestoreAnOldSize) {
  EXPECT_FALSE(is_old_size_restored(a, b));
}

class MountUnnamedCallerSizeTest : public MountTest {
 protected:
  MountUnnamedCallerSizeTest() { pid_namespace = PidNamespace::kOwn; }
};

TEST_F(MountUnnamedCallerSizeTest, DelayedCallerOfUtimensatDoesNotRestoreAnOldSize) {
  EXPECT_FALSE(is_old_size_restored(a, b, [&](const FileDescriptor& /*file*/) {
    return get_kernel_size(open_file(b / "f", O_RDWR));
  }));
}

TEST_F(MountUnnamedCallerSizeTest, DelayedCallerOfUtimensatDoesNotUndoAStat) {
  EXPECT_FALSE(is_old_size_restored(a, b, [](const FileDescriptor& file) {
    // fstat(2) waits for the delayed caller only for a limited time.
    off_t size = get_file_size(file);
    while (get_kernel_size(file) < size) size = get_file_size(file);
    return size;
  }));
}

TEST_F(MountUnnamedCallerSizeTest, CallsUnderTheInodeLockFinishAfterARemoteAppend) {
  write_text_file(a / "f", "a");
  const FileDescriptor file = open_file(b / "f", O_RDWR);
  const auto change_mode_and_append = [&] {
    ASSERT_EQ(get_errno(fchmod(file.get(), 0600)), 0);
    ASSERT_EQ(try_write(open_file(a / "f", O_WRONLY | O_APPEND), "b"), 0);
  };
  change_mode_and_append();
  EXPECT_EQ(get_errno(fsetxattr(file.get(), "user.name", "x", 1, 0)), 0);
  change_mode_and_append();
  EXPECT_EQ(get_errno(fchown(file.get(), geteuid(), getegid())), 0);
  change_mode_and_append();
  EXPECT_EQ(lseek(file.get(), 0, SEEK_END), 4);
}

TEST_F(MountUnnamedCallerSizeTest, SeekFinishesWhileAnotherNameOfTheFileIsLinked) {
  const FileDescriptor appender = open_file(a / "f", O_CREAT | O_WRONLY | O_APPEND);
  ASSERT_EQ(try_write(appender, "x"), 0);
  const FileDescriptor file = open_file(b / "f", O_RDWR);
  const SharedMapping mapping(file, 1);
  std::filesystem::create_hard_link(a / "f", a / "alias");
  const std::jthread linker = start_loop([&, count = 0]() mutable {
    EXPECT_EQ(get_errno(link((b / "alias").c_str(), (b / std::to_string(++count)).c_str())), 0);
  });
  for (off_t size = 2; size < 100; ++size) {
    ASSERT_EQ(try_write(appender, "x"), 0);
    mapping.store(size % 2 == 0 ? "y" : "z");  // Prolongs the eviction in the GETATTR.
    ASSERT_EQ(lseek(file.get(), 0, SEEK_END), size);
  }
}

TEST_F(MountUnnamedCallerSizeTest, ConcurrentTruncationsAndAllocationsSucceed) {
  const FileDescriptor file = open_file(a / "f", O_CREAT | O_RDWR);
  run_concurrently(4, [&](int /*index*/) {
    for (int round = 0; round < 20; ++round) {
      for (const off_t size : {0, 10'000}) ASSERT_EQ(get_errno(ftruncate(file.get(), size)), 0);
      ASSERT_EQ(get_errno(fallocate(file.get(), 0, 0, 10'000)), 0);
    }
  });
}

TEST_F(MountUnnamedCallerSizeTest, TruncationToTheOldSizeRemovesARemoteAppend) {
  write_text_file(a / "f", "a");
  const FileDescriptor file = open_file(b / "f", O_WRONLY);
  ASSERT_EQ(try_write(open_file(a / "f", O_WRONLY | O_APPEND), "b"), 0);
  ASSERT_EQ(get_errno(ftruncate(file.get(), 1)), 0);
  EXPECT_EQ(read_content(a / "f"), "a");
}

TEST_F(MountUnnamedCallerSizeTest, TruncationToTheCurrentSizeSetsTheModificationTime) {
  write_text_file(a / "f", "a");
  std::filesystem::last_write_time(
      a / "f", std::filesystem::last_write_time(a / "f") - std::chrono::hours(1));
  const auto old_time = std::filesystem::last_write_time(a / "f");
  ASSERT_EQ(get_errno(ftruncate(open_file(b / "f", O_WRONLY).get(), 1)), 0);
  EXPECT_GT(std::filesystem::last_write_time(a / "f"), old_time);
  EXPECT_EQ(read_content(a / "f"), "a");
}

TEST_F(MountUnnamedCallerSizeTest, WriteOfAnUnreadableBufferKeepsARemoteAppend) {
  if (!has_direct_mmap()) GTEST_SKIP() << "the size history requires Linux 6.6";
  write_text_file(a / "f", "a");
  const FileDescriptor file = open_file(b / "f", O_WRONLY | O_APPEND);
  ASSERT_EQ(get_errno(fgetxattr(file.get(), "security.capability", nullptr, 0)), EOPNOTSUPP);
  ASSERT_EQ(try_write(open_file(a / "f", O_WRONLY | O_APPEND), "b"), 0);
  const SharedMapping unreadable(FileDescriptor(memfd_create("empty", 0)), 1);
  ASSERT_EQ(run_async_io(IOCB_CMD_PWRITE, file, unreadable.get_bytes()).at(0), -EFAULT);
  EXPECT_EQ(read_content(a / "f"), "ab");
}

TEST_F(MountInodeSizeTest, SeekInACoveredMountSeesARemoteTruncation) {
  if (geteuid() != 0) GTEST_SKIP() << "covering a mount requires root";
  const FileDescriptor writer = open_file(a / "f", O_CREAT | O_WRONLY);
  const FileDescriptor file = open_file(b / "f", O_RDONLY);
  ASSERT_EQ(get_errno(unlink((b / "f").c_str())), 0);  // Each fstat then discards other replies.
  ASSERT_EQ(get_errno(mount("cover", b.c_str(), "tmpfs", 0, nullptr)), 0);
  const absl::Cleanup remove_cover = [&] { umount2(b.c_str(), MNT_DETACH); };
  const auto call_stat = [&] { get_file_size(file); };
  const std::array callers{start_loop(call_stat), start_loop(call_stat)};
  for (int round = 0; round < 200; ++round) {
    const off_t size = round % 2 == 0 ? 100'000 : 10;
    ASSERT_EQ(get_errno(ftruncate(writer.get(), size)), 0);
    ASSERT_EQ(lseek(file.get(), 0, SEEK_END), size);
  }
}

TEST_F(MountInodeSizeTest, CachedReadsGetNoZerosDuringAppendsAndTruncations) {
  constexpr off_t kMinSize = 40'000;
  write_text_file(a / "f", std::string(kMinSize, 'x'));
  const FileDescriptor reader = open_cached_reader(a / "f");
  const std::array appenders{open_file(a / "f", O_WRONLY | O_APPEND),
                             open_file(b / "f", O_WRONLY | O_APPEND)};
  const auto read_tail = [&] {
    std::string data(10'000, '.');
    EXPECT_GE(pread(reader.get(), data.data(), data.size(), kMinSize - 1), 1);
    EXPECT_EQ(data.find('\0'), std::string::npos);
  };
  const std::array callers{start_loop(read_tail), start_loop(read_tail), start_loop(read_tail),
                           start_loop([&] { get_file_size(reader); })};
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(6);
  for (int round = 0; std::chrono::steady_clock::now() < deadline && !HasFailure(); ++round) {
    run_concurrently(2, [&](int index) {
      for (int count = 0; count < 4; ++count) {
        EXPECT_EQ(try_write(appenders.at(index), std::string(150, 'y')), 0);
      }
    });
    ASSERT_EQ(get_errno(ftruncate(appenders.at(round % 2).get(), kMinSize)), 0);
  }
}

TEST_F(MountInodeSizeTest, AppendsAfterRemoteTruncationsDoNotEachWaitForAStarvedFormerReader) {
  constexpr int kAppendCount = 20;
  write_text_file(a / "f", std::string(1 << 20, 'x'));
  const FileDescriptor file = open_cached_reader(a / "f");
  const FileDescriptor appender = open_file(a / "f", O_WRONLY | O_APPEND);
  const int processor = sched_getcpu();
  std::atomic<bool> has_read = false;
  std::atomic<std::uint64_t> iteration_count = 0;
  const std::jthread reader = start_loop([&] {
    if (iteration_count++ > 0) return;
    char byte = 0;
    EXPECT_EQ(pread(file.get(), &byte, 1, 0), 1);
    bind_to_processor(processor);
    EXPECT_EQ(get_errno(setpriority(PRIO_PROCESS, gettid(), 19)), 0);
    has_read = true;
    has_read.notify_one();
  });
  has_read.wait(false);
  const auto use_processor = [&] { bind_to_processor(processor); };
  const std::array competitors{start_loop(use_processor), start_loop(use_processor)};
  bool has_reader_run = true;
  for (int count = 0; count < kAppendCount && has_reader_run; ++count) {
    std::filesystem::resize_file(b / "f", 1 << 19);
    const std::uint64_t initial_count = iteration_count;
    ASSERT_EQ(try_write(appender, "y"), 0);
    has_reader_run = iteration_count != initial_count;
  }
  EXPECT_FALSE(has_reader_run);
}

// Appends to four files on the mount `a` and truncates them on `b`. Other threads repeat
// `read_tail` with a cached descriptor and the offset of the last byte that is never removed.
void run_appends_and_remote_truncations(
    const std::filesystem::path& a, const std::filesystem::path& b,
    const std::function<void(const FileDescriptor&, off_t)>& read_tail) {
  constexpr off_t kMinSize = 400'000;
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(8);
  run_concurrently(4, [&](int index) {
    const std::string name = std::to_string(index);
    write_text_file(a / name, std::string(kMinSize, 'x'));
    const FileDescriptor file = open_cached_reader(a / name);
    const FileDescriptor appender = open_file(a / name, O_WRONLY | O_APPEND);
    const FileDescriptor remote_file = open_file(b / name, O_WRONLY);
    const auto read_file = [&] { read_tail(file, kMinSize - 1); };
    const std::array callers{start_loop(read_file), start_loop(read_file),
                             start_loop([&] { get_file_size(file); })};
    while (std::chrono::steady_clock::now() < deadline) {
      for (int count = 0; count < 2; ++count)
        ASSERT_EQ(try_write(appender, std::string(3000, 'y')), 0);
      ASSERT_EQ(get_file_size(remote_file), kMinSize + 6000);
      ASSERT_EQ(get_errno(ftruncate(remote_file.get(), kMinSize)), 0);
    }
  });
}

TEST_F(MountUnnamedCallerSizeTest, AppendsAndSendfileFinishDuringRemoteTruncations) {
  const FileDescriptor output = open_file("/dev/null", O_WRONLY);
  run_appends_and_remote_truncations(a, b, [&](const FileDescriptor& file, off_t offset) {
    EXPECT_GT(sendfile(output.get(), file.get(), &offset, 60'000), 0);
  });
}

TEST_F(MountInodeSizeTest, PageFaultsSucceedWhileTwoMountsTruncateTheFile) {
  if (geteuid() != 0) GTEST_SKIP() << "reading the system call of a caller requires root";
  write_text_file(a / "f", "x");
  const FileDescriptor cached_reader = open_cached_reader(a / "f");
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(4);
  run_concurrently(2, [&](int index) {
    const FileDescriptor file = open_file((index == 0 ? a : b) / "f", O_RDWR);
    const SharedMapping mapping(file, 1);
    const std::jthread reader = start_loop([&] { EXPECT_EQ(mapping.get_bytes(), "x"); });
    for (off_t round = 0; std::chrono::steady_clock::now() < deadline; ++round) {
      ASSERT_EQ(get_errno(ftruncate(file.get(), 3000 - (round % 3 * 1000) - index)), 0);
    }
  });
}

TEST_F(MountInodeSizeTest, CachedReaderSeesALocalAppendAfterARemoteTruncation) {
  write_text_file(a / "f", std::string(20'000, 'x'));
  const FileDescriptor reader = open_cached_reader(a / "f");
  const FileDescriptor appender = open_file(a / "f", O_WRONLY | O_APPEND);
  char byte = 0;
  ASSERT_EQ(pread(reader.get(), &byte, 1, 0), 1);
  std::filesystem::resize_file(b / "f", 0);
  ASSERT_EQ(try_write(appender, "y"), 0);
  ASSERT_EQ(pread(reader.get(), &byte, 1, 0), 1);
  EXPECT_EQ(byte, 'y');
}

// If the eviction takes its timeout of 2 s, the padding is visible below the new size.
TEST_F(MountInodeSizeTest, ExtensionEvictsAModifiedPageThatHidesARemoteAppend) {
  bool has_finished_early = false;
  for (int round = 0; round < 5 && !has_finished_early; ++round) {
    const std::string name = std::to_string(round);
    write_text_file(a / name, "a");
    const FileDescriptor file = open_file(b / name, O_RDWR);
    const SharedMapping mapping(file, 2);
    mapping.store("x");
    ASSERT_EQ(try_write(open_file(a / name, O_WRONLY | O_APPEND), "b"), 0);
    const auto start_time = std::chrono::steady_clock::now();
    ASSERT_EQ(get_errno(ftruncate(file.get(), 10)), 0);
    has_finished_early = std::chrono::steady_clock::now() - start_time < std::chrono::seconds(2);
    ASSERT_EQ(mapping.get_bytes(), "xb");
  }
  EXPECT_TRUE(has_finished_early);
}

TEST_F(MountInodeSizeTest, LockLowersTheSizeAfterARemoteTruncation) {
  write_text_file(a / "f", "data");
  const FileDescriptor file = open_file(b / "f", O_RDWR);
  std::filesystem::resize_file(a / "f", 1);
  ASSERT_EQ(get_errno(flock(file.get(), LOCK_EX)), 0);
  EXPECT_EQ(get_kernel_size(file), 1);
}

TEST_F(MountInodeSizeTest, DirectReadRaisesTheSize) {
  write_text_file(a / "f", "first");
  const FileDescriptor file = open_file(b / "f", O_RDWR | O_APPEND);
  ASSERT_EQ(try_write(open_file(a / "f", O_WRONLY | O_APPEND), "second"), 0);
  ASSERT_EQ(read_content(file), "firstsecond");
  EXPECT_EQ(get_kernel_size(file), 11);
}

TEST_F(MountInodeSizeTest, AppendFlagKeepsARemoteAppend) {
  if (geteuid() != 0) GTEST_SKIP() << "reading the system call of a caller requires root";
  write_text_file(a / "f", "a");
  const FileDescriptor file = open_file(b / "f", O_WRONLY);
  ASSERT_EQ(try_write(open_file(a / "f", O_WRONLY | O_APPEND), "b"), 0);
  ASSERT_EQ(write_with_flags(file, "c", RWF_APPEND), 0);
  EXPECT_EQ(read_content(a / "f"), "abc");
}

TEST_F(MountInodeSizeTest, NoAppendFlagOverwrites) {
  constexpr int kNoAppendFlag = 0x20;
  if (geteuid() != 0) GTEST_SKIP() << "reading the system call of a caller requires root";
  write_text_file(a / "f", "ab");
  const int error = write_with_flags(open_file(b / "f", O_WRONLY | O_APPEND), "c", kNoAppendFlag);
  if (error == EOPNOTSUPP) GTEST_SKIP() << "RWF_NOAPPEND requires Linux 6.9";
  ASSERT_EQ(error, 0);
  EXPECT_EQ(read_content(a / "f"), "cb");
}

using KnownIssueOldSizeTest = MountUnnamedCallerSizeTest;

TEST_F(KnownIssueOldSizeTest, DelayedCallerOfUtimensatRestoresAnOldSizeInACoveredMount) {
  const FileDescriptor root = open_file(b, O_PATH);
  ASSERT_EQ(get_errno(mount("cover", b.c_str(), "tmpfs", 0, nullptr)), 0);
  const absl::Cleanup remove_cover = [&] { umount2(b.c_str(), MNT_DETACH); };
  const std::filesystem::path covered_path = "/proc/self/fd/" + std::to_string(root.get());
  expect_known_issue_in_any_round("the kernel's size is below the result of an earlier fstat",
                                  [&](const std::string& name) {
                                    std::filesystem::create_directory(a / name);
                                    return is_old_size_restored(a / name, covered_path / name);
                                  });
}

using MountPaddingTest = MountTest;

// A page fault on a stopped mount blocks the reader after it has compared its range with i_size.
TEST_F(MountPaddingTest, ReaderThatIsBlockedDuringATruncationGetsNoZeros) {
  const std::string content(100, 'x');
  write_text_file(a / "f", content);
  write_text_file(b / "buffer", content);
  const FileDescriptor reader = open_cached_reader(a / "f");
  const FileDescriptor writer = open_file(a / "f", O_RDWR);
  const SharedMapping mapping(writer, 1);
  const SharedMapping buffer(open_file(b / "buffer", O_RDWR), content.size());
  mapping.store("x");
  std::future<ssize_t> byte_count;
  {
    const auto pause = pause_daemon(mount_b->get_pid());
    byte_count = std::async(std::launch::async, [&] {
      return pread(reader.get(), buffer.get_address(), content.size(), 0);
    });
    ASSERT_TRUE(wait_until([] { return is_waiting_for_daemon(getpid()); }));
    ASSERT_EQ(get_errno(ftruncate(writer.get(), 50)), 0);
  }
  ASSERT_EQ(byte_count.get(), content.size());
  EXPECT_EQ(buffer.get_bytes(), content);
  EXPECT_EQ(read_content(b / "f"), content.substr(0, 50));
}

TEST_F(MountPaddingTest, TruncationKeepsSplicedBytesAndTheStoresBelowIt) {
  for (const bool is_modified : {false, true}) {
    write_text_file(a / "f", "abcd");
    const FileDescriptor file = open_file(a / "f", O_RDWR);
    const SharedMapping mapping(file, 4);
    std::array<int, 2> ends{};
    ASSERT_EQ(get_errno(pipe2(ends.data(), O_CLOEXEC)), 0);
    const FileDescriptor read_end(ends[0]);
    const FileDescriptor write_end(ends[1]);
    if (is_modified) mapping.store("A");
    ASSERT_EQ(splice(file.get(), nullptr, write_end.get(), nullptr, 4, 0), 4);
    ASSERT_EQ(get_errno(ftruncate(file.get(), 2)), 0);
    std::string data(4, '.');
    ASSERT_EQ(read(read_end.get(), data.data(), data.size()), 4);
    EXPECT_EQ(data, is_modified ? "Abcd" : "abcd");
    ASSERT_EQ(mapping.sync(), 0);
    EXPECT_EQ(read_content(b / "f"), is_modified ? "Ab" : "ab");
  }
}

// The servers and the daemons inherit the test's processor affinity.
class MountSingleProcessorTest : public MountTest {
 protected:
  void SetUp() override {
    ASSERT_EQ(get_errno(sched_getaffinity(0, sizeof initial_affinity_, &initial_affinity_)), 0);
    bind_to_processor(sched_getcpu());
    MountTest::SetUp();
  }

  void TearDown() override {
    EXPECT_EQ(get_errno(sched_setaffinity(0, sizeof initial_affinity_, &initial_affinity_)), 0);
    MountTest::TearDown();
  }

 private:
  cpu_set_t initial_affinity_{};
};

TEST_F(MountSingleProcessorTest, TwoReadersGetNoZerosAfterRemoteTruncations) {
  constexpr off_t kMinSize = 400'000;
  write_text_file(a / "f", std::string(kMinSize, 'x'));
  const FileDescriptor file = open_cached_reader(a / "f");
  const FileDescriptor appender = open_file(a / "f", O_WRONLY | O_APPEND);
  const FileDescriptor remote_file = open_file(b / "f", O_WRONLY | O_APPEND);
  std::atomic<bool> has_zeros = false;
  std::atomic<int> success_count = 0;
  std::atomic<int> failure_count = 0;
  const auto read_tail = [&] {
    std::string data(100'000, '.');
    // A known issue: an append after a remote truncation may wait for the page of this call.
    const ssize_t byte_count = pread(file.get(), data.data(), data.size(), kMinSize - 1);
    ASSERT_TRUE(byte_count > 0 || get_errno(byte_count) == EIO) << byte_count;
    ++(byte_count > 0 ? success_count : failure_count);
    if (data.find('\0') != std::string::npos) has_zeros = true;
  };
  const std::array readers{start_loop(read_tail), start_loop(read_tail)};
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(10);
  for (int round = 0; std::chrono::steady_clock::now() < deadline && !has_zeros; ++round) {
    const int append_count = 1 + (round % 4);
    for (int count = 0; count < append_count; ++count)
      ASSERT_EQ(try_write(appender, std::string(150, 'y')), 0);
    ASSERT_EQ(get_file_size(remote_file), kMinSize + (off_t{150} * append_count));
    ASSERT_EQ(get_errno(ftruncate(remote_file.get(), kMinSize)), 0);
  }
  EXPECT_FALSE(has_zeros);
  EXPECT_LE(failure_count * 20, success_count.load());
}

}  // namespace
}  // namespace tetherfs::cluster_test
