#pragma once

#include <string>
#include <thread>
#include <vector>

#include "cluster/support/test_cluster.h"
#include "protocol/cluster.pb.h"
#include "tetherfs/handle.h"

namespace tetherfs::cluster_test {

// Runs `tetherfs COMMAND --config admin.toml ARGUMENTS...`, where COMMAND is arguments[0].
CommandResult run_admin_command(const TestCluster& cluster, Arguments arguments);
proto::ClusterMap read_stored_map(const TestCluster& cluster, int server);

// Runs `tetherfs bench mix` repeatedly, until destruction ends it after a whole run. Fails the test
// on any error or wrong answer.
class MixLoad {
 public:
  // Returns once the load runs.
  explicit MixLoad(const TestCluster& cluster);

 private:
  std::jthread thread_;
};

// Small and chunked files in many partitions, and their handles.
class SavedFiles {
 public:
  // Creates the files.
  explicit SavedFiles(const TestCluster& cluster);

  // Fails the test unless each handle resolves to its path and reads every byte, on a new client.
  void expect_intact() const;
  // Fails the test unless each path below `mountpoint` reads every byte.
  void expect_intact_on_mount(const std::filesystem::path& mountpoint) const;

 private:
  struct File {
    std::string path;
    Handle handle;
    std::string content;
  };

  const TestCluster& cluster_;
  std::vector<File> files_;
};

}  // namespace tetherfs::cluster_test
