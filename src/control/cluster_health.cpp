#include "control/cluster_health.h"

#include <algorithm>
#include <map>
#include <span>
#include <utility>

#include <absl/algorithm/container.h>
#include <absl/container/flat_hash_map.h>

#include "base/error_table.h"
#include "control/placement/topology.h"
#include "protocol/cluster_map.h"
#include "protocol/features.h"
#include "protocol/history.h"
#include "protocol/transfer_progress.h"
#include "raft/membership.h"
#include "runtime/when_all.h"

namespace tetherfs::control {
namespace {

void merge_status(const proto::ShardStatus& shard, proto::ShardStatus& total) {
  total.set_map_version(std::min(shard.map_version(), total.map_version()));
  total.set_is_recovering(shard.is_recovering() || total.is_recovering());
  total.set_loop_delay_percent(std::max(shard.loop_delay_percent(), total.loop_delay_percent()));
  if (shard.inventory_id() != 0) total.set_inventory_id(shard.inventory_id());
  if (shard.is_disk_stalled()) total.set_is_disk_stalled(true);
  if (shard.has_chunk_repair())
    protocol::add_progress(shard.chunk_repair(), *total.mutable_chunk_repair());
  total.mutable_replicas()->MergeFrom(shard.replicas());
  for (const auto& [name, value] : shard.counters()) (*total.mutable_counters())[name] += value;
}

struct StatusQuery {
  runtime::EventLoop& loop;
  rpc::ConnectionPool& pool;
  runtime::MonotonicTime deadline;
  Counters counters;
};

Task<Result<proto::ShardStatus>> query_shard(StatusQuery query, rpc::Endpoint endpoint) {
  proto::Request request;
  request.mutable_get_shard_status()->set_omits_counters(query.counters == Counters::kOmit);
  Result<proto::Response> response = co_await query.pool.call(endpoint, request, query.deadline);
  if (!response) co_return response.error();
  if (response->error() != 0) co_return decode_error(response->error());
  co_return std::move(*response->mutable_shard_status());
}

Task<ServerHealth> query_server(StatusQuery query, proto::ServerInfo info) {
  const ServerId id{info.id()};
  query.pool.set_address(id, info.address());
  Result<proto::ShardStatus> total = co_await query_shard(query, {id, 0});
  if (!total) co_return ServerHealth{.info = std::move(info), .error = total.error()};

  std::vector<Task<Result<proto::ShardStatus>>> queries;
  for (ShardIndex shard = 1; shard < total->shard_count(); ++shard) {
    queries.push_back(query_shard(query, {id, shard}));
  }
  const auto statuses = co_await runtime::when_all(query.loop, std::move(queries));
  for (const Result<proto::ShardStatus>& status : statuses) {
    if (!status) co_return ServerHealth{.info = std::move(info), .error = status.error()};
    merge_status(*status, *total);
  }

  ServerHealth server{.info = std::move(info), .status = std::move(*total)};
  for (const proto::ReplicaStatus& replica : server.status.replicas()) {
    server.leader_count += replica.is_serving() ? 1 : 0;
    server.missing_chunk_count += replica.missing_chunk_count();
    server.lost_chunk_count += replica.lost_chunk_count();
  }
  co_return server;
}

bool has_every_recoverable_chunk(const proto::ReplicaStatus& replica) {
  return replica.missing_chunk_count() == replica.lost_chunk_count() &&
         !replica.is_reconciling_chunks();
}

MissingChunks get_missing_chunks(const proto::ReplicaStatus& replica) {
  MissingChunks chunks{.count = replica.missing_chunk_count()};
  if (replica.has_missing_chunk_digest()) chunks.digest = replica.missing_chunk_digest();
  return chunks;
}

bool can_become_available(const GroupHealth& group) {
  return !group.is_available() && group.has_answering_majority();
}

void add_recovery(const proto::ReplicaStatus& replica, GroupHealth& group) {
  group.awaited_servers.insert(replica.awaited_servers().begin(), replica.awaited_servers().end());
  group.has_lost_majority |= replica.is_comparing_logs() && replica.awaited_servers().empty();
}

// By group and server.
using ReplicaTable =
    absl::flat_hash_map<std::pair<std::uint32_t, std::uint32_t>, const proto::ReplicaStatus*>;

bool lacks_answering_voters(const proto::GroupPlacement& placement, const ReplicaTable& replicas) {
  const proto::ReplicaStatus* newest = &proto::ReplicaStatus::default_instance();
  for (const std::uint32_t server : placement.servers()) {
    const auto replica = replicas.find({placement.group(), server});
    if (replica != replicas.end() &&
        std::pair(replica->second->last_term(), replica->second->last_index()) >
            std::pair(newest->last_term(), newest->last_index())) {
      newest = replica->second;
    }
  }
  const proto::Membership& membership = get_newest_membership(*newest);
  return !membership.voters().empty() && !raft::has_majority(membership, [&](ServerId voter) {
    return replicas.contains({placement.group(), to_underlying(voter)});
  });
}

std::vector<GroupHealth> evaluate_groups(const proto::ClusterMap& map,
                                         std::span<const ServerHealth> servers) {
  absl::flat_hash_map<std::uint32_t, const proto::ReplicaStatus*> leaders;
  ReplicaTable replicas;
  std::set<std::uint32_t> recovering_servers;
  for (const ServerHealth& server : servers) {
    if (server.status.is_recovering()) recovering_servers.insert(server.info.id());
    for (const proto::ReplicaStatus& replica : server.status.replicas()) {
      replicas[{replica.group(), server.info.id()}] = &replica;
      if (!replica.is_serving()) continue;
      const proto::ReplicaStatus*& leader = leaders[replica.group()];
      if (leader == nullptr || replica.term() > leader->term()) leader = &replica;
    }
  }

  const auto group_size = static_cast<int>(get_group_size(map));
  std::vector<GroupHealth> groups;
  for (const proto::GroupPlacement* placement : protocol::list_groups(map)) {
    GroupHealth& group = groups.emplace_back(
        GroupHealth{.placement = *placement,
                    .required_replica_count = std::max(group_size, placement->servers_size())});
    for (const std::uint32_t server : recovering_servers) {
      const auto replica = replicas.find({placement->group(), server});
      if (replica != replicas.end()) add_recovery(*replica->second, group);
    }
    std::map<std::uint32_t, const proto::ReplicaStatus*> placed_replicas;
    for (const std::uint32_t server : placement->servers()) {
      const auto replica = replicas.find({placement->group(), server});
      if (replica != replicas.end()) placed_replicas.emplace(server, replica->second);
    }
    group.answering_replica_count = static_cast<int>(placed_replicas.size());
    group.lacks_answering_voters = lacks_answering_voters(*placement, replicas);
    group.digests = compare_digests(*placement, placed_replicas);
    if (!leaders.contains(placement->group())) continue;
    group.leader = *leaders[placement->group()];
    for (const std::uint32_t server : group.leader->membership().voters()) {
      const auto replica = replicas.find({placement->group(), server});
      if (replica == replicas.end() ||
          !absl::c_linear_search(group.leader->in_sync_servers(), server))
        continue;
      group.caught_up_servers.push_back(server);
      if (!replica->second->is_reconciling_chunks())
        group.missing_chunks[server] = get_missing_chunks(*replica->second);
      if (has_every_recoverable_chunk(*replica->second) && !recovering_servers.contains(server))
        group.in_sync_servers.push_back(server);
    }
  }
  return groups;
}

}  // namespace

bool ClusterHealth::has_pending_feature_version() const {
  return map && protocol::is_feature_version_pending(*map);
}

bool ClusterHealth::is_available() const {
  return !groups.empty() && !has_pending_feature_version() &&
         std::ranges::all_of(groups, &GroupHealth::is_available);
}

bool ClusterHealth::is_fully_replicated() const {
  return !groups.empty() && !has_pending_feature_version() &&
         std::ranges::all_of(groups, &GroupHealth::is_fully_replicated) &&
         std::ranges::all_of(servers, [](const auto& server) {
           return server.lost_chunk_count == 0 && !server.status.has_store_corruption();
         });
}

bool ClusterHealth::awaits_fragment_listing(const GroupHealth& group) const {
  const auto is_outdated = [this](const proto::CodingStatus::ListedInventory& listed) {
    const ServerHealth* server = find_server(ServerId{listed.server()});
    // A server of an earlier release reports no id.
    return server != nullptr && server->status.inventory_id() != 0 &&
           server->status.inventory_id() != listed.inventory_id();
  };
  return group.leader &&
         std::ranges::any_of(group.leader->coding().listed_inventories(), is_outdated);
}

bool ClusterHealth::is_awaiting_election() const {
  return std::ranges::any_of(groups, can_become_available);
}

void ClusterHealth::keep_recent_leaders(const ClusterHealth& earlier) {
  const auto get_id = [](const GroupHealth& group) { return group.placement.group(); };
  for (GroupHealth& group : groups) {
    if (!can_become_available(group)) continue;
    const auto old = std::ranges::lower_bound(earlier.groups, get_id(group), {}, get_id);
    if (old != earlier.groups.end() && get_id(*old) == get_id(group) && old->is_available()) {
      group = *old;
    }
  }
}

const ServerHealth* ClusterHealth::find_server(ServerId id) const {
  const auto found = std::ranges::find(
      servers, id, [](const ServerHealth& server) { return ServerId{server.info.id()}; });
  return found == servers.end() ? nullptr : &*found;
}

void exclude_other_histories(const proto::History& history, std::vector<ServerHealth>& servers) {
  for (ServerHealth& server : servers) {
    server.follows_other_history =
        !protocol::descends_from(history, protocol::get_history_id(server.status.history()));
    if (server.follows_other_history) server.status.clear_replicas();
  }
}

Task<ClusterHealth> query_cluster_health(runtime::EventLoop& loop, rpc::ConnectionPool& pool,
                                         rpc::SharedClusterMap map, runtime::MonotonicTime deadline,
                                         Counters counters) {
  std::vector<Task<ServerHealth>> queries;
  for (const proto::ServerInfo& server : map->servers())
    queries.push_back(query_server({loop, pool, deadline, counters}, server));
  ClusterHealth health{.map = std::move(map)};
  health.servers = co_await runtime::when_all(loop, std::move(queries));
  if (health.map->version() == 0) co_return health;
  exclude_other_histories(health.map->history(), health.servers);
  health.groups = evaluate_groups(*health.map, health.servers);
  co_return health;
}

}  // namespace tetherfs::control
