#include <sys/mman.h>
#include <unistd.h>

#include <csignal>

#include <gmock/gmock.h>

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
};

TEST_F(MountRefusedWriteBackTest, CloseReportsTheLossAndReleasesLocks) {
  const auto lock_file = [](const FileDescriptor& file) {
    return get_errno(lockf(file.get(), F_LOCK, 0));
  };
  write_text_file(a / "f", "a");
  FileDescriptor file = open_file(a / "f", O_RDWR);
  ASSERT_EQ(lock_file(file), 0);
  const SharedMapping mapping(file, 1);
  mapping.store("b");
  kill(mount_a->get_pid(), SIGSTOP);
  EXPECT_EQ(lock_file(open_file(b / "f", O_RDWR)), 0);
  kill(mount_a->get_pid(), SIGCONT);
  mapping.store("c");
  EXPECT_EQ(get_errno(close(file.release())), EIO);
  EXPECT_EQ(lock_file(open_file(a / "f", O_RDWR)), 0);
  EXPECT_EQ(try_rename(a / "f", a / "published"), EIO);
}

}  // namespace
}  // namespace tetherfs::cluster_test
