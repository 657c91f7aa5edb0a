// The optional features of a local cluster, for --all-features.
#pragma once

#include <sys/types.h>

#include <cstddef>
#include <filesystem>
#include <string_view>

#include "cluster/support/test_cluster.h"

namespace tetherfs::black_box {

inline constexpr int kDataDiskCount = 2;  // Per server.
inline constexpr int kMinCodedServerCount = 4;
// The user with a quota, and its limits.
inline constexpr uid_t kLimitedUser = 20'000;
inline constexpr std::size_t kFileLimit = 8;
inline constexpr std::size_t kByteLimit = 1'000'000;
// In the root directory. It is the root of a project that the clients' key does not include.
inline constexpr std::string_view kForeignDirectoryName = "foreign";

// Gives the running `cluster` data disks, the erasure code 2+2, a project with a trash at its root,
// and a quota. Replaces its client key with one that is limited to that project. Throws
// std::runtime_error if a command fails.
void enable_features(const cluster_test::TestCluster& cluster);

[[nodiscard]] std::filesystem::path get_disk_path(const cluster_test::TestCluster& cluster,
                                                  int server, int disk_index);
// Creates the directory of that disk, and runs `disk add`. Throws std::runtime_error if that fails.
void add_data_disk(const cluster_test::TestCluster& cluster, int server, int disk_index);

}  // namespace tetherfs::black_box
