// The limits on names and handles that docs/posix.md states.
#include <gmock/gmock.h>

#include "cluster/known_issues/known_issue.h"
#include "cluster/mount/support/kernel_handle.h"
#include "cluster/mount/support/mount_name_fixture.h"
#include "cluster/support/run_as.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;

using MountNameLimitTest = MountNameTest;
using KnownIssueNameLimitTest = MountNameTest;

TEST_F(KnownIssueNameLimitTest, HandleOfANinthInodeIsStaleOnAnotherMount) {
  create_directories({"0/job", "1"});
  std::vector<FileDescriptor> inodes;
  for (int count = 0; count < 8; ++count) {
    const std::string source = fmt::format("{}/job", count);
    inodes.push_back(open_file(a / source, O_PATH));
    fs::create_directory(b / std::to_string(count + 1));
    move_to_second_inode(source, fmt::format("{}/job", count + 1));
  }
  expect_known_issue(get_errno(KernelHandle(a / "8/job").open_on(b).get()) == ESTALE,
                     "the handle of a directory that has a name gives ESTALE");
}

TEST_F(MountNameLimitTest, HandleOfARemovedFileOpensAsAPath) {
  write_text_file(b / "file", "");
  const FileDescriptor cached_inode = open_file(a / "file", O_PATH);
  KernelHandle handle(a / "file");
  fs::remove(b / "file");
  const FileDescriptor file = handle.open_on(open_file(a, O_RDONLY), O_PATH);
  struct stat status{};
  ASSERT_EQ(get_errno(fstat(file.get(), &status)), 0);
  EXPECT_EQ(status.st_nlink, 0);
}

TEST_F(MountNameLimitTest, LinkMayFailIfALocalUnlinkRemovesItsReplacedSource) {
  for (const char* name : {"source", "replacement"}) write_text_file(b / name, "");
  fs::create_hard_link(b / "source", b / "link");
  int error = 0;
  run_with_overtaking_change([&] { error = try_link(a / "source", a / "locked/target"); },
                             [&] {
                               fs::rename(b / "replacement", b / "source");
                               fs::remove(a / "link");
                             });
  EXPECT_THAT(error, testing::AnyOf(0, ENOENT));
  EXPECT_EQ(try_stat(b / "locked/target"), error);
}

TEST_F(MountNameLimitTest, RemovedFileCannotBeReopenedThroughAPathDescriptor) {
  write_text_file(b / "file", "");
  const FileDescriptor file = open_file(a / "file", O_PATH);
  ASSERT_TRUE(file.is_open());
  ASSERT_TRUE(std::filesystem::remove(b / "file"));
  const std::string link = fmt::format("/proc/self/fd/{}", file.get());
  EXPECT_EQ(get_errno(open_file(link, O_RDONLY).get()), ESTALE);
}

TEST_F(MountNameLimitTest, RenameBetweenLinksOfOneFileNeedsWritePermission) {
  ASSERT_EQ(get_errno(mkdir((b / "directory").c_str(), 0555)), 0);
  write_text_file(b / "directory/first", "");
  ASSERT_EQ(try_link(b / "directory/first", b / "directory/second"), 0);
  const FileDescriptor directory = open_file(a / "directory", O_RDONLY);
  int error = 0;
  run_as({.uid = 1001, .gid = 2001}, [&] {
    ASSERT_EQ(get_errno(faccessat(directory.get(), ".", X_OK, AT_EACCESS)), 0);
    error = get_errno(renameat(directory.get(), "first", directory.get(), "second"));
  });
  EXPECT_EQ(error, EACCES);
}

class MountPidNamespaceLimitTest : public MountNameTest {
 protected:
  MountPidNamespaceLimitTest() { pid_namespace = PidNamespace::kOwn; }
};

TEST_F(MountPidNamespaceLimitTest, ParentOfAMovedDirectoryIsStaleWhileTheRenameLockIsTaken) {
  create_directories({"old/job", "new"});
  const FileDescriptor job = open_file(a / "old/job", O_RDONLY);
  const RenameLockHolder lock(*cluster, a);
  fs::rename(b / "old/job", b / "new/job");
  EXPECT_EQ(try_stat(make_relative_path(job, "..")), ESTALE);
}

}  // namespace
}  // namespace tetherfs::cluster_test
