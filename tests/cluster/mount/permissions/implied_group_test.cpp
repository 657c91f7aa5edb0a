// Supplementary groups of a caller outside the daemon's PID namespace.
#include <sys/xattr.h>

#include <gmock/gmock.h>

#include "cluster/mount/support/mount_name_fixture.h"
#include "cluster/support/run_as.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;

const Credentials kMember{.uid = 1001, .gid = 2001, .supplementary_groups = {3000, 3001, 3002}};
const Credentials kNonMember{.uid = 1001, .gid = 2001};

class MountImpliedGroupTest : public MountNameTest {
 protected:
  MountImpliedGroupTest() { pid_namespace = PidNamespace::kOwn; }

  void set_permissions(const char* path, uid_t uid, gid_t gid, mode_t mode) const {
    ASSERT_EQ(get_errno(chown((b / path).c_str(), uid, gid)), 0);
    ASSERT_EQ(get_errno(chmod((b / path).c_str(), mode)), 0);
  }
};

TEST_F(MountImpliedGroupTest, OnlyAMemberChangesAndListsEntries) {
  create_directories({"shared"});
  set_permissions("shared", 0, 3000, 0770);
  run_as(kMember, [&] {
    ASSERT_EQ(try_open(a / "shared/file", O_CREAT), 0);
    EXPECT_EQ(try_link(a / "shared/file", a / "shared/link"), 0);
    fs::create_directory(a / "shared/directory");
    fs::create_symlink("file", a / "shared/symlink");
    for (const char* name : {"file", "directory"}) EXPECT_TRUE(fs::remove(a / "shared" / name));
    EXPECT_THAT(list_names(a / "shared"), testing::UnorderedElementsAre("link", "symlink"));
  });
  run_as(kNonMember, [&] { EXPECT_EQ(try_open(a / "shared/file", O_CREAT), EACCES); });
}

TEST_F(MountImpliedGroupTest, RenameUsesTheGroupsOfAllOperands) {
  create_directories({"old/job", "new"});
  set_permissions("old", 0, 3000, 0775);
  set_permissions("old/job", 0, 3001, 0775);
  set_permissions("new", 0, 3002, 0775);
  run_as(kNonMember, [&] { EXPECT_EQ(try_rename(a / "old/job", a / "new/job"), EACCES); });
  run_as(kMember, [&] { EXPECT_EQ(try_rename(a / "old/job", a / "new/job"), 0); });
}

TEST_F(MountImpliedGroupTest, MemberChangesTheContentOfAFile) {
  write_text_file(b / "file", "");
  set_permissions("file", 0, 3000, 0660);
  const fs::path path = a / "file";
  run_as(kMember, [&] {
    write_text_file(path, "data");
    EXPECT_EQ(get_errno(truncate(path.c_str(), 2)), 0);
    EXPECT_EQ(read_text_file(path), "da");
    EXPECT_EQ(get_errno(utimensat(AT_FDCWD, path.c_str(), nullptr, 0)), 0);
    EXPECT_EQ(get_errno(setxattr(path.c_str(), "user.key", "v", 1, 0)), 0);
    EXPECT_EQ(getxattr(path.c_str(), "user.key", nullptr, 0), 1);
  });
}

TEST_F(MountImpliedGroupTest, OnlyAMemberSetsTheGroupAndSetgid) {
  write_text_file(b / "file", "");
  set_permissions("file", kMember.uid, kMember.gid, 0644);
  const fs::path path = a / "file";
  run_as(kNonMember, [&] { EXPECT_EQ(get_errno(chown(path.c_str(), -1, 3000)), EPERM); });
  run_as(kMember, [&] { EXPECT_EQ(get_errno(chown(path.c_str(), -1, 3000)), 0); });
  const auto set_setgid = [&] { EXPECT_EQ(get_errno(chmod(path.c_str(), 02755)), 0); };
  run_as(kNonMember, set_setgid);
  EXPECT_EQ(get_stat(b / "file").st_mode & ALLPERMS, 0755);
  run_as(kMember, set_setgid);
  EXPECT_EQ(get_stat(b / "file").st_mode & ALLPERMS, 02755);
}

// The owner passes the kernel's check without the group.
TEST_F(MountImpliedGroupTest, TruncationByAMemberClearsSetgid) {
  write_text_file(b / "file", "data");
  set_permissions("file", kMember.uid, 3000, 02660);
  ASSERT_EQ(get_stat(a / "file").st_mode & ALLPERMS, 02660);
  run_as(kMember, [&] { ASSERT_EQ(get_errno(truncate((a / "file").c_str(), 0)), 0); });
  EXPECT_EQ(get_stat(b / "file").st_mode & ALLPERMS, 0660);
}

// The kernel checks no permission for this attribute.
TEST_F(MountImpliedGroupTest, AcceptanceImpliesNoGroup) {
  const auto accept_file = [&](const Credentials& user) {
    int error = 0;
    run_as(user, [&] {
      error = get_errno(setxattr((a / "file").c_str(), "system.tetherfs.accept", "", 0, 0));
    });
    return error;
  };
  write_text_file(b / "file", "");
  set_permissions("file", 1002, 3000, 0660);
  EXPECT_EQ(accept_file(kNonMember), EACCES);
  EXPECT_EQ(accept_file({.uid = 1001, .gid = 3000}), 0);
  EXPECT_EQ(accept_file({.uid = 1002, .gid = 2001}), 0);
  set_permissions("file", 1002, 3000, 0606);
  EXPECT_EQ(accept_file(kMember), EACCES);
}

}  // namespace
}  // namespace tetherfs::cluster_test
