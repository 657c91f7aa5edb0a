#pragma once

#include <sys/file.h>

#include <csignal>
#include <string>
#include <string_view>

#include "cluster/mount/support/daemon_pause.h"
#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/mount/support/shared_mapping.h"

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

  // Lets the flock(2) lock on `name` expire, and then stores `data` into `mapping` of that file.
  // The daemon stays stopped until the store, because a page fault after an eviction gives SIGBUS.
  void store_under_expired_lock(const std::string& name, const SharedMapping& mapping,
                                std::string_view data) const {
    const FileDescriptor file = open_file(b / name, O_RDONLY);
    ASSERT_EQ(get_errno(mlock(mapping.get_address(), data.size())), 0);
    const auto pause = pause_daemon(mount_a->get_pid());
    EXPECT_EQ(get_errno(set_flock_lock(file.get())), 0);
    mapping.store(data);
  }
};

}  // namespace tetherfs::cluster_test
