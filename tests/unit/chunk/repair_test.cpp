#include <gmock/gmock.h>

#include "base/units.h"
#include "chunk/files/chunk_file.h"
#include "chunk_fixture.h"
#include "control/trust_policy.h"

namespace tetherfs::chunk {
namespace {

constexpr std::size_t kLength = 4 * kChunkBlockBytes;

std::size_t get_block_offset(std::size_t block_index) {
  return kChunkHeaderBytes + block_index * kChunkBlockBytes;
}

class ChunkRepairTest : public testing::Test {
 protected:
  [[nodiscard]] proto::Request make_read_request() const {
    proto::Request request;
    *request.mutable_read_chunk()->mutable_chunk() = chunk_.id();
    request.mutable_read_chunk()->set_length(kLength);
    return request;
  }

  Result<proto::Response> read_from(std::uint32_t server) {
    return cluster_.call_replica(server, make_read_request());
  }

  ChunkCluster cluster_;
  const std::string data_ = make_data(kLength);
  const proto::ChunkReference chunk_ = cluster_.append_chunk(data_);
};

TEST_F(ChunkRepairTest, LastReplicaRefusesClientsAfterItsTrustLease) {
  cluster_.stop_server(1);
  cluster_.stop_server(2);
  cluster_.run_for(control::kTrustLeaseDuration);
  EXPECT_TRUE(read_from(3).has_error(Error::kNotLeader));
  cluster_.restart_server(2);
  cluster_.run_for(5s);
  EXPECT_EQ(read_from(3).value().read_chunk().data(), data_);
}

TEST_F(ChunkRepairTest, LastReplicaServesReadsWithoutALeader) {
  cluster_.stop_server(1);
  cluster_.stop_server(2);
  cluster_.run_for(2s);
  EXPECT_EQ(cluster_.read_range(chunk_, 1000, 50'000), data_.substr(1000, 50'000));
}

TEST_F(ChunkRepairTest, CorruptAndMissingFilesAreBypassedAndRepaired) {
  cluster_.flip_byte(1, chunk_, get_block_offset(0));
  cluster_.remove_file(2, chunk_);
  EXPECT_TRUE(read_from(1).has_error(Error::kCorrupt));
  EXPECT_TRUE(read_from(2).has_error(Error::kNotFound));
  EXPECT_EQ(cluster_.get_status(1).missing_chunk_count(), 1);
  EXPECT_TRUE(cluster_.read_chunk(chunk_) == data_);
  cluster_.run_for(2s);
  cluster_.expect_replicated(1);
  EXPECT_EQ(cluster_.get_counter(1, "chunks_damaged"), 1);
}

TEST_F(ChunkRepairTest, ReplicasWithDifferentCorruptBlocksRepairEachOther) {
  for (std::uint32_t server = 1; server <= kServerCount; ++server) {
    for (std::size_t block = 1; block <= kServerCount; ++block) {
      if (block != server) cluster_.flip_byte(server, chunk_, get_block_offset(block));
    }
  }
  EXPECT_TRUE(cluster_.read_chunk(chunk_) == data_);
  for (std::uint32_t server = 1; server <= kServerCount; ++server) EXPECT_TRUE(read_from(server));
  cluster_.run_for(2s);
  cluster_.expect_replicated(1);
}

TEST_F(ChunkRepairTest, BlockThatIsCorruptEverywhereIsCorruptAndTheOthersStayReadable) {
  for (std::uint32_t server = 1; server <= kServerCount; ++server) {
    cluster_.flip_byte(server, chunk_, get_block_offset(3));
  }
  EXPECT_TRUE(cluster_.read_chunk(chunk_).has_error(Error::kCorrupt));
  cluster_.run_for(2s);
  EXPECT_EQ(cluster_.read_range(chunk_, 0, 100), data_.substr(0, 100));
  EXPECT_EQ(cluster_.get_status(1).missing_chunk_count(), 1);
}

TEST_F(ChunkRepairTest, BlockOfALostChunkSurvivesCorruptionOnEachReplicaInTurn) {
  for (std::uint32_t server = 1; server <= kServerCount; ++server) {
    cluster_.flip_byte(server, chunk_, get_block_offset(0));
  }
  EXPECT_TRUE(cluster_.read_chunk(chunk_).has_error(Error::kCorrupt));
  for (const std::size_t file_offset : {get_block_offset(2), std::size_t{0}}) {
    for (std::uint32_t server = 1; server <= kServerCount; ++server) {
      cluster_.flip_byte(server, chunk_, file_offset);
      cluster_.run_for(10s);
    }
    EXPECT_TRUE(cluster_.read_range(chunk_, kChunkBlockBytes, kLength - kChunkBlockBytes) ==
                data_.substr(kChunkBlockBytes));
  }
  EXPECT_TRUE(cluster_.read_chunk(chunk_).has_error(Error::kCorrupt));
}

TEST_F(ChunkRepairTest, ChunkIsUnavailableWhileItsOnlyIntactReplicaIsDown) {
  cluster_.remove_file(1, chunk_);
  cluster_.flip_byte(2, chunk_, 0);
  cluster_.stop_server(3);
  EXPECT_TRUE(cluster_.read_chunk(chunk_).has_error(Error::kUnavailable));
  cluster_.restart_server(3);
  EXPECT_TRUE(cluster_.read_chunk(chunk_) == data_);
  cluster_.run_for(10s);
  cluster_.expect_replicated(1);
}

TEST_F(ChunkRepairTest, OnlyALostChunkIsRestoredAndOnlyWithItsLoggedBytes) {
  const auto restore_chunk = [&](const std::string& data) {
    proto::Request request;
    *request.mutable_restore_chunk()->mutable_chunk() = chunk_.id();
    request.mutable_restore_chunk()->set_data(data);
    return cluster_.call_replica_as_server(1, request);
  };
  EXPECT_TRUE(restore_chunk(data_).has_error(Error::kNotFound));
  for (std::uint32_t server = 1; server <= kServerCount; ++server) {
    cluster_.remove_file(server, chunk_);
  }
  EXPECT_TRUE(cluster_.read_chunk(chunk_).has_error(Error::kCorrupt));
  cluster_.run_for(2s);
  EXPECT_TRUE(restore_chunk(data_.substr(1)).has_error(Error::kInvalidArgument));
  EXPECT_TRUE(restore_chunk(make_data(kLength, 1)).has_error(Error::kCorrupt));
  EXPECT_TRUE(restore_chunk(data_));
  cluster_.run_for(10s);
  cluster_.expect_replicated(1);
}

TEST_F(ChunkRepairTest, RestartFindsAMissingFileWithoutARead) {
  cluster_.stop_server(2);
  cluster_.remove_file(2, chunk_);
  cluster_.get_machine(2).disk.sync_directory();
  cluster_.restart_server(2);
  EXPECT_TRUE(cluster_.get_status(2).is_reconciling_chunks());
  cluster_.run_for(3s);
  EXPECT_FALSE(cluster_.get_status(2).is_reconciling_chunks());
  cluster_.expect_replicated(1);
}

TEST_F(ChunkRepairTest, RestartedReplicaKeepsTheFilesThatItsStateDoesNotListYet) {
  cluster_.get_simulation().get_network().partition_hosts(
      {ChunkCluster::get_address(3)}, {ChunkCluster::get_address(1), ChunkCluster::get_address(2)});
  cluster_.restart_server(3);
  cluster_.run_for(3 * kGracePeriod);
  ASSERT_EQ(cluster_.get_status(3).chunk_count(), 0);
  // The isolated server has no trust lease, so it refuses a client's key.
  EXPECT_EQ(cluster_.call_replica_as_server(3, make_read_request()).value().read_chunk().data(),
            data_);

  cluster_.get_simulation().get_network().heal_partitions();
  cluster_.run_for(5s);
  cluster_.expect_replicated(1);
  EXPECT_EQ(cluster_.get_counter(3, "chunks_fetched"), 0);
}

TEST(ChunkCatchUpTest, ReplicaFollowsASnapshotAtTheConfiguredRate) {
  constexpr std::size_t kChunkCount = 150;
  server::ServerOptions options;
  options.replication.retained_entry_count = 4;
  options.replication.max_compaction_delay = 50ms;
  options.metadata.compaction_delay = 1h;
  options.chunk.builtin_disk_rates.repair_bytes_per_second = kChunkCount * kKibibyte;
  ChunkCluster cluster(1, options);
  cluster.append_chunk("deleted while server 3 is down");
  cluster.stop_server(3);
  cluster.truncate_file();
  for (std::size_t index = 0; index < kChunkCount; ++index) {
    cluster.append_chunk(make_data(kKibibyte, index));
  }

  cluster.restart_server(3);
  cluster.run_for(1500ms);
  EXPECT_GT(cluster.get_counter(3, "snapshots_installed"), 0);
  EXPECT_GT(cluster.get_status(3).missing_chunk_count(), 0);
  cluster.run_for(5s);
  cluster.expect_replicated(kChunkCount);
}

TEST(ChunkCatchUpTest, StalledWriteOfAChunkThatASnapshotDeletesLeavesNoFile) {
  constexpr std::size_t kChunkCount = 12;
  server::ServerOptions options;
  options.replication.retained_entry_count = 4;
  options.replication.max_compaction_delay = 50ms;
  options.metadata.compaction_delay = 1h;
  ChunkCluster cluster(1, options);
  simulation::SimulatedNetwork& network = cluster.get_simulation().get_network();
  cluster.get_machine(3).chunk_writer->set_paused(true);
  cluster.append_chunk("deleted while server 3 is isolated");
  network.partition_hosts({ChunkCluster::get_address(3)},
                          {ChunkCluster::get_address(1), ChunkCluster::get_address(2)});
  cluster.run_for(2s);
  cluster.truncate_file();
  cluster.run_for(kGracePeriod);
  ASSERT_TRUE(cluster.list_files(1).empty());
  for (std::size_t index = 0; index < kChunkCount; ++index) {
    cluster.append_chunk(make_data(kKibibyte, index));
  }

  network.heal_partitions();
  cluster.run_for(2s);
  ASSERT_GT(cluster.get_counter(3, "snapshots_installed"), 0);
  cluster.get_machine(3).chunk_writer->set_paused(false);
  cluster.run_for(5s);
  cluster.expect_replicated(kChunkCount);
}

}  // namespace
}  // namespace tetherfs::chunk
