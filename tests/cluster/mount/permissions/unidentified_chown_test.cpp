// chown(2) by a caller outside the daemon's PID namespace.
#include "cluster/known_issues/known_issue.h"
#include "cluster/mount/support/mount_name_fixture.h"
#include "cluster/support/run_as.h"

namespace tetherfs::cluster_test {
namespace {

class MountUnidentifiedChownTest : public MountNameTest {
 protected:
  MountUnidentifiedChownTest() { pid_namespace = PidNamespace::kOwn; }

  void create_file(mode_t mode) const {
    write_text_file(b / "file", "");
    ASSERT_EQ(get_errno(chmod((b / "file").c_str(), mode)), 0);
  }

  [[nodiscard]] int try_empty_chown() const {
    int error = 0;
    run_as(member, [&] { error = get_errno(chown((a / "file").c_str(), -1, -1)); });
    return error;
  }

  const Credentials member{.uid = 1001, .gid = 2001, .supplementary_groups = {0}};
};

TEST_F(MountUnidentifiedChownTest, NonOwnerIsRefusedOnlyIfTheModeWouldChange) {
  for (const auto& [mode, expected_error] :
       {std::pair(04777, EPERM), {02755, EPERM}, {02644, 0}, {0755, 0}}) {
    create_file(mode);
    EXPECT_EQ(try_empty_chown(), expected_error) << "mode " << std::oct << mode;
    EXPECT_EQ(get_stat(b / "file").st_mode & ALLPERMS, mode);
  }
}

TEST_F(MountUnidentifiedChownTest, FallocateByANonOwnerClearsSetuid) {
  create_file(04777);
  run_as(member, [&] {
    EXPECT_EQ(get_errno(fallocate(open_file(a / "file", O_WRONLY).get(), 0, 0, 1)), 0);
  });
  EXPECT_EQ(get_stat(b / "file").st_mode & ALLPERMS, 0777);
}

TEST_F(MountUnidentifiedChownTest, NewOwnerCanFchmodAfterAChownThroughAnotherName) {
  create_file(0644);
  const FileDescriptor file = open_file(a / "file", O_RDONLY);
  ASSERT_EQ(try_link(b / "file", b / "link"), 0);
  for (const uid_t uid : {1001, 1002, 1003}) {
    ASSERT_EQ(get_errno(chown((a / "link").c_str(), uid, uid)), 0);
    run_as({.uid = uid, .gid = uid}, [&] { EXPECT_EQ(get_errno(fchmod(file.get(), 0600)), 0); });
  }
}

using KnownIssueUnidentifiedChownTest = MountUnidentifiedChownTest;

TEST_F(KnownIssueUnidentifiedChownTest, NonOwnerIsNotRefusedWhileTheFileIsOpen) {
  create_file(04777);
  const FileDescriptor file = open_file(a / "file", O_WRONLY);
  ASSERT_TRUE(file.is_open());
  const int error = try_empty_chown();
  ASSERT_EQ(get_stat(b / "file").st_mode & ALLPERMS, 04777);
  expect_known_issue(error == 0, "chown returns 0");
}

}  // namespace
}  // namespace tetherfs::cluster_test
