// An expected failure, for a known issue in docs/known-issues.md.
#include <gtest/gtest.h>

#include "unit/server/simulated_cluster.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;

TEST(KnownIssueLeaseTest, PauseThatIsHiddenFromBothClocksGivesAStaleRead) {
  SimulatedCluster cluster;
  simulation::Simulation& simulation = cluster.get_simulation();
  simulation.run_for(5s);
  const auto writer = cluster.create_client();
  ASSERT_TRUE(simulation.run_task(writer->create_file({}, kRootId, "file", {})));
  simulation.run_for(5s);
  // Its clocks miss all but a thousandth of the time.
  simulation::Process host(simulation, "client:1", {.clock_rate = 0.001});
  const auto reader =
      client::create_client(host.get_loop(), host.get_network(),
                            {.servers = {{ServerId{1}, SimulatedCluster::get_address(1)}}});
  const auto find_file = [&] {
    return simulation.run_task(reader->lookup_entry({.timeout = 10ms}, kRootId, "file"));
  };
  for (int count = 0; count < 10; ++count) ASSERT_TRUE(find_file());
  ASSERT_GT(reader->get_counters().hit_count, 0);

  for (const std::uint32_t server : cluster.list_running_servers()) {
    simulation.get_network().block_direction(SimulatedCluster::get_address(server), "client:1");
  }
  ASSERT_TRUE(simulation.run_task(writer->unlink({}, kRootId, "file")));

  EXPECT_TRUE(find_file()) << "the known issue is gone: replace this test and its documentation";
}

}  // namespace
}  // namespace tetherfs::server
