#pragma once

#include <filesystem>
#include <thread>

#include "cluster/mount/support/mount_fixture.h"

namespace tetherfs::cluster_test {

// Holds the kernel's rename lock of the mount at `root` from construction to destruction. No dentry
// can change its parent meanwhile.
//
// A getdents64(2) keeps a directory's lock while its buffer faults on a stopped mount, and a
// rename(2) out of that directory waits for it under the rename lock.
class RenameLockHolder {
 public:
  // Also blocks the uncached lookups in the subdirectory `name`, which it creates. Without
  // `starts_rename`, it holds only the shared lock of that directory, which blocks its mutations.
  RenameLockHolder(const TestCluster& cluster, const std::filesystem::path& root,
                   const std::string& name = "locked", bool starts_rename = true);
  RenameLockHolder(const RenameLockHolder&) = delete;
  RenameLockHolder& operator=(const RenameLockHolder&) = delete;
  ~RenameLockHolder();

 private:
  TestMount stopped_mount_;
  void* buffer_ = nullptr;
  std::jthread listing_thread_;
  std::jthread rename_thread_;
};

}  // namespace tetherfs::cluster_test
