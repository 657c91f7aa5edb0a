#include <algorithm>

#include <gmock/gmock.h>

#include "base/content_limits.h"
#include "base/planted_bug.h"
#include "chunk_fixture.h"
#include "protocol/chunk_checksum.h"
#include "runtime/when_all.h"

namespace tetherfs::chunk {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

constexpr std::size_t kLength = 100'000;

proto::Request make_write_request(const std::string& data) {
  proto::Request request;
  request.mutable_write_chunk()->set_owner(to_underlying(kRootId));
  request.mutable_write_chunk()->set_data(data);
  request.mutable_write_chunk()->set_checksum(protocol::compute_data_checksum(data));
  return request;
}

// Returns whether a chunk survives a power loss of all servers right after it was acknowledged.
bool survives_power_loss(std::uint64_t seed) {
  ChunkCluster cluster(seed);
  const proto::ChunkReference chunk = cluster.write_chunk(make_data(kLength)).value();
  for (std::uint32_t server = 1; server <= kServerCount; ++server) cluster.restart_server(server);
  cluster.run_for(5s);
  return cluster.read_chunk(chunk).value_or("") == make_data(kLength);
}

TEST(ChunkWriteTest, ChunksOfEverySizeReachEveryReplicaWithoutAFetch) {
  ChunkCluster cluster;
  for (const std::size_t size : {1UL, kLength, kMaxChunkBytes}) {
    EXPECT_TRUE(cluster.read_chunk(cluster.append_chunk(make_data(size))) == make_data(size));
  }
  cluster.run_for(2s);
  cluster.expect_replicated(3);
  EXPECT_EQ(cluster.get_status(2).chunk_bytes(), 1 + kLength + kMaxChunkBytes);
  EXPECT_EQ(cluster.get_counter(2, "chunks_fetched") + cluster.get_counter(3, "chunks_fetched"), 0);
}

TEST(ChunkWriteTest, SuccessiveChunksHaveDifferentLeaders) {
  ChunkCluster cluster(1, {}, kServerCount);
  for (std::uint32_t count = 0; count < 2 * kServerCount; ++count) cluster.append_chunk("data");
  for (std::uint32_t server = 1; server <= kServerCount; ++server) {
    EXPECT_EQ(cluster.get_counter(server, "chunks_written"), 2);
  }
}

TEST(ChunkWriteTest, BadRequestsAreRefusedAndLeaveNothing) {
  ChunkCluster cluster;
  const auto get_error = [&](const proto::Request& request, std::uint32_t server = 1) {
    return cluster.call_replica(server, request).error();
  };
  EXPECT_EQ(get_error(make_write_request("")), Error::kInvalidArgument);
  EXPECT_EQ(get_error(make_write_request(make_data(kMaxChunkBytes + 1))), Error::kInvalidArgument);
  EXPECT_EQ(get_error(make_write_request("data"), 2), Error::kNotLeader);

  proto::Request request = make_write_request("data");
  request.mutable_write_chunk()->set_data("corrupt in transit");
  EXPECT_EQ(get_error(request), Error::kUnavailable);
  request.mutable_write_chunk()->set_owner(to_underlying(make_object_id(GroupId{9}, 1)));
  EXPECT_EQ(get_error(request), Error::kStale);
  request.mutable_read_chunk()->set_length(1);
  EXPECT_EQ(get_error(request), Error::kInvalidArgument);
  request.mutable_admit_chunk()->set_length(kMaxChunkBytes + 1);
  EXPECT_EQ(get_error(request), Error::kInvalidArgument);
  request.mutable_store_chunk();
  EXPECT_EQ(get_error(request), Error::kNotPermitted);
  request.mutable_restore_chunk();
  EXPECT_EQ(get_error(request), Error::kNotPermitted);
  request.mutable_delete_chunks();
  EXPECT_EQ(get_error(request), Error::kNotPermitted);
  request.mutable_query();
  EXPECT_EQ(get_error(request), Error::kStale);
  cluster.expect_replicated(0);
}

TEST(ChunkWriteTest, AcknowledgedChunkSurvivesAPowerLossOfAllServers) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) EXPECT_TRUE(survives_power_loss(seed)) << seed;
}

#ifdef TETHERFS_PLANTED_BUGS
TEST(ChunkWriteTest, PowerLossExposesAnAcknowledgementBeforeTheSync) {
  planted_bug = PlantedBug::kChunkAcknowledgedBeforeSync;
  int loss_count = 0;
  for (std::uint64_t seed = 1; seed <= 20; ++seed) loss_count += survives_power_loss(seed) ? 0 : 1;
  planted_bug = PlantedBug::kNone;
  EXPECT_GT(loss_count, 0);
}
#endif

// The syncs of a write are those of the file, the directory and the log.
TEST(ChunkWriteTest, PowerLossAtEachSyncLeavesExactlyTheCommittedChunk) {
  for (std::uint32_t seed = 0; seed < 18; ++seed) {
    SCOPED_TRACE(seed);
    const std::uint32_t victim = seed % kServerCount + 1;
    ChunkCluster cluster(seed + 1);
    Machine& machine = cluster.get_machine(victim);
    machine.disk.schedule_power_loss(seed / kServerCount % 3, [&machine] {
      machine.process->crash(simulation::CrashKind::kPowerLoss);
    });
    const proto::ChunkReference chunk = cluster.append_chunk(make_data(kLength));
    ASSERT_TRUE(machine.process->is_crashed());
    cluster.restart_server(victim);
    cluster.run_for(3 * kGracePeriod);
    cluster.expect_replicated(1);
    EXPECT_TRUE(cluster.read_chunk(chunk) == make_data(kLength));
  }
}

TEST(ChunkWriteTest, PausedServerStallsWritesAndReadsForUnderASecondAndAHalf) {
  ChunkCluster cluster(1, {}, kServerCount);
  std::vector<proto::ChunkReference> chunks(12);
  for (proto::ChunkReference& chunk : chunks) chunk = cluster.append_chunk(make_data(kLength));
  cluster.get_machine(1).process->pause();
  const runtime::Duration start_time = cluster.get_simulation().get_time();
  for (const proto::ChunkReference& chunk : chunks) {
    EXPECT_TRUE(cluster.write_chunk(make_data(kLength)));
    EXPECT_TRUE(cluster.read_chunk(chunk));
  }
  EXPECT_LT(cluster.get_simulation().get_time() - start_time, 1500ms);
}

TEST(ChunkWriteTest, MinorityRefusesAndItsFileDisappearsWhileTheGroupIsIdle) {
  ChunkCluster cluster;
  cluster.get_simulation().get_network().partition_hosts(
      {ChunkCluster::get_address(1)}, {ChunkCluster::get_address(2), ChunkCluster::get_address(3)});
  EXPECT_FALSE(cluster.call_replica(1, make_write_request("data")));
  EXPECT_THAT(cluster.list_files(1), SizeIs(1));
  cluster.get_simulation().get_network().heal_partitions();
  cluster.run_for(3s);
  cluster.expect_replicated(0);
}

TEST(ChunkWriteTest, OneFullReplicaGivesNoSpaceUntilItHasSpaceOrIsDown) {
  for (const std::uint32_t server : {1, 3}) {
    ChunkCluster cluster;
    cluster.get_machine(server).disk.set_subdirectories_full(true);
    // Only the first write may finish before the refusal arrives.
    const std::size_t chunk_count = cluster.write_chunk("first") ? 1 : 0;
    for (int attempt = 0; attempt < 20; ++attempt) {
      cluster.run_for(100ms);
      EXPECT_TRUE(cluster.write_chunk("data").has_error(Error::kNoSpace));
    }
    cluster.get_machine(server).disk.set_subdirectories_full(false);
    cluster.run_for(6s);
    cluster.append_chunk("data");
    cluster.expect_replicated(chunk_count + 1);

    cluster.get_machine(server).disk.set_subdirectories_full(true);
    std::ignore = cluster.write_chunk("refused");
    cluster.stop_server(server);
    cluster.run_for(2s);
    EXPECT_TRUE(cluster.write_chunk("data"));
  }
}

TEST(ChunkWriteTest, DataDiskThatWasJustFreedTakesAChunk) {
  constexpr std::uint64_t kDiskBytes = std::uint64_t{1} << 40;
  simulation::Random random(1);
  simulation::SimulatedDisk files(random);
  bool is_full = true;
  const auto measure_space = [&is_full] {
    proto::Space space;
    space.set_total_bytes(kDiskBytes);
    space.set_available_bytes(is_full ? 0 : kDiskBytes);
    return space;
  };
  ChunkCluster cluster;
  Machine& machine = cluster.get_machine(1);
  simulation::SimulatedExecutor& executor = machine.process->create_executor();
  ASSERT_TRUE(machine.server->get_disks().attach_disk(
      {.id = 1,
       .directory = files.open_subdirectory("chunks"),
       .executors = {.writers = {&executor}, .readers = {&executor}},
       .measure_space = measure_space,
       .initial_space = measure_space(),
       .is_empty = true}));
  for (int attempt = 0; attempt < 10; ++attempt) {
    // Only the first write may finish before the refusal arrives.
    std::ignore = cluster.write_chunk("first");
    cluster.run_for(1s);
    EXPECT_TRUE(cluster.write_chunk("data").has_error(Error::kNoSpace));
    cluster.run_for(1s);
    is_full = false;
    EXPECT_TRUE(cluster.write_chunk("data"));
    cluster.run_for(1s);
    is_full = true;
  }
}

TEST(ChunkWriteTest, FullMinorityCatchesUpOnceItHasSpace) {
  ChunkCluster cluster;
  cluster.stop_server(1);
  const proto::ChunkReference chunk = cluster.append_chunk(make_data(kLength));
  cluster.get_machine(1).disk.set_subdirectories_full(true);
  cluster.restart_server(1);
  cluster.run_for(10s);
  EXPECT_EQ(cluster.get_status(1).missing_chunk_count(), 1);
  EXPECT_THAT(cluster.list_files(1), IsEmpty());
  EXPECT_TRUE(cluster.read_chunk(chunk) == make_data(kLength));

  cluster.get_machine(1).disk.set_subdirectories_full(false);
  cluster.run_for(10s);
  cluster.expect_replicated(1);
}

TEST(ChunkWriteTest, FullMajorityGivesNoSpaceAndStillReadsAndDeletes) {
  ChunkCluster cluster;
  const proto::ChunkReference chunk = cluster.append_chunk(make_data(kLength));
  cluster.get_machine(1).disk.set_subdirectories_full(true);
  cluster.get_machine(2).disk.set_subdirectories_full(true);
  EXPECT_TRUE(cluster.write_chunk("data").has_error(Error::kNoSpace));
  cluster.run_for(1s);
  cluster.expect_replicated(1);
  EXPECT_TRUE(cluster.read_chunk(chunk) == make_data(kLength));
  cluster.truncate_file();
  cluster.run_for(3s);
  cluster.expect_replicated(0);
}

TEST(ChunkWriteTest, RetriesWithoutAMajorityOfCopiesAreSpacedOut) {
  // The other two replicas take part in Raft, and refuse each copy once their disks have stalled.
  ChunkCluster cluster(1, {.chunk = {.max_store_bytes = 8 * kLength}});
  for (const std::uint32_t server : {2, 3})
    cluster.get_machine(server).chunk_writer->set_paused(true);
  std::vector<Task<Result<proto::ChunkReference>>> writes;
  writes.reserve(16);
  for (int count = 0; count < 16; ++count) {
    writes.push_back(cluster.start_write(make_data(kLength), 100s));
  }
  std::vector<Result<proto::ChunkReference>> results;
  runtime::TaskScope scope;
  scope.spawn(runtime::detail::store_result(
      runtime::when_all(cluster.get_client_loop(), std::move(writes)), results));
  cluster.run_for(20s);
  EXPECT_LT(cluster.list_files(1).size() + cluster.get_counter(1, "chunk_files_removed"), 80);

  for (const std::uint32_t server : {2, 3})
    cluster.get_machine(server).chunk_writer->set_paused(false);
  cluster.run_for(20s);
  ASSERT_THAT(results, SizeIs(16));
  for (const auto& chunk : results) EXPECT_TRUE(chunk);
}

TEST(ChunkWriteTest, WritesAboveTheMemoryBudgetAreRefusedAndRetried) {
  ChunkCluster cluster(1, {.chunk = {.max_write_bytes = 2 * kLength}});
  for (const std::uint32_t server : {2, 3})
    cluster.get_machine(server).chunk_writer->set_paused(true);
  std::vector<Task<Result<proto::ChunkReference>>> writes;
  writes.reserve(8);
  for (int count = 0; count < 8; ++count) writes.push_back(cluster.start_write(make_data(kLength)));
  std::vector<Result<proto::ChunkReference>> results;
  runtime::TaskScope scope;
  scope.spawn(runtime::detail::store_result(
      runtime::when_all(cluster.get_client_loop(), std::move(writes)), results));
  cluster.run_for(3s);
  EXPECT_THAT(cluster.list_files(1), SizeIs(2));

  for (const std::uint32_t server : {2, 3})
    cluster.get_machine(server).chunk_writer->set_paused(false);
  cluster.run_for(7s);
  EXPECT_EQ(std::ranges::count_if(results, [](const auto& result) { return result.has_value(); }),
            8);
  cluster.expect_replicated(8);
}

TEST(ChunkWriteTest, StalledDiskOfAFollowerDoesNotStopWrites) {
  ChunkCluster cluster(1,
                       {.chunk = {.max_write_bytes = 2 * kLength, .max_store_bytes = 4 * kLength}});
  cluster.get_machine(3).chunk_writer->set_paused(true);
  for (int count = 0; count < 10; ++count) ASSERT_TRUE(cluster.write_chunk(make_data(kLength)));
  cluster.run_for(100ms);
  EXPECT_EQ(cluster.get_status(3).missing_chunk_count(), 6);
  cluster.get_machine(3).chunk_writer->set_paused(false);
  cluster.run_for(2s);
  cluster.expect_replicated(10);
}

}  // namespace
}  // namespace tetherfs::chunk
