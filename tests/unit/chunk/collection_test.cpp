#include <utility>
#include <vector>

#include <gtest/gtest.h>

#include "chunk_fixture.h"

namespace tetherfs::chunk {
namespace {

constexpr std::size_t kLength = 50'000;

TEST(ChunkCollectionTest, TruncationFreesTheChunksOnEveryReplica) {
  ChunkCluster cluster;
  const proto::ChunkReference chunk = cluster.append_chunk(make_data(kLength));
  cluster.truncate_file();
  cluster.run_for(3s);
  cluster.expect_replicated(0);
  EXPECT_TRUE(cluster.read_chunk(chunk).has_error(Error::kChunkExpired));
}

TEST(ChunkCollectionTest, FileCannotFreeTheChunkOfAnotherFile) {
  ChunkCluster cluster;
  const std::string data = make_data(kLength);
  const proto::ChunkReference chunk = cluster.append_chunk(data);
  cluster.switch_to_new_file("other");
  ASSERT_TRUE(cluster.commit_chunk(chunk));
  cluster.truncate_file();
  cluster.run_for(3s);
  EXPECT_EQ(cluster.get_counter(1, "chunks_released"), 1);
  EXPECT_TRUE(cluster.read_chunk(chunk) == data);
}

TEST(ChunkCollectionTest, DeletedChunkIsUnavailableRatherThanCorruptWithoutALeader) {
  ChunkCluster cluster;
  const proto::ChunkReference chunk = cluster.append_chunk(make_data(kLength));
  cluster.truncate_file();
  cluster.run_for(3s);
  for (std::uint32_t server = 1; server < kServerCount; ++server) {
    cluster.get_simulation().get_network().partition_hosts(
        {ChunkCluster::get_address(server)},
        {ChunkCluster::get_address(server + 1), ChunkCluster::get_address(kServerCount)});
  }
  EXPECT_TRUE(cluster.read_chunk(chunk).has_error(Error::kUnavailable));
}

TEST(ChunkCollectionTest, WriterHasAWholeGracePeriodToCommit) {
  ChunkCluster cluster;
  for (int round = 0; round < 5; ++round) {
    const proto::ChunkReference chunk = cluster.write_chunk(make_data(kLength)).value();
    cluster.run_for(kGracePeriod - 1s);
    EXPECT_TRUE(cluster.commit_chunk(chunk));
    cluster.run_for(5s);
  }
  cluster.run_for(2 * kGracePeriod);
  cluster.expect_replicated(5);
  EXPECT_EQ(cluster.get_counter(1, "chunks_confirmed"), 5);
}

TEST(ChunkCollectionTest, SlowWriterCannotCommitACollectedChunk) {
  ChunkCluster cluster;
  const proto::ChunkReference chunk = cluster.write_chunk(make_data(kLength)).value();
  cluster.run_for(2 * kGracePeriod + 1s);
  cluster.expect_replicated(0);
  EXPECT_TRUE(cluster.commit_chunk(chunk).has_error(Error::kChunkExpired));
}

TEST(ChunkCollectionTest, CommitThatRacesWithTheFenceKeepsTheChunkOrFails) {
  ChunkCluster probe;
  ASSERT_TRUE(probe.write_chunk("data"));
  ASSERT_TRUE(probe.get_simulation().run_until([&] { return probe.list_files(1).empty(); }, 1min));
  const runtime::Duration removal_time = probe.get_simulation().get_time();

  int commit_count = 0;
  constexpr int kRoundCount = 30;
  for (int round = 0; round < kRoundCount; ++round) {
    ChunkCluster cluster;
    const proto::ChunkReference chunk = cluster.write_chunk("data").value();
    cluster.run_for(removal_time - round * 200us - cluster.get_simulation().get_time());
    const bool is_committed = cluster.commit_chunk(chunk).has_value();
    commit_count += is_committed ? 1 : 0;
    cluster.run_for(1s);
    cluster.expect_replicated(is_committed ? 1 : 0);
  }
  EXPECT_GT(commit_count, 0);
  EXPECT_LT(commit_count, kRoundCount);
}

void inject_fault(ChunkCluster& cluster) {
  simulation::Random& random = cluster.get_simulation().get_random();
  simulation::SimulatedNetwork& network = cluster.get_simulation().get_network();
  const std::uint32_t server = random.generate_between(1U, kServerCount);
  Machine& machine = cluster.get_machine(server);
  network.heal_partitions();
  for (std::uint32_t other = 1; other <= kServerCount; ++other) {
    if (cluster.get_machine(other).process->is_crashed()) cluster.restart_server(other);
  }
  if (random.generate_bool(0.5)) {
    machine.disk.schedule_power_loss(random.generate_between(0U, 5U),
                                     [&machine] { machine.process->crash(); });
  } else {
    network.block_direction(ChunkCluster::get_address(server),
                            ChunkCluster::get_address(server % kServerCount + 1));
  }
}

TEST(ChunkCollectionTest, RandomFaultsLeaveExactlyTheCommittedChunks) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(seed);
    server::ServerOptions options;
    options.replication.retained_entry_count = 2;
    options.metadata.compaction_delay = 1h;
    ChunkCluster cluster(seed, options);
    cluster.get_simulation().get_network().set_options(
        {.duplication_probability = 0.05, .reordering_probability = 0.05});
    std::vector<std::pair<proto::ChunkReference, std::string>> chunks;
    for (int step = 0; step < 40; ++step) {
      inject_fault(cluster);
      const std::string data = make_data(kLength, step);
      if (const auto chunk = cluster.write_chunk(data, 300ms)) chunks.emplace_back(*chunk, data);
    }

    cluster.get_simulation().get_network().heal_partitions();
    for (std::uint32_t server = 1; server <= kServerCount; ++server) cluster.restart_server(server);
    ASSERT_FALSE(chunks.empty());
    for (const auto& [chunk, data] : chunks) ASSERT_TRUE(cluster.commit_chunk(chunk));
    cluster.run_for(3 * kGracePeriod);
    cluster.expect_replicated(chunks.size());
    for (const auto& [chunk, data] : chunks) EXPECT_TRUE(cluster.read_chunk(chunk) == data);

    cluster.truncate_file();
    cluster.run_for(5s);
    cluster.expect_replicated(0);
  }
}

}  // namespace
}  // namespace tetherfs::chunk
