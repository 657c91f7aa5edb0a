// Mount b changes state that the kernel of mount a reads without an upcall.
#include <sys/mount.h>

#include "cluster/mount/support/mount_name_fixture.h"
#include "cluster/support/run_as.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;

using MountPollingTest = MountNameTest;

TEST_F(MountPollingTest, WorkingDirectoryOfAnIdleProcessFollowsMovesAndARemoval) {
  create_directories({"old/job", "new"});
  const Process job({"sh", "-c", R"(cd "$1" && exec sleep 600)", "job", a / "old/job"});
  const auto expect_path = [&](const fs::path& expected_path) {
    const fs::path link = fmt::format("/proc/{}/cwd", job.get_pid());
    EXPECT_TRUE(wait_until([&] { return fs::read_symlink(link) == expected_path; }))
        << expected_path;
  };
  expect_path(a / "old/job");
  fs::rename(b / "old/job", b / "new/job");
  expect_path(a / "new/job");
  fs::rename(b / "new", b / "renamed");
  expect_path(a / "renamed/job");
  fs::remove(b / "renamed/job");
  expect_path(a / "renamed/job (deleted)");
}

TEST_F(MountPollingTest, MountInsideAMovedDirectorySurvivesALaterLookupOfTheOldName) {
  create_directories({"old/scratch", "source", "parent"});
  const auto scratch = create_bind_mount(b / "source", a / "old/scratch");
  fs::rename(b / "old", b / "parent/new");
  EXPECT_TRUE(wait_until([&] { return is_mounted(a / "parent/new/scratch"); }));
  EXPECT_EQ(try_stat(a / "old"), ENOENT);
  EXPECT_EQ(get_errno(umount2((a / "parent/new/scratch").c_str(), MNT_DETACH)), 0);
}

TEST_F(MountPollingTest, PollDetachesNoMountAfterARotation) {
  create_directories({"run/old", "next/new", "source"});
  const auto run = create_bind_mount(b / "source", a / "run/old");
  const auto next = create_bind_mount(b / "source", a / "next/new");
  fs::rename(b / "run", b / "previous");
  fs::rename(b / "next", b / "run");
  for (const fs::path& mountpoint : {a / "run/new", a / "previous/old"}) {
    ASSERT_TRUE(wait_until([&] { return is_mounted(mountpoint); })) << mountpoint;
    EXPECT_EQ(get_errno(umount2(mountpoint.c_str(), MNT_DETACH)), 0);
  }
}

TEST_F(MountPollingTest, MountFollowsAMoveIntoANewDirectoryWithTheOldName) {
  create_directories({"run/scratch", "next", "source"});
  const auto scratch = create_bind_mount(b / "source", a / "run/scratch");
  fs::rename(b / "run", b / "next/old");
  fs::rename(b / "next", b / "run");
  ASSERT_TRUE(wait_until([&] { return is_mounted(a / "run/old/scratch"); }));
  EXPECT_EQ(get_errno(umount2((a / "run/old/scratch").c_str(), MNT_DETACH)), 0);
}

TEST_F(MountPollingTest, MountsFollowAnExchange) {
  create_directories({"left/first", "right/second", "source"});
  const auto first = create_bind_mount(b / "source", a / "left/first");
  const auto second = create_bind_mount(b / "source", a / "right/second");
  ASSERT_EQ(try_rename(b / "left", b / "right", RENAME_EXCHANGE), 0);
  ASSERT_TRUE(
      wait_until([&] { return is_mounted(a / "right/first") && is_mounted(a / "left/second"); }));
  for (const fs::path& mountpoint : {a / "right/first", a / "left/second"}) {
    EXPECT_EQ(get_errno(umount2(mountpoint.c_str(), MNT_DETACH)), 0);
  }
}

TEST_F(MountPollingTest, PollUpdatesTheOwnerAfterAChmodAndAMove) {
  const Credentials new_owner{.uid = 1001, .gid = 2001};
  create_directories({"old"});
  const FileDescriptor directory = open_file(a / "old", O_RDONLY);
  const Process job({"sh", "-c", R"(cd "$1" && exec sleep 600)", "job", a / "old"});
  const fs::path link = fmt::format("/proc/{}/cwd", job.get_pid());
  ASSERT_TRUE(wait_until([&] { return fs::read_symlink(link) == a / "old"; }));
  fs::permissions(b / "old", fs::perms::all);
  fs::rename(b / "old", b / "new");
  ASSERT_TRUE(wait_until([&] { return fs::read_symlink(link) == a / "new"; }));
  ASSERT_EQ(get_errno(chown((b / "new").c_str(), new_owner.uid, new_owner.gid)), 0);
  run_as(new_owner,
         [&] { EXPECT_TRUE(wait_until([&] { return fchmod(directory.get(), 0711) == 0; })); });
}

TEST_F(MountPollingTest, NewOwnerCanFchmodAnEarlierDescriptor) {
  const Credentials new_owner{.uid = 1001, .gid = 2001};
  write_text_file(b / "file", "");
  create_directories({"directory"});
  for (const char* name : {"file", "directory", "."}) {
    const FileDescriptor object = open_file(a / name, O_RDONLY);
    ASSERT_EQ(get_errno(chown((b / name).c_str(), new_owner.uid, new_owner.gid)), 0);
    run_as(new_owner, [&] {
      EXPECT_TRUE(wait_until([&] { return fchmod(object.get(), 0711) == 0; })) << name;
    });
    EXPECT_EQ(get_stat(b / name).st_mode & ALLPERMS, 0711);
  }
}

TEST_F(MountPollingTest, NewOwnerCanChmodTheMountpoint) {
  const Credentials new_owner{.uid = 1001, .gid = 2001};
  ASSERT_EQ(get_errno(chown(b.c_str(), new_owner.uid, new_owner.gid)), 0);
  run_as(new_owner, [&] { EXPECT_TRUE(wait_until([&] { return chmod(a.c_str(), 0711) == 0; })); });
}

}  // namespace
}  // namespace tetherfs::cluster_test
