#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <future>
#include <optional>

#include <gmock/gmock.h>

#include "cluster/mount/support/daemon_pause.h"
#include "cluster/mount/support/mount_data_calls.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/mount/support/shared_mapping.h"
#include "cluster/security/key_commands.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/run_as.h"

namespace tetherfs::cluster_test {
namespace {

using MountDataAccessTest = MountTest;

TEST_F(MountDataAccessTest, GroupMemberUsesAFileOfRootWithRootSquash) {
  if (geteuid() != 0) GTEST_SKIP() << "changing credentials requires root";
  constexpr gid_t kGroup = 3000;
  write_text_file(a / "f", "...");
  ASSERT_EQ(get_errno(chown((a / "f").c_str(), 0, kGroup)), 0);
  ASSERT_EQ(get_errno(chmod((a / "f").c_str(), 0660)), 0);
  const auto config =
      write_config_for_key(*cluster, issue_key(*cluster, "squashed", {"--root-squash"}));
  const TestMount squashed_mount(*cluster, "c", {"--config", config});
  run_as({.uid = 1000, .gid = 1000, .supplementary_groups = {kGroup}}, [&] {
    const FileDescriptor file = open_file(squashed_mount.get_path() / "f", O_RDWR);
    ASSERT_EQ(read_content(file), "...");
    ASSERT_EQ(try_write(file, "w"), 0);
    ASSERT_EQ(get_errno(fsync(file.get())), 0);
    SharedMapping(file, 3).store("m", 1);
  });
  EXPECT_EQ(read_content(a / "f"), "wm.");
}

TEST_F(MountDataAccessTest, ReaderWithRootSquashFillsThePagesOfAnotherUsersWritableDescriptor) {
  if (geteuid() != 0) GTEST_SKIP() << "changing credentials requires root";
  constexpr gid_t kGroup = 3000;
  write_text_file(a / "f", "...");
  ASSERT_EQ(get_errno(chown((a / "f").c_str(), 0, kGroup)), 0);
  ASSERT_EQ(get_errno(chmod((a / "f").c_str(), 0664)), 0);
  const auto config =
      write_config_for_key(*cluster, issue_key(*cluster, "squashed", {"--root-squash"}));
  const TestMount squashed_mount(*cluster, "c", {"--config", config});
  const auto path = squashed_mount.get_path() / "f";
  FileDescriptor writer;
  run_as({.uid = 1000, .gid = kGroup}, [&] { writer = open_file(path, O_RDWR); });
  run_as({.uid = 1001, .gid = 1001}, [&] {
    const FileDescriptor reader = open_file(path, O_RDONLY);
    void* const address = mmap(nullptr, 3, PROT_READ, MAP_PRIVATE, reader.get(), 0);
    ASSERT_NE(address, MAP_FAILED);
    EXPECT_EQ(get_errno(mlock(address, 3)), 0);  // Fails where an access would give SIGBUS.
    munmap(address, 3);
  });
}

TEST_F(MountDataAccessTest, TruncationSucceedsWhileItsNameIsReplaced) {
  const auto client = create_client(*cluster);
  get_value(client->create_file(kRootId, "f"));
  const std::jthread publisher = start_loop([&] {
    ASSERT_TRUE(client->create_file(kRootId, "new"));
    ASSERT_TRUE(client->rename(kRootId, "new", kRootId, "f"));
  });
  for (int round = 0; round < 200; ++round) {
    ASSERT_EQ(get_errno(truncate((b / "f").c_str(), 1)), 0);
    ASSERT_EQ(try_open(b / "f", O_WRONLY | O_TRUNC), 0);
  }
}

class MountUnnamedCallerTest : public MountTest {
 protected:
  MountUnnamedCallerTest() { pid_namespace = PidNamespace::kOwn; }
};

TEST_F(MountUnnamedCallerTest, GroupMemberOpensWithTruncation) {
  constexpr gid_t kGroup = 3000;
  write_text_file(a / "f", "data");
  ASSERT_EQ(get_errno(chown((a / "f").c_str(), 1, kGroup)), 0);
  ASSERT_EQ(get_errno(chmod((a / "f").c_str(), 0660)), 0);
  run_as({.uid = 1000, .gid = 1000, .supplementary_groups = {kGroup}}, [&] {
    // The group is inferred from cached attributes, and a new cluster grants none.
    EXPECT_TRUE(wait_until([&] { return try_open(b / "f", O_WRONLY | O_TRUNC) == 0; }));
  });
  EXPECT_EQ(read_content(a / "f"), "");
}

class MountRefusedWriteBackTest : public MountTest {
 protected:
  MountRefusedWriteBackTest() : MountTest({"--lock-lease-seconds", "2"}) {}

  void SetUp() override {
    MountTest::SetUp();
    if (IsSkipped() || HasFatalFailure()) return;
    write_text_file(a / "f", "a");
    file = open_file(a / "f", O_RDWR);
    ASSERT_EQ(lock_file(file), 0);
    mapping.emplace(file, 1);
    mapping->store("b");
  }

  static int lock_file(const FileDescriptor& descriptor) {
    return get_errno(lockf(descriptor.get(), F_LOCK, 0));
  }

  void expect_released_lock_and_lost_write() const {
    EXPECT_EQ(lock_file(open_file(a / "f", O_RDWR)), 0);
    EXPECT_EQ(try_rename(a / "f", a / "published"), EIO);
    EXPECT_EQ(read_content(b / "f"), "a");
  }

  FileDescriptor file;
  std::optional<SharedMapping> mapping;
};

// The writable open(2) on `b` revokes the daemon of `a`, which evicts the page once it learns of
// that. It stays stopped until close(2) has started the write-back.
TEST_F(MountRefusedWriteBackTest, CloseReportsTheLossAndReleasesLocks) {
  std::future<int> close_error;
  {
    const auto pause = pause_daemon(mount_a->get_pid());
    EXPECT_EQ(lock_file(open_file(b / "f", O_RDWR)), 0);
    const std::string blocked_close = fmt::format("{} {:#x} ", SYS_close, file.get());
    close_error =
        std::async(std::launch::async, [this] { return get_errno(close(file.release())); });
    EXPECT_TRUE(
        wait_until([&] { return has_thread_with(getpid(), "syscall", blocked_close.c_str()); }));
  }
  EXPECT_EQ(close_error.get(), EIO);
  expect_released_lock_and_lost_write();
}

TEST_F(MountRefusedWriteBackTest, CloseAfterTheEvictionReportsTheLossAndReleasesLocks) {
  {
    const auto pause = pause_daemon(mount_a->get_pid());
    EXPECT_EQ(lock_file(open_file(b / "f", O_RDWR)), 0);
  }
  // A system call gets EFAULT where a store gets SIGBUS.
  EXPECT_TRUE(wait_until(
      [&] { return get_errno(syscall(SYS_getrandom, mapping->get_address(), 1, 0)) == EFAULT; }));
  EXPECT_EQ(get_errno(close(file.release())), EIO);
  expect_released_lock_and_lost_write();
}

}  // namespace
}  // namespace tetherfs::cluster_test
