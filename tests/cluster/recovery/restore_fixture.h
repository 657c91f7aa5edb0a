#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "cluster/support/test_cluster.h"
#include "tetherfs/types.h"

namespace tetherfs::cluster_test {

// Fails the test if a partition at either id would reach the other within 100,000 objects.
void expect_distant_ids(ObjectId first, ObjectId second);

// A TestCluster with the steps of the backup and restore procedures in docs/recovery.md.
class RestorableCluster : public TestCluster {
 public:
  using TestCluster::TestCluster;

  [[nodiscard]] std::filesystem::path get_data_path(int server) const;
  [[nodiscard]] std::filesystem::path get_copy_path(int server) const;
  [[nodiscard]] std::string read_log(int server) const;

  // Replaces the cluster with a new one of the format `options`, whose `servers` keep their
  // addresses.
  void reformat_cluster(const std::vector<int>& servers, Arguments options) const;
  // Restarts `servers` with `feature_version` in their configs, and waits until it is active.
  void set_feature_version(const std::vector<int>& servers, std::uint32_t feature_version) const;

  // Turns a cluster of `--replicas 1` into one that an earlier release has formatted with
  // `--replicas 2`.
  void convert_to_two_replicas() const;

  // These two require stopped servers.
  void back_up_data(const std::vector<int>& servers) const;
  void restore_data(const std::vector<int>& servers) const;
  // Starts only `servers`, and returns when they listen.
  void start_servers(const std::vector<int>& servers);

  // Fails the test unless the command exits with status 0.
  void expect_success(Arguments admin_command) const;
  // The same for a command of two words, such as `project create`.
  void expect_subcommand_success(Arguments admin_command) const;
  // Returns when every group is fully replicated and none moves.
  void wait_until_settled() const;
  // Returns when no partition has an intent.
  void wait_for_resolutions() const;
  // Calls wait_for_resolutions, and stops the cluster for the duration of back_up_data.
  void back_up_running_server(int server) const;

 private:
  std::map<int, Process> processes_;
};

}  // namespace tetherfs::cluster_test
