// Expected failures for names, handles and permissions on a mount.
#include <gmock/gmock.h>

#include "cluster/known_issues/known_issue.h"
#include "cluster/mount/support/daemon_pause.h"
#include "cluster/mount/support/kernel_handle.h"
#include "cluster/mount/support/mount_name_fixture.h"
#include "cluster/support/run_as.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;

const Credentials kUser{.uid = 1001, .gid = 2001};

class KnownIssueNameTest : public MountNameTest {};

TEST_F(KnownIssueNameTest, GetcwdGivesTheOldPathAfterARemoteMove) {
  create_directories({"old"});
  run_in_directory(a / "old", [&] {
    const auto pause = pause_daemon(mount_a->get_pid());
    fs::rename(b / "old", b / "new");
    expect_known_issue(get_working_directory() == a / "old", "getcwd gives the old path");
  });
}

TEST_F(KnownIssueNameTest, LookupOfAnOldNameDetachesTheMountsInside) {
  create_directories({"old", "new", "source"});
  expect_known_issue_in_any_round("the mount is detached", [&](const std::string& name) {
    fs::create_directories(b / "old" / name / "scratch");
    const auto scratch = create_bind_mount(b / "source", a / "old" / name / "scratch");
    fs::rename(b / "old" / name, b / "new" / name);
    EXPECT_EQ(try_stat(a / "old" / name), ENOENT);
    // EINVAL means that the directory exists and is no mount point.
    return get_errno(umount2((a / "new" / name / "scratch").c_str(), MNT_DETACH)) == EINVAL;
  });
}

TEST_F(KnownIssueNameTest, SecondInodeMakesGetcwdFailInTheFirst) {
  create_directories({"old/job", "new"});
  run_in_directory(a / "old/job", [&] {
    move_to_second_inode("old/job", "new/job");
    expect_known_issue(get_working_directory() == std::generic_category().message(ENOENT),
                       "getcwd gives ENOENT");
  });
}

TEST_F(KnownIssueNameTest, NewOwnerCannotFchmodAnEarlierDescriptor) {
  write_text_file(b / "file", "");
  const FileDescriptor file = open_file(a / "file", O_RDONLY);
  const auto pause = pause_daemon(mount_a->get_pid());
  ASSERT_EQ(get_errno(chown((b / "file").c_str(), kUser.uid, kUser.gid)), 0);
  run_as(kUser, [&] {
    expect_known_issue(get_errno(fchmod(file.get(), 0600)) == EPERM, "fchmod gives EPERM");
  });
}

TEST_F(KnownIssueNameTest, WriteOfAMemberThroughAnotherUsersDescriptorClearsALaterSetgid) {
  write_text_file(b / "file", "data");
  ASSERT_EQ(get_errno(chown((b / "file").c_str(), 0, 3000)), 0);
  // The daemon would count the opener as a member if the group could write.
  ASSERT_EQ(get_errno(chmod((b / "file").c_str(), 0606)), 0);
  FileDescriptor file;
  run_as(kUser, [&] { file = open_file(a / "file", O_WRONLY); });
  ASSERT_EQ(get_errno(chmod((a / "file").c_str(), 02666)), 0);
  ASSERT_EQ(get_stat(b / "file").st_mode & ALLPERMS, 02666);
  run_as({.uid = 1002, .gid = 3000}, [&] {
    ASSERT_EQ(try_write(file, "x"), 0);
    file = {};
  });
  ASSERT_EQ(read_content(b / "file"), "xata");
  expect_known_issue((get_stat(b / "file").st_mode & ALLPERMS) == 0666, "the write clears setgid");
}

class KnownIssuePidNamespaceTest : public MountNameTest {
 protected:
  KnownIssuePidNamespaceTest() { pid_namespace = PidNamespace::kOwn; }
};

// The rename gets the kernel's rename lock between the two moves that update the path of `inner`.
TEST_F(KnownIssuePidNamespaceTest, RenameBelowAFormerDescendantGivesEinval) {
  create_directories({"locked", "unrelated"});
  expect_known_issue_in_any_round("rename gives EINVAL", [&](const std::string& name) {
    fs::create_directories(b / name / "outer/middle/inner");
    fs::create_directories(b / name / "side/other");
    const FileDescriptor base = open_file(a / name, O_RDONLY);
    const FileDescriptor inner = open_file(a / name / "outer/middle/inner", O_RDONLY);
    const FileDescriptor other = open_file(a / name / "side/other", O_RDONLY);
    fs::rename(b / name / "side/other", b / name / "other");
    fs::rename(b / name / "outer/middle", b / name / "other/middle");
    const std::jthread other_caller([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) EXPECT_EQ(try_stat(a / "unrelated"), 0);
    });
    int error = 0;
    run_with_overtaking_change(
        [&] { error = get_errno(renameat(base.get(), "outer", inner.get(), "outer")); }, [] {});
    return error == EINVAL;
  });
}

TEST_F(KnownIssuePidNamespaceTest, SigkillDoesNotEndABlockedCall) {
  expect_known_issue_in_any_round("the killed caller stays blocked", [&](const std::string& name) {
    cluster->pause_server(1);
    // The creation needs the server even if the cache answers the upcalls before it.
    Process caller({"mkdir", a / name});
    EXPECT_TRUE(wait_until([&] { return is_waiting_for_daemon(caller.get_pid()); }));
    // The kernel would cancel an upcall that the daemon has not read.
    std::this_thread::sleep_for(std::chrono::milliseconds(500));
    kill(caller.get_pid(), SIGKILL);
    const bool has_exited =
        wait_until([&] { return !is_process_running(caller.get_pid()); }, std::chrono::seconds(7));
    cluster->resume_server(1);
    return !has_exited;
  });
}

}  // namespace
}  // namespace tetherfs::cluster_test
