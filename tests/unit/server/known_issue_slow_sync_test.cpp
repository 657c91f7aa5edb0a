// An expected failure, for a known issue in README.md.
#include <array>

#include <gtest/gtest.h>

#include "unit/server/simulated_cluster.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;

// Replaces a server of `cluster` with one on a copy of its disk, whose log latency can be set.
class SlowLogServer {
 public:
  SlowLogServer(SimulatedCluster& cluster, std::uint32_t server, const proto::ClusterMap& map)
      : machine_(cluster.get_simulation().get_random()) {
    cluster.stop_server(server);
    const MachineImage image = cluster.capture_image(server);
    machine_.disk.restore_image(image.files);
    machine_.store.restore_contents(image.store_contents);
    simulation::Process& process =
        machine_.process.emplace(cluster.get_simulation(), SimulatedCluster::get_address(server));
    log_executor_ = &process.create_executor();
    runtime::Executor& executor = process.create_executor();
    ServerRuntime runtime{.disk = machine_.disk,
                          .store = machine_.store,
                          .log_executor = *log_executor_,
                          .store_write_executor = executor,
                          .store_sync_executor = executor,
                          .chunk_executors = {.writers = {&executor}, .readers = {&executor}}};
    runtime.shards.push_back({process.get_loop(), process.get_network()});
    machine_.server.emplace(std::move(runtime), ServerId{server}, map, ServerOptions{});
  }
  SlowLogServer(const SlowLogServer&) = delete;
  SlowLogServer& operator=(const SlowLogServer&) = delete;
  ~SlowLogServer() { machine_.process->crash(); }

  void set_sync_latency(runtime::Duration latency) {
    log_executor_->set_latency({latency, latency});
  }

 private:
  Machine machine_;
  simulation::SimulatedExecutor* log_executor_ = nullptr;
};

TEST(KnownIssueSlowSyncTest, RenameBetweenPartitionsDoesNotFinish) {
  SimulatedCluster cluster;
  simulation::Simulation& simulation = cluster.get_simulation();
  const proto::ClusterMap map = cluster.get_map();
  std::array<SlowLogServer, 3> servers{{{cluster, 1, map}, {cluster, 2, map}, {cluster, 3, map}}};
  simulation.run_for(30s);
  const auto client = cluster.create_client();
  const auto target =
      simulation.run_task(client->create_directory({}, kRootId, "target", {.partition = 1}));
  ASSERT_TRUE(target);
  simulation.run_for(5s);

  for (SlowLogServer& server : servers) server.set_sync_latency(1200ms);
  ASSERT_TRUE(simulation.run_task(client->create_file({.timeout = 60s}, kRootId, "file", {})));
  const auto rename_file = [&] {
    return simulation.try_run_task(client->rename({.timeout = std::nullopt}, kRootId, "file",
                                                  target->id, "file", RenameMode::kReplace),
                                   2min);
  };
  ASSERT_FALSE(rename_file()) << "the known issue is gone: replace this test and its README entry";

  for (SlowLogServer& server : servers) server.set_sync_latency(100ms);
  simulation.run_for(30s);
  // The cancelled call may have been applied.
  EXPECT_TRUE(rename_file());
  EXPECT_TRUE(simulation.run_task(client->lookup({}, target->id, "file")));
}

}  // namespace
}  // namespace tetherfs::server
