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
  const FileDescriptor appender = open_file(a / "f", O_CREAT | O_WRONLY | O_APPEND);
  const FileDescriptor file = open_file(b / "f", O_WRONLY);
  ASSERT_EQ(get_errno(fchmod(file.get(), 0644)), 0);
  ASSERT_EQ(try_write(appender, "x"), 0);
  const auto start_time = std::chrono::steady_clock::now();
  ASSERT_EQ(get_errno(fsetxattr(file.get(), "user.a", "1", 1, 0)), 0);
  expect_known_race(std::chrono::steady_clock::now() - start_time >= std::chrono::milliseconds(100),
                    "fsetxattr takes 100 ms");
}

}  // namespace
}  // namespace tetherfs::cluster_test
