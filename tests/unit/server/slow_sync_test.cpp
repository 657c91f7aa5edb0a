#include <array>
#include <chrono>
#include <string>
#include <utility>

#include <gtest/gtest.h>

#include "runtime/task_scope.h"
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

// Returns whether operations on several partitions finish while every sync takes `latency`.
bool run_operations(runtime::Duration latency) {
  SimulatedCluster cluster;
  simulation::Simulation& simulation = cluster.get_simulation();
  const proto::ClusterMap map = cluster.get_map();
  std::array<SlowLogServer, 3> servers{{{cluster, 1, map}, {cluster, 2, map}, {cluster, 3, map}}};
  simulation.run_for(30s);
  const auto client = cluster.create_client();
  const ObjectId target =
      simulation.run_task(client->create_directory({}, kRootId, "target", {.partition = 1}))
          .value()
          .id;
  simulation.run_for(5s);

  for (SlowLogServer& server : servers) server.set_sync_latency(latency);
  const Context context{.timeout = std::nullopt};
  const auto is_successful = [&](auto task) {
    const auto result = simulation.try_run_task(std::move(task), 100 * latency);
    EXPECT_TRUE(!result || *result) << "a call without a timeout returned an error";
    return result && *result;
  };
  const auto rename_entry = [&](const char* name) {
    return client->rename(context, kRootId, name, target, name, RenameMode::kReplace);
  };
  bool has_finished = true;
  // The second round replaces the first one's objects.
  for (int round = 0; round < 2 && has_finished; ++round) {
    EXPECT_TRUE(is_successful(client->create_file(context, kRootId, "file", {})));
    has_finished =
        is_successful(rename_entry("file")) &&
        is_successful(client->create_directory(context, kRootId, "directory", {.partition = 2})) &&
        is_successful(rename_entry("directory"));
  }

  for (SlowLogServer& server : servers) server.set_sync_latency(100ms);
  simulation.run_for(30s);
  // The cancelled call may have been applied.
  EXPECT_TRUE(has_finished || simulation.try_run_task(rename_entry("file"), 2min));
  EXPECT_TRUE(simulation.run_task(client->lookup({}, target, "file")));
  return has_finished;
}

TEST(SlowSyncTest, OperationsOnSeveralPartitionsFinish) {
  for (const auto latency : {400ms, 700ms, 1200ms, 1600ms, 2500ms, 4000ms, 10000ms}) {
    EXPECT_TRUE(run_operations(latency)) << latency.count();
  }
}

// Server 3 has the only replica of partition 2, and only its syncs are slow.
class SlowSourceTest : public testing::Test {
 protected:
  static constexpr int kRenameCount = 400;

  // Returns whether `call` finishes while overlapping renames from partition 2 into `target_`
  // start.
  bool finishes_during_renames(Task<Result<Attributes>> call) {
    for (int index = 0; index < kRenameCount; ++index) {
      EXPECT_TRUE(
          simulation_.run_task(client_->create_file({}, source_, std::to_string(index), {})));
      EXPECT_TRUE(
          simulation_.run_task(client_->create_file({}, target_, std::to_string(index), {})));
    }
    slow_server_.set_sync_latency(1300ms);
    runtime::TaskScope renames;
    runtime::TaskScope calls;
    const auto start_renames = [&](int begin, int end) {
      for (int index = begin; index < end; ++index) {
        renames.spawn(move_entry(std::to_string(index)));
        simulation_.run_for(250ms);
      }
    };
    start_renames(0, kRenameCount / 4);
    calls.spawn(expect_success(std::move(call)));
    start_renames(kRenameCount / 4, kRenameCount);
    const bool has_finished = calls.get_task_count() == 0;
    simulation_.run_for(2min);
    EXPECT_EQ(calls.get_task_count() + renames.get_task_count(), 0);
    return has_finished;
  }

  static Task<void> expect_success(Task<Result<Attributes>> call) {
    EXPECT_TRUE(co_await std::move(call));
  }
  Task<void> move_entry(std::string name) {
    EXPECT_TRUE(co_await client_->rename({.timeout = 1h}, source_, name, target_, name,
                                         RenameMode::kReplace));
  }
  ObjectId create_directory(const std::string& name, std::uint32_t partition) {
    return simulation_
        .run_task(client_->create_directory({}, kRootId, name, {.partition = partition}))
        .value()
        .id;
  }

  SimulatedCluster cluster_{1, {}, /*server_count=*/3, {.replica_count = 1}};
  simulation::Simulation& simulation_ = cluster_.get_simulation();
  proto::ClusterMap map_ = cluster_.get_map();
  SlowLogServer slow_server_{cluster_, 3, map_};
  std::unique_ptr<Client> client_ = cluster_.create_client();
  std::unique_ptr<Client> waiting_client_ = cluster_.create_client();
  ObjectId source_ = create_directory("source", 2);
  ObjectId target_ = create_directory("target", 1);
};

TEST_F(SlowSourceTest, RenamesDoNotStarveChmodOfTheirTarget) {
  EXPECT_TRUE(finishes_during_renames(
      waiting_client_->set_attributes({.timeout = 1h}, target_, {.mode = 0700}, Via::kHandle)));
}

TEST_F(SlowSourceTest, RenamesDoNotStarveStatOfTheirTarget) {
  EXPECT_TRUE(finishes_during_renames(
      waiting_client_->get_attributes({.timeout = 1h}, target_, Via::kHandle)));
}

class ContendedRenameTest : public SlowSourceTest {
 protected:
  Task<void> publish_repeatedly(int index) {
    const std::string source_name = std::to_string(index);
    const std::string target_name = std::to_string(index % 4);
    while (!is_stopping_) {
      EXPECT_TRUE(co_await client_->create_file({.timeout = 1h}, source_, source_name, {}));
      EXPECT_TRUE(co_await client_->rename({.timeout = 1h}, source_, source_name, target_,
                                           target_name, RenameMode::kReplace));
    }
  }

  bool is_stopping_ = false;
};

TEST_F(ContendedRenameTest, ThousandsOfRenamesOntoFourNamesDoNotDelayStat) {
  slow_server_.set_sync_latency(10ms);
  runtime::TaskScope publishers;
  for (int index = 0; index < 2000; ++index) publishers.spawn(publish_repeatedly(index));
  simulation_.run_for(5s);
  // The delay of one call depends on the schedule.
  for (int call_count = 0; call_count < 5; ++call_count) {
    EXPECT_TRUE(simulation_.run_task(
        waiting_client_->get_attributes({.timeout = 1s}, target_, Via::kHandle)));
    simulation_.run_for(2s);
  }
  is_stopping_ = true;
  simulation_.run_for(2min);
  EXPECT_EQ(publishers.get_task_count(), 0);
}

}  // namespace
}  // namespace tetherfs::server
