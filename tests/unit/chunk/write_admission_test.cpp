#include "chunk/write_admission.h"

#include <gmock/gmock.h>

#include "chunk_fixture.h"
#include "runtime/when_all.h"

namespace tetherfs::chunk {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::size_t kLength = rpc::kMinAdmittedChunkBytes;

class WriteAdmissionTest : public testing::Test {
 protected:
  Task<void> run_writer(int writer) {
    const Result<void> status = co_await admission_.wait_for_admission(kLength);
    (status ? admitted_writers_ : refused_writers_).push_back(writer);
  }

  void start_writers(int writer_count) {
    for (int writer = 0; writer < writer_count; ++writer) writers_.spawn(run_writer(writer));
    simulation_.run_for(1ms);
  }

  simulation::Simulation simulation_{1};
  simulation::Process process_{simulation_, "server-1:1"};
  WriteAdmission admission_{process_.get_loop(), /*max_window_bytes=*/kLength,
                            /*max_memory_bytes=*/2 * kLength};
  std::vector<int> admitted_writers_;
  std::vector<int> refused_writers_;
  runtime::TaskScope writers_;
};

TEST_F(WriteAdmissionTest, WritersWaitInOrderForTheWindowAndForMemory) {
  start_writers(4);
  auto first_permit = admission_.try_start_write(kLength);
  simulation_.run_for(1s);
  EXPECT_THAT(admitted_writers_, ElementsAre(0));

  first_permit->leave_window();
  const auto second_permit = admission_.try_start_write(kLength);
  second_permit->leave_window();
  simulation_.run_for(1s);
  EXPECT_THAT(admitted_writers_, ElementsAre(0, 1));
  EXPECT_EQ(admission_.try_start_write(1), nullptr);

  first_permit.reset();
  simulation_.run_for(1ms);
  EXPECT_THAT(admitted_writers_, ElementsAre(0, 1, 2));
}

TEST_F(WriteAdmissionTest, UnusedAdmissionExpires) {
  start_writers(3);
  EXPECT_THAT(admitted_writers_, ElementsAre(0));
  simulation_.run_for(250ms);
  EXPECT_THAT(admitted_writers_, ElementsAre(0, 1));
}

TEST_F(WriteAdmissionTest, WaitEndsAtItsTimeoutAndSmallWritesBypassIt) {
  const auto permit = admission_.try_start_write(kLength);
  start_writers(1);
  EXPECT_NE(admission_.try_start_write(1), nullptr);
  simulation_.run_for(11s);
  EXPECT_THAT(admitted_writers_, IsEmpty());
  EXPECT_THAT(refused_writers_, ElementsAre(0));
}

void expect_concurrent_writes(ChunkCluster& cluster, std::size_t chunk_count) {
  std::vector<Task<Result<proto::ChunkReference>>> writes;
  writes.reserve(chunk_count);
  while (writes.size() < chunk_count) writes.push_back(cluster.start_write(make_data(kLength)));
  for (const auto& result : cluster.get_simulation().run_task(
           runtime::when_all(cluster.get_client_loop(), std::move(writes)))) {
    EXPECT_TRUE(result);
  }
}

constexpr ServiceOptions kSmallBudgets{.max_write_bytes = 4 * kLength,
                                       .write_window_bytes = 0,
                                       .min_shard_write_window_bytes = 2 * kLength};

TEST(AdmittedWriteTest, ExcessWritesAreNeitherRefusedNorRepaired) {
  constexpr std::size_t kChunkCount = 32;
  ChunkCluster cluster(1, {.chunk = kSmallBudgets});
  expect_concurrent_writes(cluster, kChunkCount);
  cluster.run_for(2s);
  cluster.expect_replicated(kChunkCount);
  for (std::uint32_t server = 1; server <= kServerCount; ++server) {
    EXPECT_EQ(cluster.get_counter(server, "chunks_refused"), 0);
    EXPECT_EQ(cluster.get_counter(server, "chunks_fetched"), 0);
  }
}

TEST(AdmittedWriteTest, StalledDiskOfAFollowerDoesNotStopAdmissions) {
  constexpr std::size_t kChunkCount = 12;
  ChunkCluster cluster(1, {.chunk = kSmallBudgets});
  cluster.get_machine(3).chunk_writer->set_paused(true);
  expect_concurrent_writes(cluster, kChunkCount);
  cluster.get_machine(3).chunk_writer->set_paused(false);
  cluster.run_for(2s);
  cluster.expect_replicated(kChunkCount);
}

}  // namespace
}  // namespace tetherfs::chunk
