#include "cli/cluster_health.h"

#include <algorithm>
#include <chrono>
#include <map>
#include <set>
#include <span>
#include <string_view>
#include <thread>
#include <utility>

#include <fmt/format.h>

#include "cli/admin_connection.h"
#include "cli/coding_report.h"
#include "cli/disk_report.h"
#include "cli/options.h"
#include "control/file_system_space.h"
#include "control/placement/replica_planner.h"
#include "protocol/cluster_map.h"
#include "protocol/history.h"
#include "protocol/map_consistency.h"
#include "protocol/space.h"
#include "runtime/when_all.h"

namespace tetherfs::cli {
namespace {

constexpr double kSnapshotWarningPercent = 90;

bool has_tree_snapshots(const ClusterHealth& health) {
  return std::ranges::any_of(health.servers, [](const ServerHealth& server) {
    return std::ranges::any_of(server.status.replicas(),
                               &proto::ReplicaStatus::tree_snapshot_count);
  });
}

using namespace std::chrono_literals;

constexpr runtime::Duration kRequestTimeout = 5s;
constexpr auto kPollInterval = 100ms;
constexpr auto kProgressInterval = 1s;
constexpr auto kElectionWaitTime = 2s;

struct MapSearch {
  [[nodiscard]] std::pair<bool, std::uint64_t> get_rank(const proto::ClusterMap& map) const {
    return {get_history_name(map, map.history()) == history_name, map.version()};
  }

  std::string history_name;
  rpc::SharedClusterMap newest_map;
  std::set<ServerId> incompatible_servers;
  std::vector<client::SeedServer> answering_seeds;
};

Task<void> query_map(AdminConnection& connection, const client::SeedServer& seed,
                     MapSearch& search) {
  connection.pool.set_address(seed.id, seed.address);
  proto::Request request;
  request.mutable_get_cluster_map()->set_accepts_pending_feature_version(true);
  Result<proto::Response> response = co_await connection.pool.call(
      {seed.id, 0}, request, connection.loop.get_monotonic_time() + kRequestTimeout);
  if (response.has_error(Error::kIncompatible)) search.incompatible_servers.insert(seed.id);
  if (response) search.answering_seeds.push_back(seed);
  if (response && search.get_rank(response->cluster_map()) > search.get_rank(*search.newest_map) &&
      protocol::is_map_consistent(response->cluster_map())) {
    search.newest_map =
        std::make_shared<const proto::ClusterMap>(std::move(*response->mutable_cluster_map()));
  }
}

Task<ClusterHealth> query_cluster(AdminConnection& connection, const client::ClientConfig& config,
                                  std::string history_name) {
  MapSearch search{.history_name = std::move(history_name),
                   .newest_map = rpc::make_seed_map(config.servers)};
  std::vector<Task<void>> queries;
  queries.reserve(config.servers.size());
  for (const client::SeedServer& seed : config.servers)
    queries.push_back(query_map(connection, seed, search));
  co_await runtime::when_all(connection.loop, std::move(queries));

  ClusterHealth health = co_await control::query_cluster_health(
      connection.loop, connection.pool, search.newest_map,
      connection.loop.get_monotonic_time() + kRequestTimeout);
  for (ServerHealth& server : health.servers) {
    if (server.error && search.incompatible_servers.contains(ServerId{server.info.id()}))
      server.error = Error::kIncompatible;
  }
  std::erase_if(search.answering_seeds, [&](const client::SeedServer& seed) {
    return !protocol::is_server_removed(*health.map, seed.id);
  });
  ClusterHealth removed = co_await control::query_cluster_health(
      connection.loop, connection.pool, rpc::make_seed_map(search.answering_seeds),
      connection.loop.get_monotonic_time() + kRequestTimeout);
  health.removed_servers = std::move(removed.servers);
  control::exclude_other_histories(health.map->history(), health.removed_servers);
  co_return health;
}

const char* get_advice(const proto::ServerInfo& server) {
  switch (server.state()) {
    case proto::ServerInfo::JOINING:
      return "; it was added, so start it or run remove-server";
    case proto::ServerInfo::LOST:
      return "; it is lost, so start it or run remove-server";
    default:
      return "";
  }
}

std::string describe_problem(const GroupHealth& group) {
  constexpr std::string_view kAdvice =
      "; start the stopped servers, or run force-recovery if they are lost permanently";
  if (!group.awaited_servers.empty()) {
    return fmt::format("{}: a recovering replica waits for server {}{}",
                       group.is_available() ? "degraded" : "unavailable",
                       fmt::join(group.awaited_servers, " and server "),
                       group.is_available() ? "" : kAdvice);
  }
  if (!group.is_available()) {
    if (group.has_lost_majority) {
      return "unavailable: a majority of the replicas had an empty, old or corrupt disk, so "
             "acknowledged changes may be lost; run force-recovery";
    }
    if (group.has_answering_majority()) {
      return "unavailable: a majority of the replicas answer but no leader reaches them; check the "
             "network between their servers, and their disks";
    }
    return fmt::format("unavailable: no leader has a majority of the replicas{}", kAdvice);
  }
  if (group.digests.has_conflict) {
    return "inconsistent: the digests of the replicas differ and none has a majority, so nothing "
           "is rebuilt";
  }
  if (!group.digests.diverged_servers.empty()) {
    return fmt::format("degraded: the replica on server {} has diverged from the majority",
                       fmt::join(group.digests.diverged_servers, " and on server "));
  }
  std::set<std::uint32_t> missing(group.placement.servers().begin(),
                                  group.placement.servers().end());
  for (const std::uint32_t server : group.in_sync_servers) missing.erase(server);
  if (missing.empty() && group.lacks_fragments()) {
    return "degraded: fragments are corrupt, or on a disk or a server that is down";
  }
  if (missing.empty()) {
    return fmt::format("degraded: {} of {} replicas exist", group.placement.servers_size(),
                       group.required_replica_count);
  }
  return fmt::format("degraded: the replica on server {} is down or catching up",
                     fmt::join(missing, " and on server "));
}

std::string describe_groups(std::span<const std::string> names) {
  constexpr std::size_t kMaxNameCount = 8;
  return fmt::format("{}{}", fmt::join(names.first(std::min(names.size(), kMaxNameCount)), ", "),
                     names.size() > kMaxNameCount ? ", ..." : "");
}

}  // namespace

ClusterHealth collect_cluster_health(const client::ClientConfig& config,
                                     const std::string& history_name) {
  AdminConnection connection(config);
  return connection.run_task(query_cluster(connection, config, history_name));
}

std::string get_history_name(const proto::ClusterMap& map, const proto::History& history) {
  return protocol::format_history_id(map.parameters(), protocol::get_history_id(history));
}

ClusterHealth confirm_cluster_health(const client::ClientConfig& config) {
  ClusterHealth health = collect_cluster_health(config);
  const auto deadline = std::chrono::steady_clock::now() + kElectionWaitTime;
  while (health.is_awaiting_election() && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(kPollInterval);
    ClusterHealth next = collect_cluster_health(config);
    next.keep_recent_leaders(health);
    health = std::move(next);
  }
  return health;
}

bool is_server_slow(const ClusterHealth& health, const ServerHealth& server) {
  const auto is_delayed = [](const ServerHealth& each) {
    return each.status.loop_delay_percent() > 0;
  };
  return is_delayed(server) &&
         2 * std::ranges::count_if(health.servers, is_delayed) < std::ssize(health.servers);
}

std::vector<std::string> describe_problems(const ClusterHealth& health) {
  std::vector<std::string> problems;
  if (health.map->awaits_tree_repair()) {
    problems.emplace_back(
        "a forced recovery has not repaired the tree, so replaced files are kept");
  }
  if (const double fill_percent = control::compute_fill_percent(health);
      fill_percent > kSnapshotWarningPercent && has_tree_snapshots(health)) {
    problems.push_back(fmt::format(
        "the file system is {:.0f}% full and has snapshots, which keep removed files and stop the "
        "purge of the trash; see tetherfs snapshot list",
        fill_percent));
  }
  for (const ServerHealth& server : health.servers) {
    if (server.status.is_recovering()) {
      problems.push_back(fmt::format("server {} is recovering from an empty, old or corrupt disk",
                                     server.info.id()));
    }
    if (server.follows_other_history) {
      problems.push_back(fmt::format(
          "server {} follows history {} instead of {}; if that persists, run force-recovery",
          server.info.id(), get_history_name(*health.map, server.status.history()),
          get_history_name(*health.map, health.map->history())));
    }
    if (server.status.has_store_corruption()) {
      problems.push_back(
          fmt::format("server {} has a corrupt store, which it rebuilds once its groups are in "
                      "sync on the other servers; do not restart it",
                      server.info.id()));
    }
    if (server.lost_chunk_count > 0) {
      problems.push_back(
          fmt::format("server {} lacks {} lost chunks, of which no replica is intact; its log "
                      "names their files",
                      server.info.id(), server.lost_chunk_count));
    }
    if (server.missing_chunk_count > server.lost_chunk_count) {
      problems.push_back(fmt::format("server {} is fetching {} missing or corrupt chunks",
                                     server.info.id(),
                                     server.missing_chunk_count - server.lost_chunk_count));
    }
    if (is_server_slow(health, server)) {
      problems.push_back(
          fmt::format("server {} is slow: an event loop is delayed for {}% of the time; check its "
                      "host for other programs, CPU limits and swapping",
                      server.info.id(), server.status.loop_delay_percent()));
    }
    if (server.status.is_disk_stalled()) {
      problems.push_back(fmt::format("a disk operation of server {} is stalled", server.info.id()));
    }
    if (const auto count = std::ranges::count_if(server.status.replicas(),
                                                 &proto::ReplicaStatus::lacks_snapshot_space);
        count > 0 && !health.is_fully_replicated()) {
      problems.push_back(fmt::format(
          "the data directory of server {} lacks the space for the snapshots of {} groups, which "
          "cannot catch up; free space there",
          server.info.id(), count));
    }
    const bool has_data_disks = !server.info.disks().empty();
    if (protocol::lacks_writable_disk(server.get_chunk_space())) {
      problems.push_back(
          fmt::format("server {} has no active data disk, so it stores no copies of new chunks",
                      server.info.id()));
    } else if (control::is_full(server.get_chunk_space())) {
      problems.push_back(fmt::format("the {} of server {} {} no {} for file data",
                                     has_data_disks ? "data disks" : "disk", server.info.id(),
                                     has_data_disks ? "have" : "has",
                                     server.get_chunk_space().lacks_inodes() ? "inodes" : "space"));
    }
    if (has_data_disks && server.status.disk_space().is_full()) {
      problems.push_back(fmt::format("the data directory of server {} is full", server.info.id()));
    }
    std::ranges::move(describe_disk_problems(server), std::back_inserter(problems));
    if (!server.error) continue;
    problems.push_back(fmt::format(
        "server {} at {} {}{}", server.info.id(), server.info.address(),
        server.error == Error::kIncompatible
            ? "refused the key, or has another file system id, server id or protocol version"
            : "does not answer",
        get_advice(server.info)));
  }
  if (health.groups.empty()) problems.emplace_back("no server supplied the cluster map");
  if (health.has_pending_feature_version()) {
    problems.emplace_back(
        "no client is served until a control leader of this release sets the feature version");
  }
  if (std::string shortage = describe_space_shortage(health); !shortage.empty()) {
    problems.push_back(std::move(shortage));
  }
  std::ranges::move(describe_coding_problems(health), std::back_inserter(problems));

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

std::string describe_space_shortage(const ClusterHealth& health) {
  const int group_count = control::count_repairs_without_space(health);
  if (group_count == 0) return "";
  return fmt::format(
      "no eligible server has disk space for the new replicas of {} groups; free space or add a "
      "server",
      group_count);
}

std::size_t count_moves(const ClusterHealth& health) {
  return std::ranges::count_if(health.groups,
                               [](const GroupHealth& group) { return group.placement.has_move(); });
}

ClusterHealth wait_for_cluster(const client::ClientConfig& config, double timeout_seconds,
                               const ProgressFunction& describe_progress,
                               const std::string& history_name) {
  using Clock = std::chrono::steady_clock;
  const Clock::time_point start_time = Clock::now();
  Clock::time_point print_time = start_time;
  std::string printed_progress;
  for (;; std::this_thread::sleep_for(kPollInterval)) {
    ClusterHealth health = collect_cluster_health(config, history_name);
    const std::string progress = describe_progress(health);
    if (progress.empty()) return health;
    const Clock::time_point now = Clock::now();
    if (now - start_time > std::chrono::duration<double>(timeout_seconds)) {
      throw UnavailableError(
          fmt::format("stopped waiting after {} s: {}", timeout_seconds, progress));
    }
    if (progress == printed_progress || now < print_time) continue;
    fmt::print(stderr, "{}\n", progress);
    printed_progress = progress;
    print_time = now + kProgressInterval;
  }
}

}  // namespace tetherfs::cli
