#include <algorithm>
#include <map>
#include <vector>

#include <absl/algorithm/container.h>

#include "cluster_fixture.h"
#include "protocol/cluster_map.h"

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

// Wipes a disk or restores an earlier image of it, unless over `max_old_count` disks would be old.
void inject_disk_fault(TestCluster& cluster, std::map<ServerId, DiskImage>& images,
                       std::size_t max_old_count) {
  simulation::Random& random = cluster.get_simulation().get_random();
  const ServerId server = random.choose_element(cluster.get_servers());
  if (!images.contains(server) || cluster.count_old_disks() >= max_old_count) {
    images[server] = cluster.capture_disk(server);
    return;
  }
  if (cluster.is_running(server)) cluster.crash_server(server);
  const DiskImage image = random.generate_bool(0.5) ? images[server] : cluster.make_empty_disk();
  if (cluster.count_old_disks_after(server, image) <= max_old_count) {
    cluster.restore_disk(server, image);
    cluster.mark_disk_old(server);
  }
  cluster.start_server(server, random.generate_between(1U, 3U));
}

// Every server that believes it leads gets requests, so deposed leaders are tested too.
void run_load(TestCluster& cluster, runtime::Duration duration) {
  simulation::Simulation& simulation = cluster.get_simulation();
  const runtime::Duration end_time = simulation.get_time() + duration;
  while (simulation.get_time() < end_time) {
    const GroupId group{simulation.get_random().generate_below(kGroupCount)};
    for (const ServerId server : cluster.get_servers()) {
      if (!cluster.has_replica(server, group)) continue;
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

// Starts a move, in place of any pending one: a cancellation, or one that keeps 3 to 5 replicas.
void start_random_move(TestCluster& cluster, GroupId group) {
  simulation::Random& random = cluster.get_simulation().get_random();
  const auto& members = cluster.get_placement(group).servers();
  ServerId added = random.choose_element(cluster.get_servers());
  ServerId removed{members[random.generate_between(0, members.size() - 1)]};
  if (absl::c_linear_search(members, to_underlying(added))) {
    added = {};
    if (members.size() == 3) removed = {};
  } else if (members.size() < 5 && random.generate_bool(0.3)) {
    removed = {};
  }
  cluster.start_move(group, added, removed);
}

// Changes the map, and gives some servers the newest version or an older one.
void act_as_control_group(TestCluster& cluster, std::vector<proto::ClusterMap>& maps) {
  simulation::Random& random = cluster.get_simulation().get_random();
  const GroupId group{random.generate_below(kGroupCount)};
  if (cluster.is_move_complete(group) && random.generate_bool(0.8)) {
    cluster.finish_move(group);
  } else if (!cluster.get_placement(group).has_move() || random.generate_bool(0.1)) {
    start_random_move(cluster, group);
  } else if (random.generate_bool(0.2)) {
    cluster.set_server_state(
        random.choose_element(cluster.get_servers()),
        random.generate_bool(0.3) ? proto::ServerInfo::DRAINED : proto::ServerInfo::ACTIVE);
  }
  maps.push_back(cluster.get_map());
  for (const ServerId server : cluster.get_servers()) {
    const std::size_t age = random.generate_below(std::min<std::size_t>(maps.size(), 8));
    if (random.generate_bool(0.5)) cluster.deliver_map(server, maps[maps.size() - 1 - age]);
  }
}

class RandomFaultTest : public ClusterTest, public testing::WithParamInterface<int> {
 protected:
  void start_with_seed(std::uint32_t server_count, std::uint32_t spare_server_count) {
    ClusterOptions options = make_tiny_options();
    options.seed = GetParam();
    options.server_count = server_count;
    options.spare_server_count = spare_server_count;
    options.group_count = kGroupCount;
    start_cluster(options);
    if (GetParam() % 2 == 1) {
      cluster->get_network().set_options({.loss_probability = 0.05,
                                          .duplication_probability = 0.05,
                                          .reordering_probability = 0.1});
    }
  }

  // Faults also hit idle groups, whose recovery no request drives.
  void run_for_up_to(runtime::Duration max_duration) {
    simulation::Random& random = cluster->get_simulation().get_random();
    const runtime::Duration duration = random.generate_duration({0ms, max_duration});
    if (random.generate_bool(0.7)) {
      run_load(*cluster, duration);
    } else {
      run_for(duration);
    }
  }

  void expect_recovery() {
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

  void finish_all_moves() {
    cluster->deliver_map_to_all();
    for (const GroupId group : {GroupId{0}, GroupId{1}, GroupId{2}}) {
      if (!cluster->get_placement(group).has_move()) continue;
      ASSERT_TRUE(cluster->wait_until([&] { return cluster->is_move_complete(group); }));
      cluster->finish_move(group);
    }
    cluster->deliver_map_to_all();
  }
};

TEST_P(RandomFaultTest, StaysSafeAndRecovers) {
  start_with_seed(GetParam() % 4 == 0 ? 5 : 3, 0);
  for (int fault = 0; fault < 50; ++fault) {
    inject_fault(*cluster);
    run_for_up_to(400ms);
  }
  heal_faults(*cluster);
  expect_recovery();
}

TEST_P(RandomFaultTest, StaysSafeAndRecoversWhileReplicasMove) {
  start_with_seed(6, 3);
  std::vector<proto::ClusterMap> maps;
  for (int step = 0; step < 300; ++step) {
    if (step % 3 == 0) inject_fault(*cluster);
    act_as_control_group(*cluster, maps);
    run_for_up_to(100ms);
  }
  heal_faults(*cluster);
  finish_all_moves();
  expect_recovery();
  for (const GroupId group : {GroupId{0}, GroupId{1}, GroupId{2}}) {
    for (const ServerId server : cluster->get_servers()) {
      if (protocol::has_replica_on(cluster->get_placement(group), server)) continue;
      EXPECT_FALSE(cluster->has_replica(server, group) || cluster->has_cells(server, group));
    }
  }
}

TEST_P(RandomFaultTest, StaysSafeAndRecoversWhileDisksAreLost) {
  const std::uint32_t server_count = GetParam() % 3 == 0 ? 5 : 3;
  start_with_seed(server_count, 0);
  std::map<ServerId, DiskImage> images;
  for (int fault = 0; fault < 80; ++fault) {
    inject_fault(*cluster);
    if (fault % 2 == 0) inject_disk_fault(*cluster, images, server_count / 2);
    run_for_up_to(400ms);
  }
  heal_faults(*cluster);
  expect_recovery();
  EXPECT_EQ(cluster->count_old_disks(), 0);
}

TEST_P(RandomFaultTest, StaysSafeAndRecoversWhileDisksAreLostAndReplicasMove) {
  start_with_seed(6, 3);
  std::vector<proto::ClusterMap> maps;
  std::map<ServerId, DiskImage> images;
  for (int step = 0; step < 300; ++step) {
    if (step % 3 == 0) inject_fault(*cluster);
    if (step % 5 == 0) inject_disk_fault(*cluster, images, 1);
    act_as_control_group(*cluster, maps);
    run_for_up_to(100ms);
  }
  heal_faults(*cluster);
  finish_all_moves();
  expect_recovery();
  EXPECT_EQ(cluster->count_old_disks(), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomFaultTest, testing::Range(0, 24));

}  // namespace
}  // namespace tetherfs::replication
