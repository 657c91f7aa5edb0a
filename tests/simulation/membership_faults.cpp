#include "simulation/membership_faults.h"

#include <algorithm>
#include <utility>

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "protocol/cluster_map.h"

namespace tetherfs::simulation {

namespace {

using namespace std::chrono_literals;

constexpr Duration kMaxDeadTime = 12s;
constexpr std::size_t kMaxAddedServerCount = 3;
// Below the smallest cluster's size, so that a server of the clients' config remains.
constexpr std::size_t kMaxRemovedServerCount = 2;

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
  replace_disk(target, {}, "the disk is empty", "disk.wipes");
}

void MembershipFaults::restore_disk(ServerNode& target) {
  const auto image = images_.find(target.get_id());
  if (image == images_.end()) return;
  replace_disk(target, image->second, "the disk is a copy", "disk.restores_with_evidence");
}

void MembershipFaults::roll_back_disk(ServerNode& target, const ServerNode::Image& image) {
  replace_disk(target, image, "", "disk.restores_without_evidence");
}

void MembershipFaults::damage_chunks(ServerNode& target) {
  if (is_data_missing()) return;
  for (const std::string& name : target.list_chunk_files()) {
    if (name.ends_with(".tmp") || !random_.generate_bool(0.7) ||
        !damaged_chunk_files_.emplace(name, target.get_id()).second)
      continue;
    spdlog::info("a bit of {} flips", name);
    target.get_disk().flip_random_bit(name);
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
           const auto damage = damaged_chunk_files_.find(name);
           return damage != damaged_chunk_files_.end() && damage->second != target.get_id();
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
  if (recovering_node_ != nullptr && cluster_.is_recovered(*recovering_node_)) {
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

void MembershipFaults::replace_disk(ServerNode& target, const ServerNode::Image& image,
                                    std::string evidence, const std::string& counter_name) {
  if (!can_lose_data(target)) return;
  spdlog::info("{} restarts on another disk: {}", target.get_address(), counter_name);
  ++counters_[counter_name];
  if (image.files.empty()) hit_probe<"simulator.disk_wiped">();
  if (!image.files.empty() && !evidence.empty())
    hit_probe<"simulator.disk_restored_with_evidence">();
  if (evidence.empty()) hit_probe<"simulator.disk_restored_without_evidence">();
  recovering_node_ = &target;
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
