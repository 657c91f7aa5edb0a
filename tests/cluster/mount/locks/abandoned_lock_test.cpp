// A lock that is granted after the close of its descriptor.
#include <sys/syscall.h>

#include <atomic>
#include <fstream>
#include <future>

#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/mount_fixture.h"

namespace tetherfs::cluster_test {
namespace {

using MountAbandonedLockTest = MountTest;

TEST_F(MountAbandonedLockTest, CloseDuringAWaitLeavesNoLock) {
  const FileDescriptor holder = open_file(b / "lock", O_RDWR | O_CREAT);
  ASSERT_EQ(get_errno(lockf(holder.get(), F_LOCK, 0)), 0);
  FileDescriptor waiter = open_file(a / "lock", O_RDWR);
  std::atomic<pid_t> thread = 0;
  auto error = std::async(std::launch::async, [&thread, descriptor = waiter.get()] {
    thread = gettid();
    return get_errno(lockf(descriptor, F_LOCK, 0));
  });
  EXPECT_TRUE(wait_until([&] {
    long number = -1;
    std::ifstream("/proc/self/task/" + std::to_string(thread) + "/syscall") >> number;
    return number == SYS_fcntl;
  }));
  // Lets the daemon start the wait. The result must be the same if it has not.
  error.wait_for(std::chrono::milliseconds(300));
  waiter = FileDescriptor();
  EXPECT_EQ(get_errno(lockf(holder.get(), F_ULOCK, 0)), 0);
  EXPECT_EQ(error.get(), EBADF);
  EXPECT_TRUE(wait_until([&] { return lockf(holder.get(), F_TLOCK, 0) == 0; }));
}

}  // namespace
}  // namespace tetherfs::cluster_test
