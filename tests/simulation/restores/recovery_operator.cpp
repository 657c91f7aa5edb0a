#include "simulation/restores/recovery_operator.h"

#include <algorithm>
#include <memory>
#include <utility>

#include <spdlog/spdlog.h>

#include "simulation/restores/wait_until.h"

namespace tetherfs::simulation {

namespace {

using namespace std::chrono_literals;

constexpr Duration kRequestTimeout = 2s;

// True if the plan for `health` is final.
bool is_plannable(const control::ClusterHealth& health,
                  const std::set<std::uint32_t>& lost_servers) {
  const auto has_unexpected_error = [&](const control::ServerHealth& server) {
    return server.error && !lost_servers.contains(server.info.id());
  };
  if (std::ranges::any_of(health.servers, has_unexpected_error)) return false;
  if (const control::ServerHealth* server = control::find_conflicting_server(health)) {
    return !control::is_conflict_transient(health, *server);
  }
  const auto has_map = [&](const control::ServerHealth& server) {
    return server.error || server.status.map_version() == health.map->version();
  };
  return std::ranges::all_of(health.servers, has_map) &&
         control::plan_forced_recovery(health, {}).undecided_group_count == 0;
}

}  // namespace

RecoveryOperator::RecoveryOperator(Simulation& simulation, const proto::ClusterMap& cluster_map)
    : simulation_(simulation),
      pool_(process_.get_loop(), process_.get_network(),
            {.file_system_id = cluster_map.parameters().file_system_id()}) {
  for (const proto::ServerInfo& server : cluster_map.servers()) {
    servers_.push_back(ServerId{server.id()});
    pool_.set_address(servers_.back(), server.address());
  }
}

std::optional<protocol::HistoryId> RecoveryOperator::start_history(
    protocol::HistoryId parent, const std::set<std::uint32_t>& lost_servers) {
  const control::ClusterHealth health = wait_until_plannable(parent, lost_servers);
  const auto recoveries = control::plan_forced_recovery(health, lost_servers).recoveries;
  if (recoveries.empty() && control::find_conflicting_server(health) == nullptr) {
    return std::nullopt;
  }
  const proto::ClusterMap map =
      control::make_child_map(health, simulation_.get_random().generate_bits());
  spdlog::info("the operator starts the history {}", map.history().ShortDebugString());
  const auto control_recovery =
      std::ranges::find(recoveries, kControlGroup, &control::ForcedRecovery::group);
  if (control_recovery == recoveries.end()) {
    commit_history(health, map.history());
  } else {
    recover_group(health, *control_recovery, map);
  }

  const protocol::HistoryId id = protocol::get_history_id(map.history());
  const auto follows_child = [&](const control::ServerHealth& server) {
    return lost_servers.contains(server.info.id()) ||
           protocol::get_history_id(server.status.history()) == id;
  };
  wait_until(simulation_, "every server follows the new history", [&] {
    const auto current = query_health(id);
    return current && std::ranges::all_of(current->servers, follows_child);
  });
  return id;
}

void RecoveryOperator::recover_groups(protocol::HistoryId history_id,
                                      const std::set<std::uint32_t>& lost_servers) {
  const control::ClusterHealth health = wait_until_plannable(history_id, lost_servers);
  for (const auto& recovery : control::plan_forced_recovery(health, lost_servers).recoveries) {
    recover_group(health, recovery, *health.map);
  }
}

std::optional<control::ClusterHealth> RecoveryOperator::query_health(
    protocol::HistoryId history_id) {
  proto::Request request;
  request.mutable_get_cluster_map();
  rpc::SharedClusterMap newest_map;
  for (const ServerId server : servers_) {
    const Result<proto::Response> response = call_server({.server = server}, request);
    if (!response || !response->has_cluster_map()) continue;
    const proto::ClusterMap& map = response->cluster_map();
    if (protocol::get_history_id(map.history()) == history_id &&
        (!newest_map || map.version() > newest_map->version())) {
      newest_map = std::make_shared<const proto::ClusterMap>(map);
    }
  }
  if (!newest_map) return std::nullopt;
  runtime::EventLoop& loop = process_.get_loop();
  return simulation_.run_task(control::query_cluster_health(
      loop, pool_, newest_map, loop.get_monotonic_time() + kRequestTimeout));
}

control::ClusterHealth RecoveryOperator::wait_until_plannable(
    protocol::HistoryId history_id, const std::set<std::uint32_t>& lost_servers) {
  control::ClusterHealth health;
  wait_until(simulation_, "the replicas have compared their logs", [&] {
    health = query_health(history_id).value_or(control::ClusterHealth{});
    return health.map && is_plannable(health, lost_servers);
  });
  return health;
}

Result<proto::Response> RecoveryOperator::call_server(rpc::Endpoint endpoint,
                                                      proto::Request request) {
  return simulation_.run_task(
      pool_.call(endpoint, request, process_.get_loop().get_monotonic_time() + kRequestTimeout));
}

void RecoveryOperator::recover_group(const control::ClusterHealth& health,
                                     const control::ForcedRecovery& recovery,
                                     const proto::ClusterMap& map) {
  const std::uint32_t shard_count = health.find_server(recovery.survivor)->status.shard_count();
  wait_until(simulation_, "the survivor accepts the forced recovery", [&] {
    const Result<proto::Response> response =
        call_server({recovery.survivor, get_shard(recovery.group, shard_count)},
                    control::make_recovery_request(recovery, map));
    return response && response->error() == 0;
  });
}

void RecoveryOperator::commit_history(const control::ClusterHealth& health,
                                      const proto::History& history) {
  proto::Request request;
  request.set_group(to_underlying(kControlGroup));
  *request.mutable_change_membership()->mutable_start_history() = history;
  rpc::Router router(process_.get_loop(), pool_, health.map);
  wait_until(simulation_, "the control group accepts the history", [&] {
    const Result<proto::Response> response = simulation_.run_task(
        router.call(request, process_.get_loop().get_monotonic_time() + kRequestTimeout));
    return response && response->change_membership().has_map();
  });
}

}  // namespace tetherfs::simulation
