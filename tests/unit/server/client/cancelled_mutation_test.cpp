// A mutation that waits in a server while its caller is killed.
#include <gmock/gmock.h>

#include "unit/server/client/remote_client.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;

// The parameter is the server that receives the request. Server 2 forwards it to server 1.
using CancelledMutationTest = testing::TestWithParam<std::uint32_t>;

TEST_P(CancelledMutationTest, RenameThatWaitsInAServerIsNotAppliedAfterItsExpiry) {
  SimulatedCluster cluster{1, {}, /*server_count=*/3, {.replica_count = 1}};
  simulation::Simulation& simulation = cluster.get_simulation();
  const std::string entry_address = SimulatedCluster::get_address(GetParam());
  simulation::Process process(simulation, "client:1");
  client::ClientConfig config;
  config.servers.push_back({ServerId{GetParam()}, entry_address});
  const auto caller = client::create_client(process.get_loop(), process.get_network(), config,
                                            {.pinned_server = GetParam()});
  simulation.run_for(5s);
  const ObjectId results =
      simulation.run_task(caller->create_directory({}, kRootId, "results", {.partition = 0}))
          .value()
          .id;
  const auto output = simulation.run_task(caller->create_file({}, results, "out.tmp", {}));
  // This makes the caller a mount, whose renames have the usual lifetime.
  ASSERT_TRUE(caller->open_descriptor(output.value().attributes, {}));

  const Context mount_context{.timeout = std::nullopt, .operation_id = 1};
  // The request arrives shortly before its expiry, and then waits for a silent reader's lease.
  simulation.get_network().block_direction(process.get_address(), entry_address);
  ASSERT_FALSE(simulation.try_run_task(
      caller->rename(mount_context, results, "out.tmp", results, "out", RenameMode::kReplace),
      10ms));
  simulation.run_for(1700ms);
  const auto reader = cluster.create_client();
  for (int count = 0; count < 10; ++count) {
    ASSERT_TRUE(simulation.run_task(reader->lookup({}, results, "out.tmp")));
  }
  simulation.get_network().heal_partitions();
  for (const std::uint32_t server : cluster.list_running_servers()) {
    simulation.get_network().block_direction("admin:1", SimulatedCluster::get_address(server));
  }
  simulation.run_task(caller->wait_for_cancelled_mutations());
  const bool is_renamed_at_exit =
      simulation.run_task(caller->lookup({}, results, "out")).has_value();
  ASSERT_FALSE(is_renamed_at_exit);
  simulation.run_for(5s);
  ASSERT_GT(cluster.get_counter(1, "recall_timeouts"), 0);
  EXPECT_FALSE(simulation.run_task(caller->lookup({}, results, "out")));
}

INSTANTIATE_TEST_SUITE_P(EntryServers, CancelledMutationTest, testing::Values(1, 2));

}  // namespace
}  // namespace tetherfs::server
