#include <algorithm>
#include <chrono>
#include <memory>
#include <random>
#include <set>
#include <string>
#include <vector>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "base/error_table.h"
#include "cli/admin_connection.h"
#include "cli/commands.h"
#include "cli/membership.h"
#include "cli/options.h"
#include "cli/readmission.h"
#include "cli/tree_repair.h"
#include "control/forced_recovery.h"
#include "control/membership_change.h"
#include "protocol/cluster_map.h"
#include "protocol/history.h"
#include "runtime/timer.h"

namespace tetherfs::cli {
namespace {

using control::ForcedRecovery;

constexpr runtime::Duration kRequestTimeout = std::chrono::seconds(10);
constexpr runtime::Duration kLeaderLossTimeout = std::chrono::seconds(3);
constexpr runtime::Duration kRetryDelay = std::chrono::milliseconds(50);

constexpr const char* kAdminKeyRequired = "this command needs an admin key";
constexpr const char* kWarning =
    R"(Acknowledged changes that these logs lack are lost permanently:
  - Created files and written data may vanish, and deleted or renamed files may return.
  - An operation that involved another group is completed or undone. An object whose name
    or directory is gone moves to a new directory /lost+found-N.
  - Every file lock in these partitions is released.
  - With the control group: changes of servers, and key revocations, that no running server has stored.
Handles of lost objects become stale.
)";

struct Arguments : MembershipArguments {
  std::set<std::uint32_t> lost_servers;
  std::string history_name;
  bool is_confirmed = false;
};

void validate_lost_servers(const ClusterHealth& health, const Arguments& arguments) {
  for (const std::uint32_t id : arguments.lost_servers) {
    const ServerHealth* server = health.find_server(ServerId{id});
    if (server == nullptr && !protocol::is_server_removed(*health.map, ServerId{id}))
      throw SetupError(fmt::format("--lost-server: there is no server {}", id));
    if (server != nullptr && !server->error) {
      throw SetupError(fmt::format("--lost-server: server {} is running; omit it or stop it", id));
    }
  }
}

// An earlier release would ignore the history of a request.
void validate_releases(const ClusterHealth& health) {
  for (const auto* servers : {&health.servers, &health.removed_servers}) {
    for (const ServerHealth& server : *servers) {
      if (server.error || server.status.has_history()) continue;
      throw SetupError(fmt::format(
          "server {} runs an earlier release; restart it with this one, and run the command again",
          server.info.id()));
    }
  }
}

std::string list_followers(const ClusterHealth& health, const proto::History& history) {
  std::vector<std::uint32_t> ids;
  for (const auto* servers : {&health.servers, &health.removed_servers}) {
    for (const ServerHealth& server : *servers) {
      if (server.error ||
          protocol::get_history_id(server.status.history()) != protocol::get_history_id(history)) {
        continue;
      }
      ids.push_back(server.info.id());
    }
  }
  return fmt::format("server {}", fmt::join(ids, ", "));
}

// Throws unless the operator has chosen the history of `health.map` over that of `server`.
void require_choice(const ClusterHealth& health, const ServerHealth& server,
                    const std::string& chosen_name) {
  const std::string name = get_history_name(*health.map, health.map->history());
  const std::string other_name = get_history_name(*health.map, server.status.history());
  if (name == chosen_name) return;
  // Only a forced recovery without a history id leaves such maps.
  if (name == other_name) {
    throw SetupError(fmt::format(
        "server {0} was restored with groups that the newest cluster map lacks. To resume from "
        "that backup, stop every server; on each that was not restored, empty its data directory "
        "and copy server.backup from server {0}. To discard it, pass --history {1}",
        server.info.id(), name));
  }
  throw SetupError(fmt::format(
      "history {0} ({1}) and history {2} ({3}) cannot be combined; pass --history {0} or --history "
      "{2} to resume that history and discard the other",
      name, list_followers(health, health.map->history()), other_name,
      list_followers(health, server.status.history())));
}

void validate_history_name(const ClusterHealth& health, const std::string& name) {
  const proto::ClusterMap& map = *health.map;
  const auto has_name = [&](protocol::HistoryId id) {
    return protocol::format_history_id(map.parameters(), id) == name;
  };
  // An interrupted run may have started a child of that history.
  if (name.empty() || has_name(protocol::kFirstHistoryId) ||
      std::ranges::any_of(map.history().chain(), has_name)) {
    return;
  }
  throw SetupError(fmt::format("--history: no server of the config file follows history {}", name));
}

// The new history starts from `health.map`, so that must be the newest of its parent.
std::string describe_planning_delay(const ClusterHealth& health, const std::string& history_name) {
  if (health.groups.empty()) throw UnavailableError("no server supplied the cluster map");
  validate_history_name(health, history_name);
  if (const ServerHealth* server = control::find_conflicting_server(health)) {
    if (control::is_conflict_transient(health, *server)) {
      return fmt::format("waiting until server {} follows the cluster's history",
                         server->info.id());
    }
    require_choice(health, *server, history_name);
    return "";
  }
  std::uint64_t version = 0;
  for (const ServerHealth& server : health.servers) {
    version = std::max(version, server.status.map_version());
  }
  const int undecided_count = control::plan_forced_recovery(health, {}).undecided_group_count;
  return undecided_count == 0
             ? describe_map_distribution(health, version)
             : fmt::format("waiting until the replicas of {} groups have compared their logs",
                           undecided_count);
}

ClusterHealth wait_until_plannable(const client::ClientConfig& config, double timeout_seconds,
                                   const std::string& history_name = "") {
  return wait_for_cluster(
      config, timeout_seconds,
      [&](const ClusterHealth& health) { return describe_planning_delay(health, history_name); },
      history_name);
}

std::vector<ForcedRecovery> plan_recoveries(const ClusterHealth& health,
                                            const Arguments& arguments) {
  validate_lost_servers(health, arguments);
  control::ForcedRecoveryPlan plan = control::plan_forced_recovery(health, arguments.lost_servers);
  if (!plan.awaited_servers.empty()) {
    throw SetupError(fmt::format(
        "server {} does not answer and may have newer data; start it, or pass --lost-server {} if "
        "its data is lost permanently",
        fmt::join(plan.awaited_servers, " and server "),
        fmt::join(plan.awaited_servers, " --lost-server ")));
  }
  if (!plan.recoveries.empty() && !plan.unqueried_removed_servers.empty()) {
    throw SetupError(fmt::format(
        "the removed server {} is running and may have newer data; add it to `servers` in {}, or "
        "stop it",
        *plan.unqueried_removed_servers.begin(), arguments.config_path.string()));
  }
  if (!plan.groups_without_replica.empty()) {
    throw SetupError(
        fmt::format("every server of {} is lost or of another history; start one of them with an "
                    "empty data directory and the server.backup of a server that is not",
                    control::describe_group(to_underlying(plan.groups_without_replica.front()))));
  }
  return std::move(plan.recoveries);
}

void print_plan(const ClusterHealth& health, const std::vector<ForcedRecovery>& recoveries,
                bool is_json) {
  nlohmann::ordered_json groups = nlohmann::ordered_json::array();
  std::vector<std::uint32_t> discarded_servers;
  std::string text;
  for (const ServerHealth& server : health.servers) {
    if (!server.follows_other_history) continue;
    discarded_servers.push_back(server.info.id());
    text += fmt::format("server {}: discards all its logs, which are of history {}\n",
                        server.info.id(), get_history_name(*health.map, server.status.history()));
  }
  for (const ForcedRecovery& recovery : recoveries) {
    const proto::ReplicaStatus& status = recovery.survivor_status;
    groups.push_back({{"group", to_underlying(recovery.group)},
                      {"server", to_underlying(recovery.survivor)},
                      {"last_index", status.last_index()},
                      {"last_term", status.last_term()},
                      {"is_log_intact", !status.is_recovering()}});
    const char* log_kind = status.is_recovering() ? "restored" : "intact";
    text += fmt::format("{}: resumes from the {} log of server {}, at index {} of term {}\n",
                        control::describe_group(to_underlying(recovery.group)),
                        status.last_index() == 0 ? "EMPTY" : log_kind,
                        to_underlying(recovery.survivor), status.last_index(), status.last_term());
  }
  if (is_json) {
    fmt::print(
        "{}\n",
        nlohmann::ordered_json{{"groups", groups}, {"discarded_servers", discarded_servers}}.dump(
            2));
  } else if (text.empty()) {
    fmt::print("No group needs a forced recovery.\n");
  } else {
    fmt::print("{}\n{}", text, kWarning);
  }
}

// The survivor refuses with Error::kConflict until it has noticed that its leader is gone.
Task<Result<proto::Response>> call_survivor(AdminConnection& connection, rpc::Endpoint survivor,
                                            proto::Request& request) {
  const runtime::MonotonicTime start_time = connection.loop.get_monotonic_time();
  while (true) {
    Result<proto::Response> response =
        co_await connection.pool.call(survivor, request, start_time + kRequestTimeout);
    if (!response || response->error() != to_underlying(Error::kConflict) ||
        connection.loop.get_monotonic_time() > start_time + kLeaderLossTimeout) {
      co_return response;
    }
    co_await runtime::sleep_for(connection.loop, kRetryDelay);
  }
}

// Returns the message of the first failure, or "".
Task<std::string> send_requests(AdminConnection& connection, const ClusterHealth& health,
                                const std::vector<ForcedRecovery>& recoveries,
                                const proto::ClusterMap& map) {
  for (const ForcedRecovery& recovery : recoveries) {
    const ServerHealth& server = *health.find_server(recovery.survivor);
    connection.pool.set_address(recovery.survivor, server.info.address());
    proto::Request request = control::make_recovery_request(recovery, map);
    const Result<proto::Response> response = co_await call_survivor(
        connection, {recovery.survivor, get_shard(recovery.group, server.status.shard_count())},
        request);
    if (response && response->error() == 0) continue;
    const Error error = response ? decode_error(response->error()) : response.error();
    if (error == Error::kNotPermitted) co_return kAdminKeyRequired;
    co_return fmt::format("server {} did not recover {}: {}; run the command again",
                          server.info.id(), control::describe_group(request.group()),
                          get_message(error));
  }
  co_return "";
}

// A survivor that restarts before its server has left recovery needs another forced recovery.
std::string describe_progress(const ClusterHealth& health,
                              const std::vector<ForcedRecovery>& recoveries,
                              protocol::HistoryId history_id) {
  const auto pending_count = std::ranges::count_if(recoveries, [&](const ForcedRecovery& recovery) {
    const proto::GroupPlacement* placement = protocol::find_group(*health.map, recovery.group);
    const ServerHealth* survivor = health.find_server(recovery.survivor);
    return placement == nullptr || placement->recovery_term() < history_id ||
           (survivor != nullptr && survivor->status.is_recovering());
  });
  return pending_count == 0 ? ""
                            : fmt::format("{} of {} groups are still recovering", pending_count,
                                          recoveries.size());
}

// `map` is of the new history.
void start_recoveries(const client::ClientConfig& config, const ClusterHealth& health,
                      const std::vector<ForcedRecovery>& recoveries, const proto::ClusterMap& map) {
  AdminConnection connection(config);
  const std::string failure =
      connection.run_task(send_requests(connection, health, recoveries, map));
  if (!failure.empty()) throw SetupError(failure);
}

// Phase 1 of control/forced_recovery.h. Returns the recoveries that it has started.
std::vector<ForcedRecovery> start_history(const client::ClientConfig& config,
                                          const ClusterHealth& health,
                                          std::vector<ForcedRecovery> recoveries,
                                          const proto::ClusterMap& first_map,
                                          double timeout_seconds) {
  std::erase_if(recoveries,
                [](const ForcedRecovery& recovery) { return recovery.group != kControlGroup; });
  if (recoveries.empty()) {
    proto::MembershipRequest request;
    *request.mutable_start_history() = first_map.history();
    // A server of another history would direct the request to its own control group.
    client::ClientConfig followers = config;
    std::erase_if(followers.servers, [&](const client::SeedServer& seed) {
      const ServerHealth* server = health.find_server(seed.id);
      return server == nullptr || server->follows_other_history;
    });
    change_membership(followers, request, "start a history", timeout_seconds);
  } else {
    start_recoveries(config, health, recoveries, first_map);
  }
  const protocol::HistoryId id = protocol::get_history_id(first_map.history());
  wait_for_cluster(config, timeout_seconds, [&](const ClusterHealth& current) {
    for (const ServerHealth& server : health.servers) {
      const ServerHealth* polled = current.find_server(ServerId{server.info.id()});
      if (server.error || polled == nullptr ||
          protocol::get_history_id(polled->status.history()) == id)
        continue;
      return fmt::format("waiting until server {} follows the new history", server.info.id());
    }
    return std::string();
  });
  return recoveries;
}

// A restored server may have fragments of the chosen logs' stripes, although its own log is not
// chosen.
std::vector<proto::ServerInfo> list_removed_survivors(
    const ClusterHealth& health, const std::vector<ForcedRecovery>& recoveries) {
  std::vector<proto::ServerInfo> survivors;
  for (const ServerHealth& server : health.removed_servers) {
    const bool is_restored =
        !server.error && !server.follows_other_history && server.status.is_recovering();
    if (is_restored ||
        std::ranges::count(recoveries, ServerId{server.info.id()}, &ForcedRecovery::survivor) > 0) {
      survivors.push_back(server.info);
    }
  }
  return survivors;
}

// Returns the health of the recovered cluster.
ClusterHealth recover_groups(const client::ClientConfig& config, const Arguments& arguments,
                             ClusterHealth health, std::vector<ForcedRecovery> recoveries) {
  std::random_device device;
  const proto::ClusterMap first_map =
      control::make_child_map(health, std::uniform_int_distribution<std::uint64_t>()(device));
  std::vector<ForcedRecovery> started =
      start_history(config, health, recoveries, first_map, arguments.timeout_seconds);
  readmit_servers(config, list_removed_survivors(health, recoveries), arguments.timeout_seconds);
  health = wait_until_plannable(config, arguments.timeout_seconds);
  // Without that server, the new plan would lose more than the confirmed one.
  for (const ForcedRecovery& recovery : recoveries) {
    const ServerHealth* survivor = health.find_server(recovery.survivor);
    if (survivor != nullptr && !survivor->error) continue;
    throw SetupError(fmt::format(
        "server {} does not answer this host or the other servers; check its network and key, "
        "and run the command again",
        to_underlying(recovery.survivor)));
  }
  recoveries = plan_recoveries(health, arguments);
  start_recoveries(config, health, recoveries, first_map);
  started.insert(started.end(), recoveries.begin(), recoveries.end());
  return wait_for_cluster(config, arguments.timeout_seconds, [&](const ClusterHealth& current) {
    if (current.groups.empty()) return std::string("no server supplies the cluster map");
    const std::string progress =
        describe_progress(current, started, protocol::get_history_id(first_map.history()));
    return progress.empty() ? describe_map_distribution(current, current.map->recovery_version())
                            : progress;
  });
}

int force_recovery(const Arguments& arguments) {
  const client::ClientConfig config = client::load_client_config(arguments.config_path);
  // The repair would report its refused scans as Error::kUnavailable.
  if (arguments.is_confirmed && !client::load_key(config)->get_principal().may_read_all_files()) {
    throw SetupError(kAdminKeyRequired);
  }
  ClusterHealth health =
      wait_until_plannable(config, arguments.timeout_seconds, arguments.history_name);
  const std::vector<ForcedRecovery> recoveries = plan_recoveries(health, arguments);
  const bool needs_recovery =
      !recoveries.empty() || control::find_conflicting_server(health) != nullptr;
  if (needs_recovery) validate_releases(health);
  print_plan(health, recoveries, arguments.is_json);
  if (!arguments.is_confirmed) {
    if (needs_recovery)
      throw SetupError("nothing was changed; add --accept-data-loss to run this recovery");
    if (!health.map->awaits_tree_repair()) return kExitSuccess;
    throw SetupError(
        "the last recovery has not repaired the tree; add --accept-data-loss to finish it");
  }

  // An interrupted run may have recovered every group, and left the repair.
  if (needs_recovery) health = recover_groups(config, arguments, std::move(health), recoveries);
  repair_tree(config, health.map, arguments.timeout_seconds, arguments.is_json ? stderr : stdout);
  if (health.map->has_coding())
    recover_removed_fragments(config, arguments.lost_servers, arguments.timeout_seconds);
  if (arguments.is_json || !needs_recovery) return kExitSuccess;
  fmt::print("\nRecovered {} groups. The new history is {}. Run fsck.\n", recoveries.size(),
             get_history_name(*health.map, health.map->history()));
  if (health.map->has_coding()) {
    fmt::print(
        "Earlier data is not converted or repacked until you declare this recovery final with "
        "configure --fragment-collection on.\n");
  }
  for (const std::uint32_t server : arguments.lost_servers) {
    fmt::print(
        "Never start server {} on its old data. Replace it with add-server and remove-server.\n",
        server);
  }
  return kExitSuccess;
}

}  // namespace

void add_force_recovery_command(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = *app.add_subcommand("force-recovery",
                                          "Resume the groups that have lost their majority "
                                          "permanently, from their best surviving logs");
  add_membership_options(command, *arguments);
  command.add_option("--lost-server", arguments->lost_servers,
                     "Id of a stopped server whose data never returns; may be repeated");
  command
      .add_option("--history", arguments->history_name,
                  "The history to resume, if the servers follow different ones")
      ->type_name("ID");
  command.add_flag("--accept-data-loss", arguments->is_confirmed,
                   "Run the recovery; without this, only show what may be lost");
  set_examples(command, {"tetherfs force-recovery --config admin.toml",
                         "tetherfs force-recovery --config admin.toml --lost-server 2 "
                         "--lost-server 3 --accept-data-loss"});
  set_action(command, [arguments] { return force_recovery(*arguments); });
}

}  // namespace tetherfs::cli
