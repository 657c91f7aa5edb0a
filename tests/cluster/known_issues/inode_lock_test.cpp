// Expected failure for an upcall that waits for the inode lock of its own caller.
#include <sys/xattr.h>

#include <chrono>

#include "cluster/known_issues/known_issue.h"
#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/mount_fixture.h"

namespace tetherfs::cluster_test {
namespace {

class KnownIssueInodeLockTest : public MountTest {
 protected:
  KnownIssueInodeLockTest() { pid_namespace = PidNamespace::kOwn; }
};

TEST_F(KnownIssueInodeLockTest, SetxattrIsDelayedAfterChmodAndARemoteAppend) {
  expect_known_issue_in_any_round("fsetxattr takes 100 ms", [&](const std::string& name) {
    const FileDescriptor appender = open_file(a / name, O_CREAT | O_WRONLY | O_APPEND);
    // Without O_APPEND, a size watch would resize the inode before the append returns.
    const FileDescriptor file = open_file(b / name, O_WRONLY | O_APPEND);
    EXPECT_EQ(get_errno(fchmod(file.get(), 0644)), 0);
    EXPECT_EQ(try_write(appender, "x"), 0);
    const auto start_time = std::chrono::steady_clock::now();
    EXPECT_EQ(get_errno(fsetxattr(file.get(), "user.a", "1", 1, 0)), 0);
    return std::chrono::steady_clock::now() - start_time >= std::chrono::milliseconds(100);
  });
}

}  // namespace
}  // namespace tetherfs::cluster_test
