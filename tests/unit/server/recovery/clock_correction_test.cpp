#include <gmock/gmock.h>

#include "unit/server/simulated_cluster.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;

TEST(ClockCorrectionTest, MinorityOfWrongClocksWithConsecutiveIdsIsCorrected) {
  constexpr std::uint32_t kServerCount = 9;
  SimulatedCluster cluster(1, {}, kServerCount,
                           {.replica_count = 3, .partition_count = kServerCount});
  simulation::Simulation& simulation = cluster.get_simulation();
  for (const std::uint32_t server : {4, 5, 6, 7}) {
    cluster.stop_server(server);
    cluster.set_wall_offset(server, -1h);
    cluster.restart_server(server);
  }
  simulation.run_for(20s);
  const auto client = cluster.create_client();
  for (std::uint32_t partition = 0; partition < kServerCount; ++partition) {
    const auto directory = simulation.run_task(
        client->create_directory({}, kRootId, std::to_string(partition), {.partition = partition}));
    simulation.run_for(5s);
    const auto file =
        simulation.run_task(client->create_file({}, directory.value().id, "file", {}));
    const Timestamp now = cluster.get_client_loop().get_wall_time();
    EXPECT_LT(std::chrono::abs(now - file.value().attributes.change_time), 1s) << partition;
  }
}

TEST(ClockCorrectionTest, ClockThatIsRepairedDuringAMeasurementIsNotCorrectedAgain) {
  SimulatedCluster cluster(1, {}, /*server_count=*/5);
  simulation::Simulation& simulation = cluster.get_simulation();
  const auto client = cluster.create_client();
  cluster.stop_server(5);  // Each measurement waits for its timeout.
  for (int count = 0; count < 20; ++count) {
    cluster.step_wall_clock(1, -1h);
    simulation.run_for(6100ms);
    cluster.step_wall_clock(1, {});
    simulation.run_for(600ms);
    const auto file =
        simulation.run_task(client->create_file({}, kRootId, std::to_string(count), {}));
    const Timestamp now = cluster.get_client_loop().get_wall_time();
    ASSERT_LT(std::chrono::abs(now - file.value().attributes.change_time), 1s) << count;
  }
}

}  // namespace
}  // namespace tetherfs::server
