// Changes of attributes on a mount whose idle descriptor a rerun has revoked.
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <gmock/gmock.h>

#include "cluster/known_issues/known_issue.h"
#include "cluster/mount/support/daemon_pause.h"
#include "cluster/mount/support/guard_end.h"
#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/mount_fixture.h"

namespace tetherfs::cluster_test {
namespace {

class RevokedDescriptorTest : public MountTest {
 protected:
  // The daemon of `a` does not learn of the revocation.
  FileDescriptor open_revoked_descriptor() {
    write_text_file(b / "out", "first");
    FileDescriptor file = open_file(a / "out", O_WRONLY);
    {
      const auto pause = pause_daemon(mount_a->get_pid());
      write_text_file(b / "out", "rerun");
    }
    wait_for_guard_end(a, b);
    EXPECT_EQ(read_content(a / "out"), "rerun");
    return file;
  }

  mode_t read_mode() { return get_stat(b / "out").st_mode & ALLPERMS; }
};

class IdentifiedRevokedDescriptorTest : public RevokedDescriptorTest {
 protected:
  IdentifiedRevokedDescriptorTest() { pid_namespace = PidNamespace::kShared; }
};

TEST_F(RevokedDescriptorTest, ChangesNoAttributeOfTheRerun) {
  const FileDescriptor file = open_revoked_descriptor();
  const timespec change_time = get_stat(b / "out").st_ctim;
  EXPECT_EQ(get_errno(fsetxattr(file.get(), "user.sum", "old", 3, 0)), EIO);
  EXPECT_EQ(get_errno(fchmod(file.get(), 0600)), EIO);
  EXPECT_EQ(get_errno(fchown(file.get(), getuid(), getgid())), EIO);
  EXPECT_EQ(get_errno(futimens(file.get(), nullptr)), EIO);
  EXPECT_EQ(get_errno(fremovexattr(file.get(), "user.sum")), EIO);
  EXPECT_EQ(get_stat(b / "out").st_ctim.tv_nsec, change_time.tv_nsec);
  const FileDescriptor later_file = open_file(a / "out", O_WRONLY);
  EXPECT_EQ(get_errno(fchmod(later_file.get(), 0640)), 0);
  EXPECT_EQ(read_mode(), 0640);
}

TEST_F(IdentifiedRevokedDescriptorTest, FailsNoChangeByNameOrThroughAReadOnlyDescriptor) {
  const FileDescriptor file = open_revoked_descriptor();
  EXPECT_EQ(get_errno(chmod((a / "out").c_str(), 0600)), 0);
  EXPECT_EQ(get_errno(setxattr((a / "out").c_str(), "user.sum", "new", 3, 0)), 0);
  EXPECT_EQ(get_errno(fchmod(open_file(a / "out", O_RDONLY).get(), 0640)), 0);
  EXPECT_EQ(get_errno(fchmod(file.get(), 0666)), EIO);
  EXPECT_EQ(read_mode(), 0640);
}

TEST_F(IdentifiedRevokedDescriptorTest, FailsNoTruncationByName) {
  const FileDescriptor file = open_revoked_descriptor();
  EXPECT_EQ(get_errno(truncate((a / "out").c_str(), 2)), 0);
  EXPECT_EQ(get_errno(ftruncate(file.get(), 1)), EIO);
  EXPECT_EQ(read_content(b / "out"), "re");
}

TEST_F(IdentifiedRevokedDescriptorTest, ChangesNoAttributeBesideTheDescriptorOfAnotherProcess) {
  const FileDescriptor file = open_revoked_descriptor();
  const Process writer({"bash", "-c", R"(exec 3>>"$0" && echo >&3 && exec sleep 100)", a / "out"});
  ASSERT_TRUE(wait_until([&] { return read_content(b / "out") == "rerun\n"; }));
  const timespec change_time = get_stat(b / "out").st_ctim;
  EXPECT_EQ(get_errno(fchmod(file.get(), 0600)), EIO);
  EXPECT_EQ(get_errno(fsetxattr(file.get(), "user.sum", "old", 3, 0)), EIO);
  EXPECT_EQ(get_stat(b / "out").st_ctim.tv_nsec, change_time.tv_nsec);
  EXPECT_EQ(get_errno(chmod((a / "out").c_str(), 0640)), 0);
  // touch(1) calls futimens(2) on a writable descriptor of its own.
  EXPECT_EQ(run_command({"touch", a / "out"}).exit_status, 0);
}

using KnownIssueReopenedFileTest = IdentifiedRevokedDescriptorTest;

TEST_F(KnownIssueReopenedFileTest, RevokedDescriptorOfTheSameProcessChangesTheRerun) {
  const FileDescriptor file = open_revoked_descriptor();
  ASSERT_EQ(get_errno(fchmod(file.get(), 0600)), EIO);
  const FileDescriptor later_file = open_file(a / "out", O_WRONLY);
  expect_known_issue(fchmod(file.get(), 0600) == 0 && read_mode() == 0600, "the mode is changed");
}

TEST_F(KnownIssueReopenedFileTest, ValidDescriptorThatAnotherProcessHasOpenedFails) {
  const FileDescriptor revoked_file = open_revoked_descriptor();
  ASSERT_EQ(get_errno(fchmod(revoked_file.get(), 0600)), EIO);
  const Process writer({"bash", "-c", R"(exec 3>>"$0" && echo >&3 && exec sleep 300)", a / "out"});
  ASSERT_TRUE(wait_until([&] { return read_content(b / "out") == "rerun\n"; }));
  const FileDescriptor process(static_cast<int>(syscall(SYS_pidfd_open, writer.get_pid(), 0)));
  ASSERT_TRUE(process.is_open());
  const FileDescriptor valid_file(static_cast<int>(syscall(SYS_pidfd_getfd, process.get(), 3, 0)));
  if (!valid_file.is_open() && errno == EPERM) GTEST_SKIP() << "pidfd_getfd(2) is not permitted";
  ASSERT_EQ(try_write(valid_file, "line"), 0);
  ASSERT_EQ(get_errno(fsync(valid_file.get())), 0);
  expect_known_issue(get_errno(fchmod(valid_file.get(), 0600)) == EIO, "fchmod gives EIO");
}

class UnidentifiedRevokedDescriptorTest : public RevokedDescriptorTest {
 protected:
  UnidentifiedRevokedDescriptorTest() { pid_namespace = PidNamespace::kOwn; }
};
using KnownIssueRevokedDescriptorTest = UnidentifiedRevokedDescriptorTest;

TEST_F(KnownIssueRevokedDescriptorTest, FailsAnUnidentifiedChangeByName) {
  const FileDescriptor file = open_revoked_descriptor();
  ASSERT_EQ(get_errno(fchmod(file.get(), 0666)), EIO);
  expect_known_issue(get_errno(chmod((a / "out").c_str(), 0600)) == EIO, "chmod gives EIO");
}

}  // namespace
}  // namespace tetherfs::cluster_test
