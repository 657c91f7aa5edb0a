// A chunk that no replica can supply does not keep its group from replacing a server, and the
// group gets it back if that server returns.
#include <chrono>
#include <set>
#include <string>

#include <gtest/gtest.h>

#include "base/units.h"
#include "chunk/files/chunk_file.h"
#include "protocol/cluster_map.h"
#include "unit/server/client/tree_check.h"
#include "unit/server/simulated_cluster.h"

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

  std::unique_ptr<runtime::Disk> open_chunk_directory(std::uint32_t server,
                                                      const proto::GroupPlacement& group) {
    return cluster_.get_disk(server)
        .open_subdirectory(kChunkDirectoryName)
        ->open_subdirectory(std::to_string(group.group()));
  }

  void write_and_remove_chunks(const std::vector<std::uint32_t>& servers) {
    for (std::size_t index = 0; index < kLostFileCount; ++index)
      lost_files_.push_back(write_file(std::to_string(index)));
    const proto::ClusterMap map = cluster_.get_map();
    for (const std::uint32_t server : servers) {
      for (const proto::GroupPlacement& group : map.chunk_groups()) {
        const auto directory = open_chunk_directory(server, group);
        for (const std::string& name : directory->list_files()) directory->remove_file(name);
        directory->sync_directory();
      }
    }
    intact_file_ = write_file("intact");
  }

  std::uint64_t count_lost_chunks(std::uint32_t server) {
    std::uint64_t lost_count = 0;
    for (const proto::ReplicaStatus& replica : cluster_.get_replicas(server)) {
      lost_count += replica.lost_chunk_count();
    }
    return lost_count;
  }

  std::size_t count_chunk_files(std::uint32_t server) {
    std::size_t file_count = 0;
    const proto::ClusterMap map = cluster_.get_map();
    for (const proto::GroupPlacement& group : map.chunk_groups()) {
      file_count += cluster_.list_chunk_files(server, GroupId{group.group()}).size();
    }
    return file_count;
  }

  void replace_server_3() {
    const std::uint32_t new_server = cluster_.add_server();
    cluster_.remove_server(3);
    cluster_.get_simulation().run_for(5min);
    const proto::ClusterMap map = cluster_.get_map();
    ASSERT_EQ(protocol::find_server(map, ServerId{3}), nullptr);
    EXPECT_EQ(count_lost_chunks(new_server), kLostFileCount);
    EXPECT_TRUE(read_file(lost_files_.back()).has_error(Error::kCorrupt));
  }

  void expect_replacement_of_server_3() {
    replace_server_3();
    cluster_.stop_server(1);
    EXPECT_TRUE(read_file(intact_file_));
  }

  void expect_restoration_by_server_3(const std::string& old_disk_evidence = {}) {
    cluster_.restart_server(3, old_disk_evidence);
    cluster_.get_simulation().run_for(1min);
    std::size_t file_count = 0;
    for (const std::uint32_t server : cluster_.list_running_servers()) {
      EXPECT_EQ(count_lost_chunks(server), 0);
      file_count += count_chunk_files(server);
    }
    EXPECT_EQ(file_count, 3 * (kLostFileCount + 1));
    cluster_.stop_server(3);
    for (const ObjectId file : lost_files_) {
      const Result<FileContent> content = read_file(file);
      ASSERT_TRUE(content);
      EXPECT_TRUE(content->data == std::string(kFileBytes, 'x'));
    }
  }

  SimulatedCluster cluster_;
  std::unique_ptr<Client> client_ = cluster_.create_client();
  std::vector<ObjectId> lost_files_;
  ObjectId intact_file_{};
};

TEST_F(LostChunkTest, MoveEndsAlthoughNoReplicaHasTheChunk) {
  write_and_remove_chunks({1, 2, 3});
  expect_replacement_of_server_3();
}

TEST_F(LostChunkTest, FsckListsTheFilesOfLostChunks) {
  write_and_remove_chunks({1, 2, 3});
  for (const std::uint32_t server : {1, 2, 3}) cluster_.restart_server(server);
  cluster_.get_simulation().run_for(1min);
  EXPECT_EQ(run_fsck(cluster_).unreadable_files,
            std::set<ObjectId>(lost_files_.begin(), lost_files_.end()));
}

TEST_F(LostChunkTest, RepairEndsAlthoughOnlyTheDeadServerHasTheChunk) {
  write_and_remove_chunks({1, 2});
  cluster_.stop_server(3);
  expect_replacement_of_server_3();
}

TEST_F(LostChunkTest, RemovedServerRestoresTheLastCopies) {
  write_and_remove_chunks({1, 2});
  cluster_.stop_server(3);
  replace_server_3();
  expect_restoration_by_server_3();
  EXPECT_EQ(count_chunk_files(3), 0);
}

TEST_F(LostChunkTest, RemovedServerDeletesACorruptionMarkerWithoutAChunkFile) {
  const proto::GroupPlacement group = cluster_.get_map().chunk_groups(0);
  cluster_.stop_server(3);
  cluster_.add_server();
  cluster_.remove_server(3);
  cluster_.get_simulation().run_for(5min);
  std::ignore = open_chunk_directory(3, group)->open_file("1000000000-1.damaged");
  open_chunk_directory(3, group)->sync_directory();
  cluster_.restart_server(3);
  cluster_.get_simulation().run_for(1min);
  EXPECT_EQ(open_chunk_directory(3, group)->list_files(), std::vector<std::string>());
}

TEST_F(LostChunkTest, CopyOfARemovedServerRestoresTheLastCopies) {
  write_and_remove_chunks({1, 2});
  cluster_.stop_server(3);
  replace_server_3();
  expect_restoration_by_server_3("copied");
}

TEST_F(LostChunkTest, LostServerRestoresTheLastCopies) {
  write_and_remove_chunks({1, 2});
  cluster_.stop_server(3);
  const std::uint32_t new_server = cluster_.add_server();
  for (int minute = 0; count_lost_chunks(new_server) < kLostFileCount; ++minute) {
    ASSERT_LT(minute, 30);
    cluster_.get_simulation().run_for(1min);
  }
  cluster_.get_simulation().run_for(2min);
  const proto::ClusterMap map = cluster_.get_map();
  for (const proto::GroupPlacement& group : map.chunk_groups()) {
    ASSERT_FALSE(protocol::has_replica_on(group, ServerId{3}));
  }
  expect_restoration_by_server_3();
}

TEST_F(LostChunkTest, DeletedReplicaKeepsItsFilesAcrossRestartsUntilItsGroupAnswers) {
  write_and_remove_chunks({1, 2});
  cluster_.stop_server(3);
  replace_server_3();
  cluster_.stop_server(2);
  cluster_.stop_server(4);
  cluster_.restart_server(3);
  cluster_.get_simulation().run_for(30s);
  ASSERT_TRUE(cluster_.get_replicas(3).empty());
  EXPECT_EQ(count_chunk_files(3), kLostFileCount + 1);

  cluster_.stop_server(3);
  cluster_.restart_server(2);
  cluster_.restart_server(4);
  expect_restoration_by_server_3();
}

// The file has three blocks. Only server 3, which is down, has block 0, and it lacks block 1.
class PartialCopyTest : public LostChunkTest {
 protected:
  PartialCopyTest() {
    cluster_.stop_server(3);
    corrupt_block({1, 2}, 0);
    corrupt_block({3}, 1);
  }

  void corrupt_block(const std::vector<std::uint32_t>& servers, std::size_t block_index) {
    const proto::ClusterMap map = cluster_.get_map();
    for (const std::uint32_t server : servers) {
      for (const proto::GroupPlacement& group : map.chunk_groups()) {
        const auto directory = open_chunk_directory(server, group);
        for (const chunk::ChunkKey key : chunk::list_chunk_files(*directory).chunks) {
          const auto file = directory->open_file(chunk::get_chunk_file_name(key));
          file->write_at(chunk::kChunkHeaderBytes + block_index * chunk::kChunkBlockBytes,
                         "damage");
          file->sync();
        }
      }
    }
  }

  Result<FileContent> read_first_block() {
    return cluster_.get_simulation().run_task(
        client_->read({}, file_, 0, chunk::kChunkBlockBytes, Via::kHandle));
  }

  void restart_after_replacement() {
    const auto has_replica = [](const proto::GroupPlacement& group) {
      return protocol::has_replica_on(group, ServerId{3});
    };
    for (int minute = 0; std::ranges::any_of(cluster_.get_map().chunk_groups(), has_replica);
         ++minute) {
      ASSERT_LT(minute, 30);
      cluster_.get_simulation().run_for(1min);
    }
    ASSERT_TRUE(read_first_block().has_error(Error::kCorrupt));
    cluster_.restart_server(3);
    cluster_.get_simulation().run_for(1min);
    cluster_.stop_server(3);
  }

  const ObjectId file_ = write_file("file");
};

TEST_F(PartialCopyTest, RemovedServerCompletesTheChunk) {
  cluster_.add_server();
  cluster_.remove_server(3);
  restart_after_replacement();
  const Result<FileContent> content = read_file(file_);
  EXPECT_TRUE(content && content->data == std::string(kFileBytes, 'x'));
  EXPECT_EQ(count_chunk_files(3), 0);
}

TEST_F(PartialCopyTest, RemovedServerCannotSupplyUnverifiableBlocks) {
  corrupt_block({1, 2, 3}, 2);
  cluster_.add_server();
  cluster_.remove_server(3);
  cluster_.get_simulation().run_for(5min);
  const proto::ClusterMap map = cluster_.get_map();
  ASSERT_TRUE(protocol::is_server_removed(map, ServerId{3}));
  ASSERT_EQ(count_lost_chunks(1), 1);

  proto::Request request;
  proto::RestoreChunkRequest& restore = *request.mutable_restore_chunk();
  for (const proto::GroupPlacement& group : map.chunk_groups()) {
    for (const chunk::ChunkKey key :
         chunk::list_chunk_files(*open_chunk_directory(1, group)).chunks) {
      request.set_group(group.group());
      *restore.mutable_chunk() = chunk::make_chunk_id(GroupId{group.group()}, key);
    }
  }
  restore.set_data(std::string(kFileBytes, 'y'));
  restore.add_missing_block_indexes(1);
  restore.add_missing_block_indexes(2);
  restore.set_allows_partial_result(true);
  simulation::Process sender(cluster_.get_simulation(), SimulatedCluster::get_address(3));
  rpc::ConnectionPool pool(sender.get_loop(), sender.get_network(),
                           {.endpoint = rpc::Endpoint{ServerId{3}}});
  pool.set_servers(map);
  const Result<proto::Response> response = cluster_.get_simulation().run_task(
      pool.call({ServerId{1}, request.group()}, request, runtime::kNoDeadline));
  ASSERT_TRUE(response);
  EXPECT_EQ(response->error(), to_underlying(Error::kNotLeader));
  EXPECT_TRUE(read_first_block().has_error(Error::kCorrupt));
}

TEST_F(PartialCopyTest, LostServerSuppliesABlockOfAChunkThatRemainsLost) {
  corrupt_block({1, 2, 3}, 2);
  cluster_.add_server();
  restart_after_replacement();
  const Result<FileContent> content = read_first_block();
  EXPECT_TRUE(content && content->data == std::string(chunk::kChunkBlockBytes, 'x'));
  EXPECT_FALSE(read_file(file_));
}

}  // namespace
}  // namespace tetherfs::server
