#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "cluster/support/build_paths.h"

namespace tetherfs::black_box {

// main.cpp describes each field.
struct Options {
  int duration_seconds = 300;
  std::uint64_t seed = 0;
  std::vector<std::string> workloads = {"library", "mount"};
  std::filesystem::path output_directory;  // New for this run.
  std::string planted_bug;
  std::vector<std::string> promises;
  std::vector<std::string> expected_promises;
  unsigned object_number_bits = 12;
  int orphan_grace_seconds = 5;
  int lock_lease_seconds = 3;
  std::size_t hot_path_client_count = 300;

  // For a local cluster.
  int server_count = 5;
  int replica_count = 3;
  int partition_count = 8;
  int mount_count = 3;
  bool has_all_features = false;
  int min_cached_lookup_count = 0;  // 0 leaves the directory cache off.
  bool caches_only_names = false;
  bool has_page_cache = false;
  std::filesystem::path mount_binary = cluster_test::kTetherfsBinary;
  std::vector<std::string> fault_kinds;
  int fault_seconds = 0;  // 0 draws each duration at random.

  // For an existing cluster.
  std::filesystem::path client_config;
  std::filesystem::path admin_config;
  std::vector<std::filesystem::path> mountpoints;
  std::filesystem::path fault_file;
  std::filesystem::path tetherfs_binary = cluster_test::kTetherfsBinary;

  // Returns the time in which a call must return unless a fault blocks it. It may wait for the
  // holders of a lock, or for the collection of orphans if no object number is free.
  [[nodiscard]] std::chrono::seconds get_call_timeout() const {
    return std::chrono::seconds(20 + 3 * std::max(lock_lease_seconds, orphan_grace_seconds));
  }

  // Returns the time after which the whole run is aborted as stalled.
  [[nodiscard]] std::chrono::seconds get_timeout() const {
    return std::chrono::seconds(duration_seconds) + std::chrono::minutes(6);
  }
};

}  // namespace tetherfs::black_box
