#include <sys/file.h>
#include <sys/mount.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <optional>
#include <string>

#include <gmock/gmock.h>

#include "base/units.h"
#include "cluster/known_issues/known_issue.h"
#include "cluster/mount/support/daemon_pause.h"
#include "cluster/mount/support/mount_data_calls.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/mount/support/shared_mapping.h"

// Most of these need an older kernel to fail: see scripts/test_on_debian_kernel.sh.
namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;

// More than the daemon reads in several iterations of its event loop.
constexpr std::size_t kLargeFileBytes = 48 * kMebibyte;

class MountWriteBackTest : public MountTest {
 protected:
  [[nodiscard]] static FileDescriptor create_sparse_file(const fs::path& path, std::size_t size) {
    FileDescriptor file = open_file(path, O_CREAT | O_RDWR | O_EXCL);
    EXPECT_EQ(get_errno(ftruncate(file.get(), static_cast<off_t>(size))), 0);
    return file;
  }

  static void fill_mapping(const SharedMapping& mapping, char byte = 'x') {
    std::fill_n(mapping.get_address(), mapping.get_bytes().size(), byte);
  }

  [[nodiscard]] static std::size_t count_stored_bytes(const fs::path& path, char byte = 'x') {
    return std::ranges::count(read_content(path), byte);
  }

  // The root of a detached clone has the path "/".
  [[nodiscard]] bool has_clone_of_mount_a() const {
    std::error_code error;
    for (const auto& thread :
         fs::directory_iterator("/proc/" + std::to_string(mount_a->get_pid()) + "/task")) {
      for (const char* descriptor : {"3", "4"}) {
        if (fs::read_symlink(thread.path() / "fd" / descriptor, error) == "/") return true;
      }
    }
    return false;
  }

  void wait_for_exit_of_daemon_a() const {
    const ProcessReference daemon(mount_a->get_pid());
    ASSERT_TRUE(wait_until([&] { return !daemon.is_running(); }));
  }
};

TEST_F(MountWriteBackTest, RenameStoresALargeMappingBeforeItReturns) {
  const SharedMapping mapping(create_sparse_file(a / "f", kLargeFileBytes), kLargeFileBytes);
  fill_mapping(mapping);
  ASSERT_EQ(try_rename(b / "f", b / "published"), 0);
  mount_a->kill_daemon();
  EXPECT_EQ(count_stored_bytes(b / "published"), kLargeFileBytes);
}

TEST_F(MountWriteBackTest, UnlockStoresAWriteBackThatHasAlreadyBegun) {
  const FileDescriptor file = create_sparse_file(a / "f", kLargeFileBytes);
  ASSERT_EQ(get_errno(flock(file.get(), LOCK_EX)), 0);
  fill_mapping(SharedMapping(file, kLargeFileBytes));
  ASSERT_EQ(get_errno(flock(file.get(), LOCK_UN)), 0);
  mount_a->kill_daemon();
  EXPECT_EQ(count_stored_bytes(b / "f"), kLargeFileBytes);
}

TEST_F(MountWriteBackTest, UnmountStoresTheWriteBackOfAnUnmappedFile) {
  if (geteuid() != 0) GTEST_SKIP() << "umount2(2) requires root";
  std::optional<SharedMapping> mapping(std::in_place, create_sparse_file(a / "f", kLargeFileBytes),
                                       kLargeFileBytes);
  fill_mapping(*mapping);
  ASSERT_EQ(get_errno(umount2(a.c_str(), MNT_DETACH)), 0);
  mapping.reset();
  ASSERT_EQ(try_rename(b / "f", b / "published"), 0);
  EXPECT_EQ(count_stored_bytes(b / "published"), kLargeFileBytes);
  wait_for_exit_of_daemon_a();
}

TEST_F(MountWriteBackTest, DaemonStopsNormallyIfTheUnmountAbortsItsRead) {
  if (geteuid() != 0) GTEST_SKIP() << "umount2(2) requires root";
  remount_a_with_preload("aborted_device_read");
  write_text_file(a / "f", "data");
  ASSERT_EQ(get_errno(umount2(a.c_str(), MNT_DETACH)), 0);
  wait_for_exit_of_daemon_a();
  // This also checks the exit status. libfuse prints the error that the preload has caused.
  EXPECT_THAT(mount_a->stop_daemon(), testing::HasSubstr("Software caused connection abort"));
}

TEST_F(MountWriteBackTest, FileThatIsFirstMappedAfterALazyUnmountCanBePublished) {
  if (geteuid() != 0) GTEST_SKIP() << "umount2(2) requires root";
  {
    const FileDescriptor file = create_sparse_file(a / "f", 1);
    ASSERT_TRUE(wait_until([&] { return has_clone_of_mount_a(); }));
    ASSERT_EQ(get_errno(umount2(a.c_str(), MNT_DETACH)), 0);
    fill_mapping(SharedMapping(file, 1));
  }
  wait_for_exit_of_daemon_a();
  ASSERT_EQ(try_rename(b / "f", b / "published"), 0);
  EXPECT_EQ(read_content(b / "published"), "x");
}

// The daemon finds the mount through /proc, so it must be in the PID namespace of this process.
using MountWithoutPathTest = MountWriteBackTest;

TEST_F(MountWithoutPathTest, FileThatIsFirstOpenedAfterALazyUnmountCanBePublished) {
  if (geteuid() != 0) GTEST_SKIP() << "umount2(2) requires root";
  FileDescriptor root = open_file(a, O_RDONLY);
  ASSERT_EQ(get_errno(umount2(a.c_str(), MNT_DETACH)), 0);
  {
    const FileDescriptor file =
        create_sparse_file("/proc/self/fd/" + std::to_string(root.get()) + "/f", 1);
    root = {};
    fill_mapping(SharedMapping(file, 1));
  }
  wait_for_exit_of_daemon_a();
  ASSERT_EQ(try_rename(b / "f", b / "published"), 0);
  EXPECT_EQ(read_content(b / "published"), "x");
}

TEST_F(MountWithoutPathTest, FileThatIsMappedDuringALazyUnmountAndACrashCanBePublished) {
  if (geteuid() != 0) GTEST_SKIP() << "umount2(2) requires root";
  {
    std::optional<SharedMapping> mapping(std::in_place, create_sparse_file(a / "f", 1), 1);
    fill_mapping(*mapping);
    ASSERT_EQ(mapping->sync(), 0);
    FileDescriptor root = open_file(a, O_PATH);
    ASSERT_EQ(get_errno(umount2(a.c_str(), MNT_DETACH)), 0);
    const ProcessReference predecessor(mount_a->get_pid());
    mount_a->restart_daemon();
    ASSERT_TRUE(wait_until([&] { return !predecessor.is_running(); }));
    ASSERT_EQ(try_stat("/proc/self/fd/" + std::to_string(root.get())), 0);  // The successor serves.
    root = {};
    // The RELEASE must not be read before the end of the mount.
    const auto pause = pause_daemon(mount_a->get_pid());
    mapping.reset();
  }
  wait_for_exit_of_daemon_a();
  ASSERT_EQ(try_rename(b / "f", b / "published"), 0);
  EXPECT_EQ(read_content(b / "published"), "x");
}

using KnownIssueLazyUnmountTest = MountWriteBackTest;

// A round misses the issue if another mount namespace has a copy of its mount.
TEST_F(KnownIssueLazyUnmountTest, DaemonWithoutSysAdminMarksACompleteFile) {
  if (geteuid() != 0) GTEST_SKIP() << "umount2(2) requires root";
  expect_known_issue_in_any_round("rename gives EIO", [&](const std::string& name) {
    remount_a_with_preload("no_sys_admin");
    std::optional<SharedMapping> mapping(std::in_place, create_sparse_file(a / name, 1), 1);
    fill_mapping(*mapping);
    EXPECT_EQ(mapping->sync(), 0);
    EXPECT_EQ(get_errno(umount2(a.c_str(), MNT_DETACH)), 0);
    {
      // The RELEASE must not be read before the end of the mount.
      const auto pause = pause_daemon(mount_a->get_pid());
      mapping.reset();
    }
    wait_for_exit_of_daemon_a();
    EXPECT_EQ(read_content(b / name), "x");
    const bool is_marked = try_rename(b / name, b / "published") == EIO;
    mount_a->set_expected_exit_status(is_marked ? 1 : 0);
    return is_marked;
  });
}

TEST_F(MountWriteBackTest, AbortedConnectionMarksAMappedFileAsIncomplete) {
  if (geteuid() != 0) GTEST_SKIP() << "umount2(2) requires root";
  const SharedMapping mapping(create_sparse_file(a / "f", 1), 1);
  fill_mapping(mapping);
  ASSERT_EQ(get_errno(umount2(a.c_str(), MNT_FORCE | MNT_DETACH)), 0);
  mount_a->set_expected_exit_status(1);
  wait_for_exit_of_daemon_a();
  EXPECT_EQ(try_rename(b / "f", b / "published"), EIO);
}

TEST_F(MountWriteBackTest, UnmappingStoresWhileAnotherThreadUsesALock) {
  write_text_file(a / "f", std::string(kMebibyte, '-'));
  const FileDescriptor lock = open_file(a / "lock", O_CREAT | O_RDWR);
  const std::jthread locker = start_loop([&] {
    EXPECT_EQ(get_errno(flock(lock.get(), LOCK_EX)), 0);
    EXPECT_EQ(get_errno(flock(lock.get(), LOCK_UN)), 0);
  });
  for (char byte = 'a'; byte <= 'z'; ++byte) {
    {
      const SharedMapping mapping(open_file(a / "f", O_RDWR), kMebibyte);
      fill_mapping(mapping, byte);
    }
    ASSERT_EQ(count_stored_bytes(b / "f", byte), kMebibyte);
  }
}

TEST_F(MountWriteBackTest, FutimensAndSeekHoleFollowTheWriteBackOfAnUnmappedFile) {
  constexpr std::size_t kFileBytes = 16 * kMebibyte;
  constexpr timespec kTime{.tv_sec = 1000, .tv_nsec = 0};
  const FileDescriptor dated_file = create_sparse_file(a / "dated", kFileBytes);
  fill_mapping(SharedMapping(dated_file, kFileBytes));
  ASSERT_EQ(get_errno(futimens(dated_file.get(), std::array{kTime, kTime}.data())), 0);
  ASSERT_EQ(get_errno(fsync(dated_file.get())), 0);
  EXPECT_EQ(get_stat(b / "dated").st_mtim.tv_sec, kTime.tv_sec);

  const FileDescriptor file = create_sparse_file(a / "f", kFileBytes);
  fill_mapping(SharedMapping(file, kFileBytes));
  EXPECT_EQ(lseek(file.get(), 0, SEEK_HOLE), kFileBytes);
}

TEST_F(MountWriteBackTest, AppendFlagKeepsTheStoresToTheLastPage) {
  write_text_file(a / "f", "aaaa");
  const FileDescriptor file = open_file(a / "f", O_RDWR);
  const SharedMapping mapping(file, 4);
  mapping.store("s");
  char byte = 'b';
  const iovec buffer{&byte, 1};
  const int error = get_errno(pwritev2(file.get(), &buffer, 1, 0, RWF_APPEND));
  ASSERT_TRUE(error == 0 || (error == EOPNOTSUPP && !has_direct_mmap())) << error;
  ASSERT_EQ(pread(file.get(), &byte, 1, 2), 1);
  ASSERT_EQ(mapping.sync(), 0);
  EXPECT_EQ(read_content(b / "f"), error == 0 ? "saaab" : "saaa");
}

TEST_F(MountWriteBackTest, KilledWriteKeepsTheStoresToItsPage) {
  write_text_file(a / "f", "----");
  const FileDescriptor file = open_file(a / "f", O_RDWR);
  const SharedMapping mapping(file, 4);
  for (char byte = 'a'; byte <= 'z'; ++byte) {
    ASSERT_EQ(pwrite(file.get(), "-", 1, 1), 1);
    const pid_t writer = fork();
    ASSERT_GE(writer, 0);
    while (writer == 0) {
      if (pwrite(file.get(), "w", 1, 1) != 1) _exit(1);
    }
    EXPECT_TRUE(wait_until([&] { return mapping.get_bytes()[1] == 'w'; }));
    mapping.store({&byte, 1});
    kill(writer, SIGKILL);
    // Before Linux 6.6 these can fail while the kernel invalidates the page.
    for (int count = 0; count < 3; ++count) {
      char last_byte = 0;
      std::ignore = pread(file.get(), &last_byte, 1, 3);
    }
    ASSERT_EQ(waitpid(writer, nullptr, 0), writer);
    ASSERT_EQ(mapping.sync(), 0);
    ASSERT_EQ(read_content(b / "f").front(), byte);
  }
}

TEST_F(MountWriteBackTest, StoreOverwritesAVisibleWriteThatHasNotReturned) {
  const std::string data(kMebibyte, 'w');
  const FileDescriptor other_file = open_file(a / "other", O_CREAT | O_WRONLY);
  const auto write_other_file = [&] {
    EXPECT_EQ(pwrite(other_file.get(), data.data(), data.size(), 0), std::ssize(data));
  };
  const std::jthread other_writer = start_loop(write_other_file);
  for (int round = 0; round < 10; ++round) {
    const std::string name = std::to_string(round);
    const FileDescriptor file = create_sparse_file(a / name, data.size());
    {
      const std::jthread writer([&] { EXPECT_EQ(try_write(file, data), 0); });
      const SharedMapping mapping(file, 1);
      const std::atomic_ref first_byte(*mapping.get_address());
      while (first_byte != 'w' && !HasFailure()) std::this_thread::yield();
      usleep(round * 2000);
      first_byte = 's';
    }
    ASSERT_EQ(get_errno(fsync(file.get())), 0);
    ASSERT_EQ(read_content(b / name).substr(0, 2), "sw");
  }
}

TEST_F(MountWriteBackTest, ReadOfAnAppendingDescriptorSeesMappedStores) {
  write_text_file(a / "f", "old");
  const FileDescriptor reader = open_file(a / "f", O_RDWR | O_APPEND);
  const SharedMapping mapping(open_file(a / "f", O_RDWR), 3);
  mapping.store("new");
  EXPECT_EQ(read_content(reader), "new");
}

TEST_F(MountWriteBackTest, DirectReadReturnsNoCachedByteAfterARemoteTruncation) {
  write_text_file(a / "f", std::string(100, 'o'));
  const FileDescriptor reader = open_file(b / "f", O_RDONLY | O_DIRECT);
  void* const address = mmap(nullptr, 1, PROT_READ, MAP_PRIVATE | MAP_POPULATE, reader.get(), 0);
  ASSERT_NE(address, MAP_FAILED);
  munmap(address, 1);
  write_text_file(a / "f", "new");
  std::string data(10, '-');
  EXPECT_EQ(pread(reader.get(), data.data(), data.size(), 0), 3);
  EXPECT_EQ(data, "new-------");
}

}  // namespace
}  // namespace tetherfs::cluster_test
