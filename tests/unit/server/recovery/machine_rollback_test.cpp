// An expected failure, for a known issue in docs/known-issues.md.
#include <chrono>

#include <gtest/gtest.h>

#include "unit/server/simulated_cluster.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;

TEST(KnownIssueRollbackTest, MachineThatNoRunningPeerHasSeenLosesAChange) {
  SimulatedCluster cluster;
  simulation::Simulation& simulation = cluster.get_simulation();
  simulation.run_for(5s);
  cluster.stop_server(3);
  simulation.run_for(5s);
  const MachineImage image = cluster.capture_image(2);
  ASSERT_TRUE(simulation.run_task(cluster.create_client()->create_file({}, kRootId, "file", {})));
  cluster.stop_server(1);
  cluster.restore_image(2, image);
  for (const std::uint32_t server : {2, 3}) cluster.restart_server(server);

  const auto client = cluster.create_client();
  EXPECT_TRUE(simulation.run_task(client->lookup({.timeout = 30s}, kRootId, "file"))
                  .has_error(Error::kNotFound))
      << "the known issue is gone: replace this test and its documentation";
}

}  // namespace
}  // namespace tetherfs::server
