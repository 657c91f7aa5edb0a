#pragma once

#include <sched.h>
#include <sys/mount.h>

#include <filesystem>
#include <functional>
#include <string>
#include <thread>

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>
#include <gtest/gtest.h>

#include "cluster/mount/support/mount_data_calls.h"

// Threads, working directories and further mounts for tests of path resolution.
namespace tetherfs::cluster_test {

// Runs `function` on a thread whose working directory is `directory`.
inline void run_in_directory(const std::filesystem::path& directory,
                             const std::function<void()>& function) {
  run_concurrently(1, [&](int /*index*/) {
    ASSERT_EQ(get_errno(unshare(CLONE_FS)), 0);
    std::filesystem::current_path(directory);
    function();
  });
}

inline std::string get_working_directory() {
  std::error_code error;
  const std::filesystem::path path = std::filesystem::current_path(error);
  return error ? error.message() : path.string();
}

// Returns a path that starts at `directory` without looking up its name.
inline std::filesystem::path make_relative_path(const FileDescriptor& directory,
                                                std::string_view path) {
  return fmt::format("/proc/self/fd/{}/{}", directory.get(), path);
}

// Mounts `source` on `target` until the result is destroyed.
[[nodiscard]] inline auto create_bind_mount(const std::filesystem::path& source,
                                            const std::filesystem::path& target) {
  EXPECT_EQ(get_errno(mount(source.c_str(), target.c_str(), nullptr, MS_BIND, nullptr)), 0);
  return absl::MakeCleanup([target] { umount2(target.c_str(), MNT_DETACH); });
}

}  // namespace tetherfs::cluster_test
