#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "protocol/cluster.pb.h"
#include "simulation/runtime/process.h"
#include "tetherfs/client.h"

namespace tetherfs::simulation {

// The production client on a machine of its own.
class ClientMachine {
 public:
  ClientMachine(Simulation& simulation, const std::string& address,
                const proto::ClusterMap& cluster_map, Duration wall_offset);
  ~ClientMachine() { process_.crash(); }

  [[nodiscard]] Client& get_client() { return *client_; }
  void set_wall_offset(Duration offset) { process_.get_clock().set_wall_offset(offset); }

 private:
  Process process_;
  std::unique_ptr<Client> client_;
};

// Creates files, and remembers those of every history. Its functions throw SeedFailure.
class FileChecker {
 public:
  // The ids of the files that one history has.
  using FileSet = std::vector<ObjectId>;

  // `simulation` must outlive the object.
  explicit FileChecker(Simulation& simulation) : simulation_(simulation) {}

  void create_directories(Client& client, std::uint32_t partition_count);
  // Adds a file to each directory and to `files`. Fails if its serial is close to that of a file
  // that `files` lacks, because a longer run would then repeat an id.
  void create_files(Client& client, FileSet& files);
  // Checks that exactly `files` exist, with their contents, and that all other ids are stale.
  void check_files(Client& client, const FileSet& files);

 private:
  struct FileRecord {
    ObjectId directory{};
    std::string name;
    std::string content;
  };

  Simulation& simulation_;
  std::vector<ObjectId> directories_;
  std::map<ObjectId, FileRecord> records_;
};

}  // namespace tetherfs::simulation
