#include "control/placement/replica_planner.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <map>
#include <optional>
#include <tuple>
#include <utility>
#include <vector>

#include "base/content_limits.h"
#include "base/ids.h"
#include "base/probe.h"
#include "base/units.h"
#include "control/cluster_monitor.h"
#include "control/placement/load_table.h"
#include "protocol/cluster_map.h"
#include "protocol/group_placement.h"
#include "storage/store/rocksdb_store.h"

namespace tetherfs::control {
namespace {

using Placement = proto::GroupPlacement;
using Placements = google::protobuf::RepeatedPtrField<Placement>;

// Added to the size of each group, so that small groups, which will grow, are balanced by count.
constexpr double kPartitionBaseBytes = 64.0 * kMebibyte;
constexpr double kChunkGroupBaseBytes = 1024.0 * kMebibyte;

// In a GroupMove: no server.
constexpr std::uint32_t kNoServer = 0;

// Above this fraction of its capacity, a server's excess load moves beyond kMaxRingSpan.
constexpr double kCrowdedFraction = 0.5;

// What differs between chunk groups and the other groups.
struct Kind {
  double base_bytes;
  std::optional<std::uint64_t> ServerObservation::* available_bytes;
  // For LoadTable, and the capacity of a server with the share 1. Without them, all are equal.
  std::vector<double> shares;
  double mean_capacity_bytes = std::numeric_limits<double>::infinity();
};

// A server of unknown capacity counts as an average one.
Kind make_chunk_kind(const Topology& topology, const ClusterObservation& observation) {
  Kind kind{.base_bytes = kChunkGroupBaseBytes,
            .available_bytes = &ServerObservation::available_chunk_bytes};
  std::map<std::uint32_t, double> capacities;
  double total_bytes = 0;
  for (const std::uint32_t server : topology.get_ring()) {
    if (const auto capacity = observation.get_server(server).chunk_capacity_bytes) {
      total_bytes += capacities[server] = static_cast<double>(*capacity);
    }
  }
  if (capacities.empty()) return kind;
  kind.mean_capacity_bytes = total_bytes / static_cast<double>(capacities.size());
  kind.shares.resize(topology.get_id_limit(), 1);
  for (const auto& [server, capacity] : capacities) {
    kind.shares[server] = capacity / kind.mean_capacity_bytes;
  }
  return kind;
}

// Plans the groups of one kind: either chunk groups, or the control group and the partitions.
class KindPlanner {
 public:
  // `prior` is the planner of a kind whose moves go first, or null.
  KindPlanner(const proto::ClusterMap& map, const Topology& topology,
              const ClusterObservation& observation, const ControlOptions& options, Kind kind,
              const KindPlanner* prior)
      : topology_(topology),
        observation_(observation),
        options_(options),
        prior_(prior),
        version_(map.version()),
        group_size_(get_group_size(map)),
        kind_(std::move(kind)),
        sizes_(topology, kind_.shares),
        incoming_bytes_(topology.get_id_limit()),
        incoming_counts_(topology.get_id_limit()),
        outgoing_counts_(topology.get_id_limit()) {}

  void repair_groups(std::vector<Placement*> groups) {
    for (const Placement* group : groups) account_group(*group, 1);
    std::erase_if(groups, [&](const Placement* group) {
      return !needs_repair(*group) && !has_stalled_target(*group);
    });
    std::ranges::sort(groups, {}, [&](const Placement* group) {
      return std::tuple(GroupId{group->group()} != kControlGroup,
                        observe(*group).caught_up_servers.size(), group->group());
    });
    for (Placement* group : groups) repair_group(*group);
  }

  // Each new group is led by a server that leads few. That server gets consecutive groups, which
  // are balanced over its shards.
  void add_groups(Placements& groups, GroupId first_group, int group_count, Term recovery_term) {
    if (groups.size() >= group_count) return;
    LoadTable leader_counts(topology_, kind_.shares);
    for (const Placement& group : groups) leader_counts.add_load(group.servers(0), 1);
    std::vector<std::uint32_t> leaders;
    for (int index = groups.size(); index < group_count; ++index) {
      leaders.push_back(find_best_server(topology_.get_ring(), {}, leader_counts,
                                         /*added_weight=*/1, /*byte_count=*/0));
      if (leaders.back() == kNoServer) return;
      leader_counts.add_load(leaders.back(), 1);
    }
    std::ranges::sort(leaders);
    for (const std::uint32_t leader : leaders) sizes_.add_load(leader, kind_.base_bytes);

    for (const std::uint32_t leader : leaders) {
      ServerList members = {leader};
      while (members.size() < group_size_) {
        if (!topology_.has_spare_server(members)) return;
        members.push_back(find_target(members, /*byte_count=*/0));
        sizes_.add_load(members.back(), kind_.base_bytes);
      }
      groups.Add(protocol::make_placement(GroupId{to_underlying(first_group) + groups.size()},
                                          members, recovery_term));
    }
  }

  void balance_groups(std::span<Placement* const> groups) {
    sizes_.set_tolerance(options_.size_tolerance);
    for (Placement* group : groups) {
      if (is_steady(*group, topology_, observe(*group))) balance_group(*group);
    }
  }

  [[nodiscard]] int get_space_blocked_count() const { return space_blocked_count_; }

 private:
  [[nodiscard]] const GroupObservation& observe(const Placement& group) const {
    return observation_.get_group(group.group());
  }

  [[nodiscard]] double get_weight(const Placement& group) const {
    return GroupId{group.group()} == kControlGroup
               ? 0
               : kind_.base_bytes + static_cast<double>(observe(group).stored_bytes);
  }

  // Returns by how much a new replica of `group` can lower a server's available bytes. A store also
  // keeps space for compactions, and their output takes as much again until they finish.
  [[nodiscard]] std::uint64_t get_required_bytes(const Placement& group) const {
    const std::uint64_t stored_bytes = observe(group).stored_bytes;
    if (is_chunk_group(GroupId{group.group()})) return stored_bytes;
    return stored_bytes + 2 * std::min(stored_bytes, storage::kMaxCompactionBytes);
  }

  // Adds `group`, as its move will leave it, `count` times to the loads and the move counts.
  void account_group(const Placement& group, int count) {
    for (const std::uint32_t server : protocol::get_target_servers(group)) {
      sizes_.add_load(server, count * get_weight(group));
    }
    // A move that cannot make progress must not keep others from starting.
    if (group.move().add_server() == kNoServer || !can_commit(group) || has_dead_target(group))
      return;
    incoming_counts_[group.move().add_server()] += count;
    incoming_bytes_[group.move().add_server()] += count * get_required_bytes(group);
    if (!has_stalled_target(group)) outgoing_counts_[get_sender(group)] += count;
  }

  [[nodiscard]] std::uint32_t get_sender(const Placement& group) const {
    const auto usable = std::ranges::find_if(
        group.servers(), [&](std::uint32_t server) { return topology_.is_usable(server); });
    return usable == group.servers().end() ? group.servers(0) : *usable;
  }

  [[nodiscard]] bool is_leaving(std::uint32_t server) const {
    const proto::ServerInfo::State state = topology_.get_state(server);
    return state == proto::ServerInfo::LOST || state == proto::ServerInfo::REMOVING;
  }

  // True if `server` can store `byte_count` bytes and then still a chunk.
  [[nodiscard]] bool has_space(std::uint32_t server, std::uint64_t byte_count) const {
    return (observation_.get_server(server).*kind_.available_bytes).value_or(UINT64_MAX) >
           byte_count + kMaxChunkBytes;
  }

  [[nodiscard]] bool can_receive(std::uint32_t server, std::uint64_t byte_count) const {
    return has_space(server, incoming_bytes_[server] + byte_count);
  }

  // The control group is small enough for the reserve of a full disk.
  [[nodiscard]] static bool needs_space(const Placement& group) {
    return GroupId{group.group()} != kControlGroup;
  }

  [[nodiscard]] bool has_dead_target(const Placement& group) const {
    const std::uint32_t target = group.move().add_server();
    if (target == kNoServer) return false;
    const ServerObservation& server = observation_.get_server(target);
    return is_leaving(target) || (needs_space(group) && !has_space(target, 0)) ||
           (!server.is_reachable && server.duration >= options_.move_target_timeout);
  }

  [[nodiscard]] bool is_stalled(std::uint32_t server) const {
    return observation_.get_server(server).stall_duration.has_value();
  }

  // A group keeps its leader if its majority includes a stalled disk, but completes no move.
  [[nodiscard]] bool can_commit(const Placement& group) const {
    const GroupObservation& observed = observe(group);
    const auto is_writable = [&](std::uint32_t server) { return !is_stalled(server); };
    if (std::ranges::all_of(observed.voters, is_writable)) return observed.has_leader();
    return 2 * std::ranges::count_if(observed.caught_up_servers, is_writable) >
           std::ssize(observed.voters);
  }

  [[nodiscard]] bool has_stalled_target(const Placement& group) const {
    return can_commit(group) && observation_.get_server(group.move().add_server()).stall_duration >=
                                    options_.move_target_timeout;
  }

  // Returns a member that has to be replaced, an unreachable one if possible, or kNoServer.
  [[nodiscard]] std::uint32_t find_leaving_member(const Placement& group) const {
    std::uint32_t leaving = kNoServer;
    for (const std::uint32_t server : group.servers()) {
      if (is_leaving(server) &&
          (leaving == kNoServer || !observation_.get_server(server).is_reachable))
        leaving = server;
    }
    return leaving;
  }

  [[nodiscard]] bool needs_repair(const Placement& group) const {
    if (!can_commit(group)) return false;
    const bool has_leaving_member = find_leaving_member(group) != kNoServer;
    if (!group.has_move())
      return has_leaving_member || std::cmp_less(group.servers_size(), group_size_);
    return has_dead_target(group) ||
           (has_leaving_member && !is_leaving(group.move().remove_server()));
  }

  void repair_group(Placement& group) {
    std::uint32_t source = find_leaving_member(group);
    const std::uint32_t old_source = group.move().remove_server();
    // The old source may have left the group already, and only a reachable one can be added again.
    const bool can_cancel =
        old_source == kNoServer || observation_.get_server(old_source).is_reachable;
    if (!can_cancel) {
      if (!has_dead_target(group) && !has_stalled_target(group)) return;
      hit_probe<"control.source_and_target_of_move_dead">();
      source = old_source;
    }

    const ServerList others = exclude_server(group.servers(), source);
    if (others.size() < std::max<std::size_t>(group_size_, group.servers_size()) &&
        topology_.has_spare_server(others)) {
      // Waiting for the best target keeps the repair balanced.
      const std::uint64_t byte_count = get_required_bytes(group);
      const std::uint32_t target = find_target(others, byte_count);
      // A stalled target keeps its move unless another server is better.
      if (is_stalled(target) && has_stalled_target(group) && !has_dead_target(group)) return;
      const bool has_space = !needs_space(group) || can_receive(target, byte_count);
      if (has_space && has_capacity(group, target, 1)) return start_move(group, source, target);
      if (!has_space) ++space_blocked_count_;
      sizes_.add_load(target, get_weight(group));
    }
    if (can_cancel && has_dead_target(group)) {
      hit_probe<"control.move_to_dead_target_cancelled">();
      start_move(group, kNoServer, kNoServer);
    }
  }

  // True if `server` with `added_weight` would run out of space before the others.
  [[nodiscard]] bool is_crowded(std::uint32_t server, double added_weight) const {
    return sizes_.get_load(server, added_weight) >
           std::max(sizes_.get_max_load(), kCrowdedFraction * kind_.mean_capacity_bytes);
  }

  // Moves the one replica that shortens the group's arc most, or else evens the loads most. Only a
  // move that relieves a crowded server may lengthen the arc, and none that crowds a server may
  // shorten it.
  void balance_group(Placement& group) {
    const double weight = get_weight(group);
    const int old_excess = topology_.get_excess_span(group.servers(), group.servers(0));
    std::optional<std::tuple<int, double, std::uint32_t, std::uint32_t>> best;
    for (const std::uint32_t source : group.servers()) {
      if (source == group.servers(0) && is_leader_pinned(group, topology_)) continue;
      const ServerList others = exclude_server(group.servers(), source);
      const bool is_source_crowded = is_crowded(source, 0);
      for (const std::uint32_t target :
           is_source_crowded ? topology_.get_ring()
                             : topology_.get_neighbors(others.empty() ? source : others.front())) {
        const bool evens_loads = weight > 0 && sizes_.improves_balance(source, target, weight);
        if ((!evens_loads && old_excess == 0) || target == source || is_stalled(target) ||
            !topology_.can_join(target, others) ||
            !can_receive(target, get_required_bytes(group) + observe(group).stored_bytes))
          continue;
        const int excess = topology_.get_excess_span(others, target);
        const bool has_space = !is_crowded(target, weight);
        if (evens_loads ? excess > old_excess && !(is_source_crowded && has_space)
                        : excess >= old_excess || !has_space)
          continue;
        const std::tuple candidate(excess, sizes_.get_load(target) - sizes_.get_load(source),
                                   source, target);
        if (!best || candidate < *best) best = candidate;
      }
    }
    if (!best) return;
    const auto [excess, load_difference, source, target] = *best;
    if (has_capacity(group, target, 0.5)) start_move(group, source, target);
  }

  // Prefers space for `byte_count` bytes, then a disk that is not stalled, then a low excess span,
  // then a low load with `added_weight`. May return kNoServer.
  [[nodiscard]] std::uint32_t find_best_server(ServerSpan candidates, ServerSpan members,
                                               const LoadTable& loads, double added_weight,
                                               std::uint64_t byte_count) const {
    std::uint32_t best = kNoServer;
    std::tuple<bool, bool, int, double> best_cost;
    for (const std::uint32_t server : candidates) {
      if (!topology_.can_join(server, members)) continue;
      const std::tuple cost(!can_receive(server, byte_count), is_stalled(server),
                            topology_.get_excess_span(members, server),
                            loads.get_load(server, added_weight));
      if (best == kNoServer || cost < best_cost)
        std::tie(best, best_cost) = std::pair(server, cost);
    }
    return best;
  }

  // Requires Topology::has_spare_server.
  [[nodiscard]] std::uint32_t find_target(ServerSpan members, std::uint64_t byte_count) const {
    const double weight = kind_.base_bytes + static_cast<double>(byte_count);
    const std::uint32_t neighbor = members.empty()
                                       ? kNoServer
                                       : find_best_server(topology_.get_neighbors(members.front()),
                                                          members, sizes_, weight, byte_count);
    return neighbor != kNoServer && can_receive(neighbor, byte_count) && !is_stalled(neighbor)
               ? neighbor
               : find_best_server(topology_.get_ring(), members, sizes_, weight, byte_count);
  }

  // True if a move of `group` to `target` stays within the fraction `share` of the limits.
  [[nodiscard]] bool has_capacity(const Placement& group, std::uint32_t target,
                                  double share) const {
    return incoming_counts_[target] < share * options_.max_incoming_moves &&
           outgoing_counts_[get_sender(group)] < share * options_.max_outgoing_moves &&
           (prior_ == nullptr || prior_->incoming_counts_[target] == 0);
  }

  void start_move(Placement& group, std::uint32_t source, std::uint32_t target) {
    proto::GroupMove move;
    move.set_version(version_);
    // A server that is its own best replacement stays, which cancels the pending move.
    if (source != target) {
      move.set_remove_server(source);
      move.set_add_server(target);
    }
    // This replaces the removal of a diverged replica, so that rebuild must be able to start again.
    if (group.move().add_server() == kNoServer && group.move().remove_server() != kNoServer) {
      proto::Divergence& divergence = *group.mutable_divergence();
      divergence.set_replica_count(divergence.replica_count() - 1);
      divergence.clear_last_server();
    }
    if (group.has_move()) hit_probe<"control.move_replaced">();
    account_group(group, -1);
    protocol::start_move(group, move);
    account_group(group, 1);
  }

  const Topology& topology_;
  const ClusterObservation& observation_;
  const ControlOptions& options_;
  const KindPlanner* prior_;
  std::uint64_t version_;
  std::size_t group_size_;
  Kind kind_;
  LoadTable sizes_;
  int space_blocked_count_ = 0;
  // By server id.
  std::vector<std::uint64_t> incoming_bytes_;
  std::vector<int> incoming_counts_;
  std::vector<int> outgoing_counts_;
};

int get_partition_count(const proto::ClusterMap& map, std::int64_t server_count) {
  const double count =
      std::round(map.policy().partitions_per_server() * static_cast<double>(server_count));
  return static_cast<int>(std::min<double>(count, kMaxPartitionCount));
}

}  // namespace

int plan_replicas(proto::ClusterMap& map, const Topology& topology,
                  const ClusterObservation& observation, const ControlOptions& options) {
  std::vector<Placement*> metadata_groups(map.mutable_partitions()->pointer_begin(),
                                          map.mutable_partitions()->pointer_end());
  metadata_groups.push_back(map.mutable_control_group());
  const std::vector<Placement*> chunk_groups(map.mutable_chunk_groups()->pointer_begin(),
                                             map.mutable_chunk_groups()->pointer_end());

  KindPlanner metadata(
      map, topology, observation, options,
      {.base_bytes = kPartitionBaseBytes, .available_bytes = &ServerObservation::available_bytes},
      nullptr);
  KindPlanner chunks(map, topology, observation, options, make_chunk_kind(topology, observation),
                     &metadata);
  metadata.repair_groups(metadata_groups);
  chunks.repair_groups(chunk_groups);

  // A new group would start without a majority if most of its servers were recovering.
  const auto is_recovering = [&](const proto::ServerInfo& server) {
    return topology.is_usable(server.id()) && observation.get_server(server.id()).is_recovering;
  };
  if (std::ranges::none_of(map.servers(), is_recovering)) {
    const auto server_count = std::ranges::count_if(map.servers(), is_permanent);
    const Term recovery_term = protocol::get_last_recovery_term(map);
    metadata.add_groups(*map.mutable_partitions(), kRootPartition,
                        get_partition_count(map, server_count), recovery_term);
    chunks.add_groups(*map.mutable_chunk_groups(), kFirstChunkGroup,
                      std::max(map.partitions_size(), static_cast<int>(server_count)),
                      recovery_term);
  }

  metadata.balance_groups(metadata_groups);
  chunks.balance_groups(chunk_groups);
  return metadata.get_space_blocked_count() + chunks.get_space_blocked_count();
}

int count_repairs_without_space(const ClusterHealth& health) {
  if (health.groups.empty()) return 0;
  const ControlOptions options;
  ClusterMonitor monitor(options);
  const ClusterObservation& observation = monitor.record_poll(health, {});
  proto::ClusterMap map = *health.map;
  const int blocked_count = plan_replicas(map, Topology(map, observation), observation, options);
  // A move reserves more space than it finally uses.
  return std::ranges::any_of(protocol::list_groups(map), &Placement::has_move) ? 0 : blocked_count;
}

}  // namespace tetherfs::control
