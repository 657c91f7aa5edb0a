// A lookup under the kernel's locks gives a second inode to a directory that mount b has moved.
#include <sys/file.h>

#include "cluster/known_issues/known_issue.h"
#include "cluster/mount/support/kernel_handle.h"
#include "cluster/mount/support/mount_name_fixture.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;

class MountDirectoryAliasTest : public MountNameTest {
 protected:
  // Locks `path` on mount b, and returns the errno value of a second lock through mount a's handle.
  [[nodiscard]] int try_second_lock(const fs::path& path) const {
    const FileDescriptor first = open_file(b / path, O_RDONLY);
    EXPECT_EQ(get_errno(flock(first.get(), LOCK_EX)), 0);
    const FileDescriptor second = KernelHandle(a / path).open_on(b);
    return get_errno(flock(second.get(), LOCK_EX | LOCK_NB));
  }
};

TEST_F(MountDirectoryAliasTest, RenameOfAMovedDirectoryLeavesOneInode) {
  create_directories({"old/job", "new"});
  run_in_directory(a / "old/job", [&] {
    fs::rename(b / "old/job", b / "new/job");
    fs::rename(a / "new/job", a / "job");
    EXPECT_EQ(try_second_lock("job"), EAGAIN);
  });
}

using KnownIssueDirectoryAliasTest = MountDirectoryAliasTest;

TEST_F(KnownIssueDirectoryAliasTest, HandleOfASecondInodeHasSeparateLocksOnAnotherMount) {
  create_directories({"old/job", "new"});
  const FileDescriptor first_inode = open_file(a / "old/job", O_PATH);
  move_to_second_inode("old/job", "new/job");
  expect_known_issue(try_second_lock("new/job") == 0, "flock is granted twice");
}

}  // namespace
}  // namespace tetherfs::cluster_test
