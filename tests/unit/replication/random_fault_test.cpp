#include "cluster_fixture.h"

namespace tetherfs::replication {
namespace {

using namespace std::chrono_literals;
using simulation::CrashKind;

constexpr std::uint32_t kGroupCount = 3;

void inject_fault(TestCluster& cluster) {
  simulation::Random& random = cluster.get_simulation().get_random();
  const ServerId server = random.choose_element(cluster.get_servers());
  const std::string address = TestCluster::get_address(server);
  if (!cluster.is_running(server)) {
    cluster.start_server(server, random.generate_between(1U, 3U));
    return;
  }
  switch (random.generate_below(12)) {
    case 0:
      cluster.crash_server(server, random.choose_value({CrashKind::kKill, CrashKind::kPowerLoss}));
      break;
    case 1:
      cluster.get_process(server).pause();
      break;
    case 2:
      cluster.isolate_server(server);
      break;
    case 3:
      cluster.get_network().block_direction(
          address, TestCluster::get_address(random.choose_element(cluster.get_servers())));
      break;
    case 4:
      cluster.get_network().reset_connections(address, 0.5);
      break;
    case 5:
      cluster.get_log_executor(server).set_latency({20us, random.choose_value({1ms, 100ms})});
      break;
    default:
      cluster.get_network().heal_partitions();
      for (const ServerId other : cluster.get_servers()) {
        if (cluster.is_running(other)) cluster.get_process(other).resume();
      }
  }
}

// Every server that believes it leads gets requests, so deposed leaders are tested too.
void run_load(TestCluster& cluster, runtime::Duration duration) {
  simulation::Simulation& simulation = cluster.get_simulation();
  const runtime::Duration end_time = simulation.get_time() + duration;
  while (simulation.get_time() < end_time) {
    const GroupId group{simulation.get_random().generate_below(kGroupCount)};
    for (const ServerId server : cluster.get_servers()) {
      if (!cluster.is_running(server)) continue;
      cluster.start_proposal(server, group);
      cluster.start_barrier(server, group);
    }
    simulation.run_for(simulation.get_random().generate_duration({0ms, 10ms}));
  }
}

void heal_faults(TestCluster& cluster) {
  cluster.get_network().heal_partitions();
  cluster.get_network().set_options({});
  for (const ServerId server : cluster.get_servers()) {
    if (!cluster.is_running(server)) cluster.start_server(server);
    cluster.get_process(server).resume();
  }
}

class RandomFaultTest : public ClusterTest, public testing::WithParamInterface<int> {};

TEST_P(RandomFaultTest, StaysSafeAndRecovers) {
  ClusterOptions options = make_tiny_options();
  options.seed = GetParam();
  options.server_count = GetParam() % 4 == 0 ? 5 : 3;
  options.group_count = kGroupCount;
  start_cluster(options);
  if (GetParam() % 2 == 1) {
    cluster->get_network().set_options(
        {.loss_probability = 0.05, .duplication_probability = 0.05, .reordering_probability = 0.1});
  }
  simulation::Random& random = cluster->get_simulation().get_random();
  for (int fault = 0; fault < 50; ++fault) {
    inject_fault(*cluster);
    const runtime::Duration duration = random.generate_duration({0ms, 400ms});
    // Faults also hit idle groups, whose recovery no request drives.
    if (random.generate_bool(0.7)) {
      run_load(*cluster, duration);
    } else {
      run_for(duration);
    }
  }
  heal_faults(*cluster);
  expect_convergence();
  for (std::uint32_t group = 0; group < kGroupCount; ++group) {
    EXPECT_TRUE(cluster->commit_commands(1, GroupId{group}));
  }
  expect_convergence();

  run_for(10s);
  const std::uint64_t message_count = cluster->sum_counter(&Counters::raft_messages_sent);
  run_for(1s);
  EXPECT_EQ(cluster->sum_counter(&Counters::raft_messages_sent), message_count);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomFaultTest, testing::Range(0, 24));

}  // namespace
}  // namespace tetherfs::replication
