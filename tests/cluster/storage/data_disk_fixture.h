#pragma once

#include <filesystem>
#include <list>
#include <optional>
#include <string>
#include <vector>

#include <gtest/gtest.h>

#include "base/units.h"
#include "cluster/storage/loop_disk.h"
#include "cluster/support/cluster_access.h"

namespace tetherfs::cluster_test {

// Runs `tetherfs disk add` for `server`.
CommandResult run_disk_add(const TestCluster& cluster, int server, const Arguments& arguments);
// Runs `tetherfs disk COMMAND --config admin.toml ARGUMENTS...`, where COMMAND is arguments[0].
CommandResult run_disk_command(const TestCluster& cluster, Arguments arguments);

// Skips the test if it cannot mount loop devices.
class DataDiskTest : public testing::Test {
 protected:
  void SetUp() override;
  void TearDown() override;

  // Mounts a new disk, which no server has yet.
  LoopDisk& create_disk(std::size_t mebibytes = 256);
  // Returns once `server` uses the new disk.
  LoopDisk& add_disk(int server, std::size_t mebibytes = 256);

  // Returns the newest entry of `disk list --json` for `disk`, or an empty object.
  [[nodiscard]] nlohmann::json find_entry(const LoopDisk& disk) const;
  [[nodiscard]] std::string get_id(const LoopDisk& disk) const { return find_entry(disk).at("id"); }
  [[nodiscard]] bool wait_for_state(const LoopDisk& disk, const std::string& state) const;
  // Waits until `status` has a problem that contains `text`.
  [[nodiscard]] bool wait_for_problem(const std::string& text) const;

  // Writes `file_count` more files of `byte_count` bytes, and stops at the first error.
  Result<void> write_files(int file_count, std::size_t byte_count = 64 * kKibibyte);
  // Expects that every such file reads back, and that fsck is clean.
  void expect_intact_files() const;
  // Waits until `disks` together have exactly one file per chunk of the cluster.
  [[nodiscard]] bool wait_for_all_chunks(const std::vector<const LoopDisk*>& disks) const;

  TemporaryDirectory directory_;
  std::list<LoopDisk> disks_;
  std::optional<TestCluster> cluster_;
  std::vector<std::pair<ObjectId, std::size_t>> files_;  // With their sizes.
  int name_count_ = 0;
};

}  // namespace tetherfs::cluster_test
