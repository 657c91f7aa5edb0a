// A chunk that no replica can supply does not keep its group from replacing a server.
#include <chrono>
#include <string>

#include <gtest/gtest.h>

#include "protocol/cluster_map.h"
#include "simulated_cluster.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kFileBytes = 70 * kKibibyte;
// Exceeds the number of missing chunks at which a learner is not even considered.
constexpr std::size_t kLostFileCount = 60;

class LostChunkTest : public testing::Test {
 protected:
  ObjectId write_file(const std::string& name) {
    simulation::Simulation& simulation = cluster_.get_simulation();
    const ObjectId file =
        simulation.run_task(client_->create_file({}, kRootId, name, {})).value().attributes.id;
    EXPECT_TRUE(simulation.run_task(
        client_->write({}, file, 0, std::string(kFileBytes, 'x'), Via::kHandle)));
    simulation.run_for(100ms);
    return file;
  }

  Result<FileContent> read_file(ObjectId file) {
    return cluster_.get_simulation().run_task(client_->read({}, file, 0, kFileBytes, Via::kHandle));
  }

  void write_and_remove_chunks(const std::vector<std::uint32_t>& servers) {
    for (std::size_t index = 0; index < kLostFileCount; ++index)
      lost_file_ = write_file(std::to_string(index));
    const proto::ClusterMap map = cluster_.get_map();
    for (const std::uint32_t server : servers) {
      for (const proto::GroupPlacement& group : map.chunk_groups()) {
        const auto directory = cluster_.get_disk(server)
                                   .open_subdirectory(kChunkDirectoryName)
                                   ->open_subdirectory(std::to_string(group.group()));
        for (const std::string& name : directory->list_files()) directory->remove_file(name);
      }
    }
    intact_file_ = write_file("intact");
  }

  void expect_replacement_of_server_3() {
    const std::uint32_t new_server = cluster_.add_server();
    cluster_.remove_server(3);
    cluster_.get_simulation().run_for(5min);
    const proto::ClusterMap map = cluster_.get_map();
    ASSERT_EQ(protocol::find_server(map, ServerId{3}), nullptr);

    std::uint64_t lost_count = 0;
    for (const proto::ReplicaStatus& replica : cluster_.get_replicas(new_server)) {
      lost_count += replica.lost_chunk_count();
    }
    EXPECT_EQ(lost_count, kLostFileCount);
    EXPECT_TRUE(read_file(lost_file_).has_error(Error::kCorrupt));
    cluster_.stop_server(1);
    EXPECT_TRUE(read_file(intact_file_));
  }

  SimulatedCluster cluster_;
  std::unique_ptr<Client> client_ = cluster_.create_client();
  ObjectId lost_file_{};
  ObjectId intact_file_{};
};

TEST_F(LostChunkTest, MoveEndsAlthoughNoReplicaHasTheChunk) {
  write_and_remove_chunks({1, 2, 3});
  expect_replacement_of_server_3();
}

TEST_F(LostChunkTest, RepairEndsAlthoughOnlyTheDeadServerHasTheChunk) {
  write_and_remove_chunks({1, 2});
  cluster_.stop_server(3);
  expect_replacement_of_server_3();
}

}  // namespace
}  // namespace tetherfs::server
