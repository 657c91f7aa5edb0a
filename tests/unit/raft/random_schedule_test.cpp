#include <algorithm>
#include <string>
#include <utility>

#include <gtest/gtest.h>

#include "simulation/runtime/random.h"
#include "test_group.h"

namespace tetherfs::raft {
namespace {

constexpr int kStepCount = 20'000;
constexpr std::size_t kMaxPacketCount = 100;

// Interleaves every input of the nodes at random. TestGroup checks safety along the way.
class RandomSchedule {
 public:
  explicit RandomSchedule(int seed)
      : random_(seed),
        group_(3 + seed % 3,
               {.max_append_bytes = 1 + seed % 2 * 300U,
                .max_inflight_entries = 5,
                .max_deferred_entries = seed % 5U},
               2) {}

  TestGroup& get_group() { return group_; }

  void run_step() {
    const ServerId server = random_.choose_element(group_.get_servers());
    const int choice = random_.generate_below(1000);
    if (choice < 450) {
      deliver_random_packet();
    } else if (choice < 700) {
      group_.collect_output(server);
    } else if (choice < 840) {
      group_.sync_write(server);
    } else if (choice < 920) {
      group_.get_node(server).tick();
    } else if (choice < 960) {
      (void)group_.get_node(server).propose(std::to_string(random_.generate_bits()));
    } else if (choice < 980) {
      group_.start_read(server);
    } else {
      run_rare_event(server);
    }
  }

 private:
  void deliver_random_packet() {
    std::deque<Packet>& packets = group_.get_packets();
    while (packets.size() > kMaxPacketCount) packets.pop_front();
    if (packets.empty()) return;
    std::swap(random_.choose_element(packets), packets.back());
    const Packet packet = packets.back();
    if (random_.generate_bool(0.01)) delayed_packets_.push_back(packet);
    if (!random_.generate_bool(0.1)) packets.pop_back();
    const bool is_cut = packet.sender == isolated_server_ || packet.receiver == isolated_server_;
    if (!is_cut && !random_.generate_bool(0.1)) group_.deliver_packet(packet);
  }

  void run_rare_event(ServerId server) {
    Node& node = group_.get_node(server);
    const ServerId peer = random_.choose_element(group_.get_servers());
    switch (random_.generate_below(12)) {
      case 0:
        if (random_.generate_bool(0.5)) group_.restart_server(server);
        break;
      case 1:
        group_.compact_log(server);
        break;
      case 2:
        group_.collect_output(server);
        node.evict_entries(node.get_commit_index(), 0);
        break;
      case 3:
        (void)node.transfer_leadership(peer);
        break;
      case 4:
        toggle_member(node, peer);
        break;
      case 5:
        isolated_server_ = node.get_leader().value_or(server);
        for (const ServerId other : group_.get_servers()) {
          group_.get_node(other).suspect_peer(isolated_server_);
        }
        break;
      case 6:
        if (peer != server) node.set_reachable(peer, random_.generate_bool(0.8));
        break;
      case 7:
        if (!delayed_packets_.empty())
          group_.deliver_packet(random_.choose_element(delayed_packets_));
        break;
      case 8:
        node.on_snapshot_ended(peer);
        break;
      default:
        isolated_server_ = {};
    }
  }

  // Removes a voter, promotes a learner, or adds a learner.
  static void toggle_member(Node& node, ServerId server) {
    const proto::Membership& current = node.get_log().get_membership();
    ServerList voters;
    ServerList learners;
    bool is_member = false;
    for (const ServerId member : get_members(current)) {
      is_member |= member == server;
      if (member != server) (is_voter(current, member) ? voters : learners).push_back(member);
    }
    if (!is_voter(current, server)) (is_member ? voters : learners).push_back(server);
    (void)node.propose_membership(make_membership(voters, learners));
  }

  simulation::Random random_;
  TestGroup group_;
  ServerId isolated_server_{};
  std::vector<Packet> delayed_packets_;
};

class RandomScheduleTest : public testing::TestWithParam<int> {};

TEST_P(RandomScheduleTest, StaysSafeAndCommitsAfterHealing) {
  RandomSchedule schedule(GetParam());
  for (int step = 0; step < kStepCount && !HasFailure(); ++step) schedule.run_step();

  TestGroup& group = schedule.get_group();
  for (const ServerId server : group.get_servers()) {
    for (const ServerId peer : group.get_servers()) {
      group.get_node(server).set_reachable(peer, true);
      group.get_node(server).on_snapshot_ended(peer);
    }
  }
  group.run_ticks(200);
  const LogIndex committed_count = group.get_committed_count();
  for (const ServerId server : group.get_servers()) (void)group.get_node(server).propose("last");
  group.run_ticks(20);
  EXPECT_GT(group.get_committed_count(), committed_count);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomScheduleTest, testing::Range(0, 60));

}  // namespace
}  // namespace tetherfs::raft
