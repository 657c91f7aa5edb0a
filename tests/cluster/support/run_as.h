#pragma once

#include <linux/capability.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <functional>
#include <thread>

#include <gtest/gtest.h>

#include "tetherfs/types.h"

namespace tetherfs::cluster_test {

// Calls `function` on a thread with `user`'s credentials. The C library's wrappers of these system
// calls would change every thread.
inline void run_as(const Credentials& user, const std::function<void()>& function) {
  std::thread([&] {
    const auto& groups = user.supplementary_groups;
    ASSERT_EQ(syscall(SYS_setgroups, groups.size(), groups.data()), 0);
    ASSERT_EQ(syscall(SYS_setresgid, user.gid, user.gid, user.gid), 0);
    ASSERT_EQ(syscall(SYS_setresuid, user.uid, user.uid, user.uid), 0);
    EXPECT_NO_THROW(function());
  }).join();
}

// Affects only the calling thread.
inline void drop_capabilities() {
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> capabilities{};
  ASSERT_EQ(syscall(SYS_capset, &header, capabilities.data()), 0);
}

}  // namespace tetherfs::cluster_test
