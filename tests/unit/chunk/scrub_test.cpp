#include <gmock/gmock.h>

#include "base/content_limits.h"
#include "chunk/files/chunk_file.h"
#include "chunk_fixture.h"

namespace tetherfs::chunk {
namespace {

constexpr std::chrono::seconds kPeriod = 200s;
constexpr std::size_t kChunkCount = 5;

server::ServerOptions make_options() {
  server::ServerOptions options;
  options.chunk.scrub_period = kPeriod;
  return options;
}

class ChunkScrubTest : public testing::Test {
 protected:
  ChunkScrubTest() {
    for (std::size_t index = 0; index < kChunkCount; ++index) {
      // Smaller chunks would be compacted into one.
      chunks_.push_back(cluster_.append_chunk(make_data(kMaxChunkBytes, index)));
    }
  }

  ChunkCluster cluster_{1, make_options()};
  std::vector<proto::ChunkReference> chunks_;
};

TEST_F(ChunkScrubTest, RepairsFilesThatNobodyReadsWithinOnePeriod) {
  cluster_.flip_byte(1, chunks_[3], kChunkHeaderBytes + kChunkBlockBytes);
  cluster_.remove_file(2, chunks_[1]);
  const std::uint64_t initial_count = cluster_.get_counter(3, "chunks_scrubbed");
  cluster_.run_for(kPeriod + 10s);
  EXPECT_EQ(cluster_.get_counter(1, "chunk_scrub_defects"), 1);
  EXPECT_EQ(cluster_.get_counter(2, "chunk_scrub_defects"), 1);
  EXPECT_THAT(cluster_.get_counter(3, "chunks_scrubbed") - initial_count,
              testing::AnyOf(kChunkCount, kChunkCount + 1));
  cluster_.expect_replicated(kChunkCount);
}

TEST_F(ChunkScrubTest, NewChunksDoNotStarveOldOnes) {
  const auto write_chunks_for = [&](std::chrono::seconds duration) {
    for (auto elapsed = 0s; elapsed < duration; elapsed += 2s) {
      ASSERT_TRUE(cluster_.write_chunk(make_data(100)));  // Unreferenced, and therefore collected.
      cluster_.run_for(2s);
    }
  };
  write_chunks_for(kPeriod);
  cluster_.flip_byte(1, chunks_[0], kChunkHeaderBytes);
  write_chunks_for(kPeriod + 10s);
  EXPECT_EQ(cluster_.get_counter(1, "chunk_scrub_defects"), 1);
}

TEST_F(ChunkScrubTest, FrequentRestartsDoNotStarveIt) {
  constexpr std::chrono::seconds kUptime = 17s;  // Less than the interval between two chunks.
  for (const proto::ChunkReference& chunk : chunks_)
    cluster_.flip_byte(3, chunk, kChunkHeaderBytes);
  std::uint64_t defect_count = 0;
  for (auto elapsed = 0s; elapsed < 3 * kPeriod; elapsed += kUptime) {
    cluster_.restart_server(3);
    cluster_.run_for(kUptime);
    defect_count += cluster_.get_counter(3, "chunk_scrub_defects");
  }
  EXPECT_EQ(defect_count, kChunkCount);
  cluster_.expect_replicated(kChunkCount);
}

TEST_F(ChunkScrubTest, LeadershipLeavesAStalledChunkDisk) {
  ASSERT_TRUE(cluster_.get_status(1).is_serving());
  cluster_.get_machine(1).chunk_writer->set_paused(true);
  EXPECT_TRUE(cluster_.write_chunk(make_data(100)));
  cluster_.run_for(1s);
  EXPECT_FALSE(cluster_.get_status(1).is_serving());
  EXPECT_TRUE(cluster_.write_chunk(make_data(100)));
  cluster_.get_machine(1).chunk_writer->set_paused(false);
  cluster_.run_for(10s);
  EXPECT_TRUE(cluster_.get_status(1).is_serving());
}

}  // namespace
}  // namespace tetherfs::chunk
