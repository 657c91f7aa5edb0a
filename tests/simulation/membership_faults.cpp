#include "simulation/membership_faults.h"

#include <algorithm>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include <absl/functional/function_ref.h>
#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "protocol/cluster_map.h"
#include "simulation/stripe_checker.h"
#include "storage/log/segmented_log.h"

namespace tetherfs::simulation {

namespace {

using namespace std::chrono_literals;

constexpr Duration kMaxDeadTime = 12s;
constexpr std::size_t kMaxAddedServerCount = 3;
// Below the smallest cluster's size, so that a server of the clients' config remains.
constexpr std::size_t kMaxRemovedServerCount = 2;
constexpr Duration kRollbackDetectionTimeout = 1s;
constexpr int kMaxLogFlipCount = 8;

// What the other replicas of a group know to be durable on one server.
struct SeenState {
  LogIndex acknowledged_index = 0;
  Term leader_term = 0;
};

std::map<GroupId, SeenState> list_seen_states(Cluster& cluster, ServerId server) {
  std::map<GroupId, SeenState> states;
  for (const ServerNode& peer : cluster.get_nodes()) {
    if (!peer.is_running() || peer.get_id() == server) continue;
    for (const proto::ReplicaStatus& status : peer.get_server().get_replica_statuses()) {
      SeenState& state = states[GroupId{status.group()}];
      if (ServerId{status.leader()} == server) state.leader_term = status.term();
      for (const proto::MemberProgress& member : status.members()) {
        if (ServerId{member.server()} == server) state.acknowledged_index = member.match_index();
      }
    }
  }
  return states;
}

// A group in which a server has less than its peers have seen.
struct LostState {
  SeenState seen;
  proto::ReplicaStatus status;  // Just after the rollback. Empty if there was no replica.
};

std::map<GroupId, LostState> list_lost_states(const ServerNode& node,
                                              const std::map<GroupId, SeenState>& seen_states) {
  std::map<GroupId, LostState> states;
  for (const auto& [group, seen] : seen_states) states[group].seen = seen;
  for (const proto::ReplicaStatus& status : node.get_server().get_replica_statuses()) {
    states[GroupId{status.group()}].status = status;
  }
  std::erase_if(states, [](const auto& state) {
    const auto& [seen, status] = state.second;
    return status.last_index() >= seen.acknowledged_index && status.term() >= seen.leader_term;
  });
  return states;
}

// Returns a group of `lost_states` whose replica on `node` satisfies `predicate`.
std::optional<GroupId> find_lost_replica(
    const ServerNode& node, const std::map<GroupId, LostState>& lost_states,
    absl::FunctionRef<bool(const proto::ReplicaStatus& initial,
                           const proto::ReplicaStatus& current)>
        predicate) {
  for (const proto::ReplicaStatus& status : node.get_server().get_replica_statuses()) {
    const auto lost = lost_states.find(GroupId{status.group()});
    if (lost != lost_states.end() && predicate(lost->second.status, status)) return lost->first;
  }
  return std::nullopt;
}

bool has_processed_messages(const proto::ReplicaStatus& initial,
                            const proto::ReplicaStatus& current) {
  return current.term() != initial.term() || current.last_index() != initial.last_index() ||
         current.leader() != 0;
}

bool is_log_corrupt(SimulatedDisk& disk, const storage::LogOptions& options) {
  try {
    const storage::SegmentedLog log(disk, options, /*random_seed=*/0);
    return false;
  } catch (const SetupError& error) {
    spdlog::info(error.what());
    return true;
  }
}

}  // namespace

MembershipFaults::MembershipFaults(Simulation& simulation, const Configuration& configuration,
                                   Cluster& cluster, std::deque<ClientNode>& clients,
                                   Counters& counters)
    : simulation_(simulation),
      random_(simulation.get_random()),
      configuration_(configuration),
      cluster_(cluster),
      clients_(clients),
      counters_(counters),
      admin_(simulation, configuration.cluster_map) {}

void MembershipFaults::drain_server(ServerNode& target) {
  proto::MembershipRequest change;
  change.set_drain_server(to_underlying(target.get_id()));
  start_change(change, hit_probe<"simulator.server_drained">);
  // The undrain also withdraws an unfinished removal.
  simulation_.schedule_after(random_.generate_duration({200ms, 4s}), [this, &target] {
    if (!are_faults_ended_) start_undrain(target.get_id());
  });
}

// Additions are sequential, because the address must contain the id that the server will get.
void MembershipFaults::add_server() {
  const std::size_t node_count = cluster_.get_nodes().size();
  if (is_adding_server_ ||
      node_count >= configuration_.cluster_map.servers_size() + kMaxAddedServerCount)
    return;
  is_adding_server_ = true;
  const auto id = static_cast<std::uint32_t>(node_count + 1);
  proto::MembershipRequest change;
  change.mutable_add_server()->set_address(format_server_address(id));
  admin_.start_change(change, [this, id](const proto::ClusterMap& map) {
    is_adding_server_ = false;
    hit_probe<"simulator.server_added">();
    cluster_.add_node(map, ServerId{id});
  });
}

void MembershipFaults::remove_live_server(ServerNode& target) {
  if (!has_spare_server()) return add_server();
  if (can_remove(target)) start_removal(target);
}

void MembershipFaults::remove_dead_server(ServerNode& target) {
  if (!has_spare_server()) return add_server();
  if (!can_remove(target) || !can_lose_data(target)) return;
  stop_until_replaced(target);
  start_removal(target);
}

void MembershipFaults::lose_server(ServerNode& target) {
  if (!has_spare_server()) return add_server();
  if (can_lose_data(target)) stop_until_replaced(target);
}

void MembershipFaults::wipe_disk(ServerNode& target) {
  if (!can_lose_data(target)) return;
  if (random_.generate_bool(0.3)) return corrupt_log(target);
  if (random_.generate_bool(0.5)) leave_only_outdated_peers(target);
  if (can_lose_data(target)) replace_disk(target, {}, "the disk is empty", "disk.wipes");
}

void MembershipFaults::restore_disk(ServerNode& target) {
  const auto image = images_.find(target.get_id());
  if (image == images_.end() || !can_lose_data(target)) return;
  if (random_.generate_bool(0.5)) leave_only_outdated_peers(target);
  if (!can_lose_data(target)) return;
  replace_disk(target, image->second, "the disk is a copy", "disk.restores_with_evidence");
}

void MembershipFaults::roll_back_disk(ServerNode& target, const ServerNode::Image& image) {
  if (!can_lose_data(target)) return;
  const std::map<GroupId, SeenState> seen_states = list_seen_states(cluster_, target.get_id());
  replace_disk(target, image, "", "disk.restores_without_evidence");
  if (target.get_server().get_shard_status(0).is_recovering()) return;
  const std::map<GroupId, LostState> lost_states = list_lost_states(target, seen_states);
  std::optional<GroupId> group;
  // The server restarts itself when a peer reports the rollback.
  const auto is_detected = [&] {
    if (!target.is_running()) return true;
    if (!group) group = find_lost_replica(target, lost_states, has_processed_messages);
    return false;
  };
  if (lost_states.empty() || simulation_.run_until(is_detected, kRollbackDetectionTimeout)) return;
  // A replica that is removed before it processes a message may never have a link to a peer.
  if (!group) group = find_lost_replica(target, lost_states, [](auto&, auto&) { return true; });
  for (const auto& [lost_group, state] : lost_states) {
    const auto* placement = protocol::find_group(cluster_.get_newest_map(), lost_group);
    if (protocol::has_replica_on(*placement, target.get_id())) group = lost_group;
  }
  if (!group) return;
  const auto& [seen, status] = lost_states.at(*group);
  throw SeedFailure(
      Outcome::kViolation,
      fmt::format("no peer reported the rollback of {}, although group {} has index {} and term {} "
                  "instead of at least {} and {}\n{}",
                  target.get_address(), to_underlying(*group), status.last_index(), status.term(),
                  seen.acknowledged_index, seen.leader_term, cluster_.format_replicas()));
}

void MembershipFaults::corrupt_chunks(ServerNode& target) {
  if (is_data_missing()) return;
  if (fragment_corruption_server_ == ServerId{}) fragment_corruption_server_ = target.get_id();
  for (const std::string& name : target.list_chunk_files()) {
    if (is_fragment_path(name) && target.get_id() != fragment_corruption_server_) continue;
    if (name.ends_with(".tmp") || !random_.generate_bool(0.7) ||
        !corrupt_chunk_files_.emplace(name, target.get_id()).second)
      continue;
    spdlog::info("a bit of {} flips", name);
    target.get_data_disks().flip_random_bit(name);
    hit_probe<"simulator.chunk_bit_flipped">();
  }
}

void MembershipFaults::start_scrubs() {
  for (const proto::GroupPlacement* group : protocol::list_groups(cluster_.get_newest_map())) {
    admin_.start_scrub(GroupId{group->group()});
  }
}

bool MembershipFaults::can_lose_data(const ServerNode& target) {
  update_servers();
  return !is_data_missing() && !target.is_disabled() &&
         std::ranges::none_of(target.list_chunk_files(), [&](const std::string& name) {
           const auto corruption = corrupt_chunk_files_.find(name);
           return corruption != corrupt_chunk_files_.end() && corruption->second != target.get_id();
         });
}

void MembershipFaults::capture_images() {
  for (ServerNode& node : cluster_.get_nodes()) {
    if (node.is_running() && random_.generate_bool(0.2))
      images_[node.get_id()] = node.capture_image();
  }
}

void MembershipFaults::update_servers() {
  const proto::ClusterMap map = cluster_.get_newest_map();
  for (ServerNode& node : cluster_.get_nodes()) {
    node.update_data_disks();
    if (!protocol::is_server_removed(map, node.get_id()) ||
        !removed_servers_.insert(node.get_id()).second)
      continue;
    spdlog::info("{} was removed and stops", node.get_address());
    if (node.is_disabled()) hit_probe<"simulator.dead_server_removed">();
    if (!node.is_disabled()) hit_probe<"simulator.live_server_removed">();
    node.disable();
    if (dead_node_ == &node) dead_node_ = nullptr;
    if (recovering_node_ == &node) recovering_node_ = nullptr;
  }
  if (dead_node_ != nullptr) update_dead_server(map);
  if (recovering_node_ != nullptr && cluster_.is_recovered(*recovering_node_) &&
      (!map.has_coding() || are_fragments_available(cluster_))) {
    spdlog::info("{} has recovered its data", recovering_node_->get_address());
    hit_probe<"simulator.disk_recovered">();
    recovering_node_ = nullptr;
  }
  for (ClientNode& client : clients_) {
    while (removed_servers_.contains(client.get_pinned_server())) client.restart();
  }
  if (!are_faults_ended_ || !admin_.is_idle()) return;
  for (const proto::ServerInfo& server : map.servers()) {
    if (server.state() == proto::ServerInfo::DRAINED) start_undrain(ServerId{server.id()});
  }
}

void MembershipFaults::start_change(const proto::MembershipRequest& change, void (*on_accepted)()) {
  admin_.start_change(change, [on_accepted](const proto::ClusterMap& /*map*/) { on_accepted(); });
}

void MembershipFaults::start_undrain(ServerId server) {
  proto::MembershipRequest change;
  change.set_undrain_server(to_underlying(server));
  start_change(change, hit_probe<"simulator.server_undrained">);
}

void MembershipFaults::start_removal(const ServerNode& target) {
  removal_targets_.insert(target.get_id());
  proto::MembershipRequest change;
  change.set_remove_server(to_underlying(target.get_id()));
  start_change(change, hit_probe<"simulator.removal_accepted">);
}

void MembershipFaults::stop_until_replaced(ServerNode& target) {
  spdlog::info("{} stops until its replicas are replaced", target.get_address());
  target.disable();
  dead_node_ = &target;
  dead_node_restart_time_ = simulation_.get_time() + kMaxDeadTime;
}

// In one partition of `target`, a minority misses some entries, and then all other members stop.
// Only its refusal to vote keeps `target` from electing an outdated log once it has lost its own.
void MembershipFaults::leave_only_outdated_peers(const ServerNode& target) {
  std::vector<std::vector<std::uint32_t>> partitions;
  for (const proto::GroupPlacement& partition : cluster_.get_newest_map().partitions()) {
    std::vector<std::uint32_t> peers(partition.servers().begin(), partition.servers().end());
    if (std::erase(peers, to_underlying(target.get_id())) > 0) partitions.push_back(peers);
  }
  if (partitions.empty()) return;
  std::vector<std::uint32_t> peers = random_.choose_element(partitions);
  random_.shuffle_elements(peers);
  const std::size_t outdated_count = peers.size() / 2;
  const Duration lag = random_.generate_duration({300ms, 800ms});

  for (const std::uint32_t peer : std::span(peers).first(outdated_count)) stop_server(peer, lag);
  for (ClientNode& client : clients_) client.queue_scenarios(10);
  simulation_.run_for(lag);
  for (const std::uint32_t peer : std::span(peers).subspan(outdated_count)) {
    stop_server(peer, random_.generate_duration({1s, 2s}));
  }
  hit_probe<"simulator.disk_lost_with_outdated_peers">();
}

void MembershipFaults::stop_server(std::uint32_t id, Duration duration) {
  ServerNode& node = cluster_.get_nodes().at(id - 1);
  spdlog::info("{} stops", node.get_address());
  node.crash(CrashKind::kKill);
  simulation_.schedule_after(duration, [&node] { node.ensure_running(); });
}

// Flipped bits that the log does not report must be harmless. After a report, the log and the store
// are discarded and the other files remain, as after server::quarantine_storage.
void MembershipFaults::corrupt_log(ServerNode& target) {
  if (!target.is_running()) return;
  SimulatedDisk& disk = target.get_disk();
  disk.schedule_power_loss(0, nullptr);
  target.crash(CrashKind::kKill);
  std::vector<std::string> names = disk.list_files();
  std::erase_if(names, [](const std::string& name) { return !name.starts_with("wal-0"); });
  int flip_count = 0;
  do {
    if (++flip_count > kMaxLogFlipCount) return target.ensure_running();
    disk.flip_random_bit(random_.choose_element(names));
  } while (!is_log_corrupt(disk, configuration_.server.log));

  hit_probe<"simulator.log_corrupt">();
  ServerNode::Image image{.files = disk.capture_image()};
  std::erase_if(image.files, [](const auto& file) { return file.first.starts_with("wal-"); });
  replace_disk(target, image, "the log is corrupt", "disk.corrupt_logs");
}

void MembershipFaults::replace_disk(ServerNode& target, const ServerNode::Image& image,
                                    std::string evidence, const std::string& counter_name) {
  spdlog::info("{} restarts on another disk: {}", target.get_address(), counter_name);
  ++counters_[counter_name];
  if (image.files.empty()) hit_probe<"simulator.disk_wiped">();
  if (!image.files.empty() && !evidence.empty())
    hit_probe<"simulator.disk_restored_with_evidence">();
  if (evidence.empty()) hit_probe<"simulator.disk_restored_without_evidence">();
  recovering_node_ = &target;
  replaced_servers_.insert(target.get_id());
  target.restart_on_image(image, std::move(evidence));
}

void MembershipFaults::update_dead_server(const proto::ClusterMap& map) {
  const ServerId id = dead_node_->get_id();
  const proto::ServerInfo::State state = protocol::find_server(map, id)->state();
  if (state == proto::ServerInfo::REMOVING) return;
  const bool is_replaced =
      state == proto::ServerInfo::LOST &&
      std::ranges::none_of(protocol::list_groups(map), [id](const proto::GroupPlacement* group) {
        return protocol::has_replica_on(*group, id);
      });
  if (is_replaced) {
    hit_probe<"simulator.lost_server_replaced">();
  } else if (!are_faults_ended_ && simulation_.get_time() < dead_node_restart_time_) {
    return;
  }
  std::exchange(dead_node_, nullptr)->enable();
}

// A late duplicate of an addition would add the address of a removed server again, so only initial
// servers are removed.
bool MembershipFaults::can_remove(const ServerNode& target) const {
  return protocol::find_server(configuration_.cluster_map, target.get_id()) != nullptr &&
         (removal_targets_.size() < kMaxRemovedServerCount ||
          removal_targets_.contains(target.get_id()));
}

bool MembershipFaults::has_spare_server() const {
  const proto::ClusterMap& map = cluster_.get_newest_map();
  return std::cmp_greater(map.servers_size(), map.policy().replica_count());
}

}  // namespace tetherfs::simulation
