#pragma once

#include <sys/stat.h>

#include <filesystem>

#include <gtest/gtest.h>

#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/mount_data_calls.h"
#include "cluster/support/process.h"

namespace tetherfs::cluster_test {

// Returns when the mount at `lapsed` is under no guard. `other` is another mount of that directory.
inline void wait_for_guard_end(const std::filesystem::path& lapsed,
                               const std::filesystem::path& other) {
  constexpr const char* kName = "guard-probe";
  write_text_file(other / kName, "first");
  write_text_file(other / kName, "truncated");
  EXPECT_TRUE(wait_until([&] { return chmod((lapsed / kName).c_str(), 0600) == 0; }));
  std::filesystem::remove(other / kName);
}

}  // namespace tetherfs::cluster_test
