#pragma once

#include <sys/file.h>

#include <csignal>
#include <string>

#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/mount_fixture.h"

namespace tetherfs::cluster_test {

inline int set_flock_lock(int descriptor) { return flock(descriptor, LOCK_EX); }

class MountExpiredLockTest : public MountTest {
 protected:
  MountExpiredLockTest() : MountTest({"--lock-lease-seconds", "3"}) {}

  // `set_lock` must wait for a lock that conflicts with the one on `a`.
  void expire_lock_of_a(const std::string& name, int (*set_lock)(int) = set_flock_lock) const {
    const FileDescriptor file = open_file(b / name, O_RDONLY);
    kill(mount_a->get_pid(), SIGSTOP);
    EXPECT_EQ(get_errno(set_lock(file.get())), 0);
    kill(mount_a->get_pid(), SIGCONT);
  }
};

}  // namespace tetherfs::cluster_test
