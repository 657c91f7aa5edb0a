// Expected failures for names, handles and permissions on a mount.
#include <gmock/gmock.h>

#include "cluster/known_issues/known_issue.h"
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
    fs::rename(b / "old", b / "new");
    expect_known_race(get_working_directory() == a / "old", "getcwd gives the old path");
  });
}

TEST_F(KnownIssueNameTest, LookupOfAnOldNameDetachesTheMountsInside) {
  create_directories({"old/scratch", "source"});
  const auto scratch = create_bind_mount(b / "source", a / "old/scratch");
  fs::rename(b / "old", b / "new");
  ASSERT_EQ(try_stat(a / "old"), ENOENT);
  ASSERT_EQ(try_stat(a / "new/scratch"), 0);
  expect_known_race(!is_mounted(a / "new/scratch"), "the mount is detached");
}

TEST_F(KnownIssueNameTest, SecondInodeMakesGetcwdFailInTheFirst) {
  create_directories({"old/job", "new"});
  run_in_directory(a / "old/job", [&] {
    move_to_second_inode("old/job", "new/job");
    expect_known_issue(get_working_directory() == std::generic_category().message(ENOENT),
                       "getcwd gives ENOENT");
  });
}

TEST_F(KnownIssueNameTest, HandleOfANinthInodeIsStaleOnAnotherMount) {
  create_directories({"0/job", "1"});
  std::vector<FileDescriptor> inodes;
  for (int count = 0; count < 8; ++count) {
    const std::string source = fmt::format("{}/job", count);
    inodes.push_back(open_file(a / source, O_PATH));
    fs::create_directory(b / std::to_string(count + 1));
    move_to_second_inode(source, fmt::format("{}/job", count + 1));
  }
  expect_known_issue(get_errno(KernelHandle(a / "8/job").open_on(b).get()) == ESTALE,
                     "the handle is stale");
}

TEST_F(KnownIssueNameTest, HandleOfARemovedFileOpensAsAPath) {
  write_text_file(b / "file", "");
  const FileDescriptor cached_inode = open_file(a / "file", O_PATH);
  KernelHandle handle(a / "file");
  fs::remove(b / "file");
  expect_known_issue(handle.open_on(open_file(a, O_RDONLY), O_PATH).is_open(),
                     "the handle opens with O_PATH");
}

TEST_F(KnownIssueNameTest, LinkFailsIfALocalUnlinkRemovesItsReplacedSource) {
  for (const char* name : {"source", "replacement"}) write_text_file(b / name, "");
  fs::create_hard_link(b / "source", b / "link");
  int error = 0;
  run_with_overtaking_change([&] { error = try_link(a / "source", a / "locked/target"); },
                             [&] {
                               fs::rename(b / "replacement", b / "source");
                               fs::remove(a / "link");
                             });
  expect_known_race(error == ENOENT, "link gives ENOENT");
}

TEST_F(KnownIssueNameTest, RemovedFileCannotBeReopenedThroughAPathDescriptor) {
  write_text_file(b / "file", "");
  const FileDescriptor file = open_file(a / "file", O_PATH);
  ASSERT_TRUE(file.is_open());
  ASSERT_TRUE(std::filesystem::remove(b / "file"));
  const std::string link = fmt::format("/proc/self/fd/{}", file.get());
  expect_known_issue(get_errno(open_file(link, O_RDONLY).get()) == ESTALE, "open gives ESTALE");
}

TEST_F(KnownIssueNameTest, RenameBetweenLinksOfOneFileNeedsWritePermission) {
  ASSERT_EQ(get_errno(mkdir((b / "directory").c_str(), 0555)), 0);
  write_text_file(b / "directory/first", "");
  ASSERT_EQ(try_link(b / "directory/first", b / "directory/second"), 0);
  const FileDescriptor directory = open_file(a / "directory", O_RDONLY);
  int error = 0;
  run_as({.uid = 1001, .gid = 2001}, [&] {
    ASSERT_EQ(get_errno(faccessat(directory.get(), ".", X_OK, AT_EACCESS)), 0);
    error = get_errno(renameat(directory.get(), "first", directory.get(), "second"));
  });
  expect_known_issue(error == EACCES, "rename gives EACCES");
}

TEST_F(KnownIssueNameTest, NewOwnerCannotFchmodAnEarlierDescriptor) {
  write_text_file(b / "file", "");
  const FileDescriptor file = open_file(a / "file", O_RDONLY);
  ASSERT_EQ(get_errno(chown((b / "file").c_str(), kUser.uid, kUser.gid)), 0);
  run_as(kUser, [&] {
    expect_known_race(get_errno(fchmod(file.get(), 0600)) == EPERM, "fchmod gives EPERM");
  });
}

class KnownIssuePidNamespaceTest : public MountNameTest {
 protected:
  KnownIssuePidNamespaceTest() { pid_namespace = PidNamespace::kOwn; }
};

TEST_F(KnownIssuePidNamespaceTest, ParentOfAMovedDirectoryIsStaleWhileTheRenameLockIsTaken) {
  create_directories({"old/job", "new"});
  const FileDescriptor job = open_file(a / "old/job", O_RDONLY);
  const RenameLockHolder lock(*cluster, a);
  fs::rename(b / "old/job", b / "new/job");
  expect_known_issue(try_stat(make_relative_path(job, "..")) == ESTALE, "\"..\" gives ESTALE");
}

TEST_F(KnownIssuePidNamespaceTest, SigkillDoesNotEndABlockedCall) {
  cluster->pause_server(1);
  // The creation needs the server even if the cache answers the upcalls before it.
  Process caller({"mkdir", a / "blocked"});
  const fs::path wait_channel = fmt::format("/proc/{}/wchan", caller.get_pid());
  std::ignore = wait_until([&] { return read_text_file(wait_channel) == "request_wait_answer"; },
                           std::chrono::seconds(5));
  // The kernel would cancel an upcall that the daemon has not read.
  std::this_thread::sleep_for(std::chrono::milliseconds(500));
  kill(caller.get_pid(), SIGKILL);
  const bool has_exited =
      wait_until([&] { return !is_process_running(caller.get_pid()); }, std::chrono::seconds(7));
  cluster->resume_server(1);
  expect_known_race(!has_exited, "the killed caller stays blocked");
}

}  // namespace
}  // namespace tetherfs::cluster_test
