// Server 3 fetches 96 MiB of chunks while every commit needs it.
#include <algorithm>
#include <chrono>
#include <string>

#include <gtest/gtest.h>

#include "base/content_limits.h"
#include "unit/server/simulated_cluster.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;
using Seconds = std::chrono::duration<double>;

// The parameter is the rate of the downlink of server 3, in Mbit/s.
class SlowLinkRepairTest : public testing::TestWithParam<std::uint64_t> {};

TEST_P(SlowLinkRepairTest, FetchesUseTheLinkWithoutStallingCommits) {
  constexpr std::uint64_t kChunkCount = 24;
  const std::uint64_t bytes_per_second = GetParam() * 1'000'000 / 8;
  SimulatedCluster cluster;
  simulation::Simulation& simulation = cluster.get_simulation();
  const std::unique_ptr<Client> client = cluster.create_client();
  const ObjectId file =
      simulation.run_task(client->create_file({}, kRootId, "file", {})).value().attributes.id;
  cluster.stop_server(3);
  for (std::uint64_t index = 0; index < kChunkCount; ++index) {
    ASSERT_TRUE(simulation.run_task(client->write({}, file, index * kMaxChunkBytes,
                                                  std::string(kMaxChunkBytes, 'x'), Via::kHandle)));
  }
  simulation.run_for(5s);
  simulation.get_network().limit_downlink(SimulatedCluster::get_address(3), bytes_per_second);
  cluster.restart_server(3);
  cluster.stop_server(2);

  const runtime::EventLoop& loop = cluster.get_client_loop();
  const runtime::MonotonicTime deadline =
      loop.get_monotonic_time() + 3s +
      std::chrono::seconds(kChunkCount * kMaxChunkBytes * 5 / 4 / bytes_per_second);
  Seconds max_latency{};
  for (int index = 0; cluster.get_counter(3, "chunks_fetched") < kChunkCount; ++index) {
    const runtime::MonotonicTime start_time = loop.get_monotonic_time();
    ASSERT_LT(start_time, deadline);
    ASSERT_TRUE(simulation.run_task(client->create_file({}, kRootId, std::to_string(index), {})));
    // The first call waits for the start of server 3 and an election.
    if (index > 0)
      max_latency = std::max<Seconds>(max_latency, loop.get_monotonic_time() - start_time);
    ASSERT_LT(max_latency.count(), 0.5);
    simulation.run_for(50ms);
  }
  EXPECT_GT(max_latency.count(), 0);
}

INSTANTIATE_TEST_SUITE_P(Megabits, SlowLinkRepairTest, testing::Values(10, 50, 1000));

}  // namespace
}  // namespace tetherfs::server
