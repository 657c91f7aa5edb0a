#include "cli/cluster_health.h"

#include <algorithm>
#include <chrono>
#include <set>
#include <span>
#include <utility>

#include <fmt/format.h>

#include "base/error_table.h"
#include "protocol/cluster_map.h"
#include "rpc/connection_pool.h"
#include "runtime/asio_event_loop.h"
#include "runtime/task_scope.h"
#include "runtime/tcp_network.h"
#include "runtime/when_all.h"

namespace tetherfs::cli {
namespace {

using namespace std::chrono_literals;

// Longer than a client's, so that a busy server is not reported as down.
constexpr rpc::PoolOptions kPoolOptions{.silence_timeout = 1s, .close_timeout = 5s};
constexpr runtime::Duration kRequestTimeout = 5s;

void merge_status(const proto::ShardStatus& shard, proto::ShardStatus& total) {
  total.set_shard_count(shard.shard_count());
  total.set_process_cpu_microseconds(shard.process_cpu_microseconds());
  total.mutable_replicas()->MergeFrom(shard.replicas());
  for (const auto& [name, value] : shard.counters()) (*total.mutable_counters())[name] += value;
}

class HealthCollector {
 public:
  explicit HealthCollector(const client::ClientConfig& config)
      : pool_(loop_, network_, {.file_system_id = to_underlying(config.file_system)},
              kPoolOptions) {
    for (const client::SeedServer& seed : config.servers) {
      proto::ServerInfo& server = *map_.add_servers();
      server.set_id(to_underlying(seed.id));
      server.set_address(seed.address);
    }
  }

  // Returns the newest map of any seed server, and the status of each of its servers.
  std::pair<proto::ClusterMap, std::vector<ServerHealth>> collect() && {
    runtime::TaskScope scope;
    loop_.post([&] { scope.spawn(query_all_servers()); });
    loop_.run();
    return {std::move(map_), std::move(servers_)};
  }

 private:
  Task<void> query_all_servers() {
    std::vector<Task<void>> map_queries;
    for (const proto::ServerInfo& seed : map_.servers()) {
      pool_.set_address(ServerId{seed.id()}, seed.address());
      map_queries.push_back(query_map(ServerId{seed.id()}));
    }
    co_await runtime::when_all(loop_, std::move(map_queries));

    std::vector<Task<ServerHealth>> status_queries;
    for (const proto::ServerInfo& server : map_.servers()) {
      pool_.set_address(ServerId{server.id()}, server.address());
      status_queries.push_back(query_server(server));
    }
    servers_ = co_await runtime::when_all(loop_, std::move(status_queries));
    loop_.stop();
  }

  Task<void> query_map(ServerId server) {
    proto::Request request;
    request.mutable_get_cluster_map();
    const Result<proto::Response> response = co_await call({server, 0}, request);
    if (response.has_error(Error::kIncompatible)) incompatible_servers_.insert(server);
    if (response && response->cluster_map().version() > map_.version()) {
      map_ = response->cluster_map();
    }
  }

  Task<ServerHealth> query_server(proto::ServerInfo info) {
    const ServerId id{info.id()};
    ServerHealth server{.info = std::move(info)};
    proto::Request request;
    request.mutable_get_shard_status();
    for (ShardIndex shard = 0; shard == 0 || shard < server.status.shard_count(); ++shard) {
      const Result<proto::Response> response = co_await call({id, shard}, request);
      if (!response) {
        server.error = incompatible_servers_.contains(id) ? Error::kIncompatible : response.error();
        server.status.Clear();
        break;
      }
      merge_status(response->shard_status(), server.status);
    }
    co_return server;
  }

  Task<Result<proto::Response>> call(rpc::Endpoint endpoint, proto::Request& request) {
    Result<proto::Response> response =
        co_await pool_.call(endpoint, request, loop_.get_monotonic_time() + kRequestTimeout);
    if (response && response->error() != 0) co_return decode_error(response->error());
    co_return response;
  }

  runtime::AsioEventLoop loop_;
  runtime::TcpNetwork network_{loop_};
  rpc::ConnectionPool pool_;
  proto::ClusterMap map_;
  std::set<ServerId> incompatible_servers_;
  std::vector<ServerHealth> servers_;
};

bool has_every_chunk(const proto::ReplicaStatus& replica) {
  return replica.missing_chunk_count() == 0 && !replica.is_reconciling_chunks();
}

std::vector<GroupHealth> evaluate_groups(const proto::ClusterMap& map,
                                         std::span<const ServerHealth> servers) {
  std::map<std::uint32_t, const proto::ReplicaStatus*> leaders;
  // By group and server.
  std::map<std::pair<std::uint32_t, std::uint32_t>, const proto::ReplicaStatus*> replicas;
  for (const ServerHealth& server : servers) {
    for (const proto::ReplicaStatus& replica : server.status.replicas()) {
      replicas[{replica.group(), server.info.id()}] = &replica;
      if (!replica.is_serving()) continue;
      const proto::ReplicaStatus*& leader = leaders[replica.group()];
      if (leader == nullptr || replica.term() > leader->term()) leader = &replica;
    }
  }

  std::vector<GroupHealth> groups;
  for (const proto::GroupPlacement* placement : protocol::list_groups(map)) {
    GroupHealth& group = groups.emplace_back(GroupHealth{.placement = *placement});
    if (!leaders.contains(placement->group())) continue;
    group.leader = *leaders[placement->group()];
    for (const std::uint32_t server : placement->servers()) {
      const auto replica = replicas.find({placement->group(), server});
      if (replica == replicas.end() ||
          std::ranges::count(group.leader->in_sync_servers(), server) == 0) {
        continue;
      }
      ++group.caught_up_count;
      if (has_every_chunk(*replica->second)) group.in_sync_servers.push_back(server);
    }
  }
  return groups;
}

std::string describe_problem(const GroupHealth& group) {
  if (!group.is_available()) return "unavailable: no leader has a majority of the replicas";
  std::set<std::uint32_t> missing(group.placement.servers().begin(),
                                  group.placement.servers().end());
  for (const std::uint32_t server : group.in_sync_servers) missing.erase(server);
  return fmt::format("degraded: the replica on server {} is down or catching up",
                     fmt::join(missing, " and on server "));
}

std::string describe_groups(std::span<const std::string> names) {
  constexpr std::size_t kMaxNameCount = 8;
  return fmt::format("{}{}", fmt::join(names.first(std::min(names.size(), kMaxNameCount)), ", "),
                     names.size() > kMaxNameCount ? ", ..." : "");
}

}  // namespace

bool ClusterHealth::is_available() const {
  return !groups.empty() && std::ranges::all_of(groups, &GroupHealth::is_available);
}

bool ClusterHealth::is_fully_replicated() const {
  return !groups.empty() && std::ranges::all_of(groups, &GroupHealth::is_fully_replicated);
}

ClusterHealth collect_cluster_health(const client::ClientConfig& config) {
  auto [map, servers] = HealthCollector(config).collect();
  ClusterHealth health{.map_version = map.version(), .servers = std::move(servers)};
  for (ServerHealth& server : health.servers) {
    server.leader_count =
        std::ranges::count_if(server.status.replicas(), &proto::ReplicaStatus::is_serving);
    for (const proto::ReplicaStatus& replica : server.status.replicas()) {
      server.missing_chunk_count += replica.missing_chunk_count();
    }
  }
  if (map.version() != 0) health.groups = evaluate_groups(map, health.servers);
  return health;
}

std::vector<std::string> describe_problems(const ClusterHealth& health) {
  std::vector<std::string> problems;
  for (const ServerHealth& server : health.servers) {
    if (server.missing_chunk_count > 0) {
      problems.push_back(fmt::format("server {} is fetching {} missing or damaged chunks",
                                     server.info.id(), server.missing_chunk_count));
    }
    if (!server.error) continue;
    problems.push_back(fmt::format(
        "server {} at {} {}", server.info.id(), server.info.address(),
        server.error == Error::kIncompatible
            ? "has another file system id, server id or protocol version than the config expects"
            : "does not answer"));
  }
  if (health.groups.empty()) problems.emplace_back("no server supplied the cluster map");

  std::map<std::string, std::vector<std::string>> group_names_by_problem;
  for (const GroupHealth& group : health.groups) {
    if (group.is_fully_replicated()) continue;
    const GroupId id{group.placement.group()};
    group_names_by_problem[describe_problem(group)].push_back(
        id == kControlGroup ? "control" : std::to_string(to_underlying(id)));
  }
  for (const auto& [problem, names] : group_names_by_problem) {
    problems.push_back(fmt::format("{} of {} groups {} ({})", names.size(), health.groups.size(),
                                   problem, describe_groups(names)));
  }
  return problems;
}

}  // namespace tetherfs::cli
