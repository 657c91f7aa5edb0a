#include <algorithm>
#include <filesystem>
#include <functional>
#include <memory>
#include <string>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "base/config_file.h"
#include "base/units.h"
#include "cli/cluster_health.h"
#include "cli/coding_report.h"
#include "cli/commands.h"
#include "cli/disk_report.h"
#include "cli/membership.h"
#include "cli/options.h"
#include "cli/remedies.h"
#include "client/config.h"
#include "control/membership_change.h"

namespace tetherfs::cli {
namespace {

using Json = nlohmann::ordered_json;

struct StatusArguments {
  std::filesystem::path config_path;
  bool is_json = false;
  bool should_wait = false;
  double timeout_seconds = kMaxTimeoutSeconds;
};

// For a GroupHealth or a ClusterHealth.
const char* get_health_name(const auto& health) {
  if (health.is_fully_replicated()) return "healthy";
  return health.is_available() ? "degraded" : "unavailable";
}

const char* get_health_name(const ServerHealth& server) {
  if (server.error) return "down";
  return server.status.is_recovering() ? "recovering" : "up";
}

bool lacks_disk_space(const ClusterHealth& health) {
  return std::ranges::any_of(health.servers, is_server_full) ||
         !describe_space_shortage(health).empty();
}

const char* get_cluster_state_name(const ClusterHealth& health) {
  if (!health.is_fully_replicated()) return get_health_name(health);
  if (health.map->awaits_tree_repair()) return "degraded";
  if (lacks_disk_space(health)) return "full";
  const bool has_slow_server = std::ranges::any_of(
      health.servers, [&](const ServerHealth& server) { return is_server_slow(health, server); });
  return has_slow_server ? "slow" : "healthy";
}

Json encode_server(const ServerHealth& server) {
  const auto& counters = server.status.counters();
  return {{"id", server.info.id()},
          {"address", server.info.address()},
          {"failure_domain", server.info.failure_domain()},
          {"state", get_health_name(server)},
          {"membership", get_state_name(server.info.state())},
          {"feature_version", server.status.feature_version()},
          {"map_version", server.status.map_version()},
          {"cores", server.status.shard_count()},
          {"replica_count", server.status.replicas_size()},
          {"leader_count", server.leader_count},
          {"missing_chunk_count", server.missing_chunk_count},
          {"lost_chunk_count", server.lost_chunk_count},
          {"repair", encode_transfer(server.status.chunk_repair())},
          {"disks", encode_disks(server)},
          {"loop_delay_percent", server.status.loop_delay_percent()},
          {"cpu_microseconds", server.status.process_cpu_microseconds()},
          {"counters", std::map<std::string, std::uint64_t>(counters.begin(), counters.end())}};
}

const char* get_kind_name(GroupId group) {
  if (is_partition(group)) return "partition";
  return is_chunk_group(group) ? "chunk" : "control";
}

// Returns what the leader knows of the server that the move of `group` adds.
proto::MemberProgress get_move_progress(const GroupHealth& group) {
  if (!group.leader) return {};
  const auto& members = group.leader->members();
  const auto member = std::ranges::find(members, group.placement.move().add_server(),
                                        &proto::MemberProgress::server);
  return member == members.end() ? proto::MemberProgress() : *member;
}

Json encode_move(const GroupHealth& group) {
  const auto encode_id = [](std::uint32_t id) { return id == 0 ? Json() : Json(id); };
  const proto::MemberProgress progress = get_move_progress(group);
  return {{"group", group.placement.group()},
          {"remove_server", encode_id(group.placement.move().remove_server())},
          {"add_server", encode_id(group.placement.move().add_server())},
          {"stored_bytes", group.leader ? group.leader->stored_bytes() : 0},
          {"snapshot_bytes", progress.snapshot_bytes()},
          {"missing_chunk_count", progress.missing_chunk_count()}};
}

std::string describe_move(const GroupHealth& group) {
  const proto::GroupMove& move = group.placement.move();
  std::string text = control::describe_group(group.placement.group()) + ":";
  // Such a move promotes the learners of a forced recovery, or cancels another move.
  if (move.add_server() == 0 && move.remove_server() == 0) {
    return fmt::format("{} setting the voters to server {}", text,
                       fmt::join(group.placement.servers(), " and server "));
  }
  if (move.remove_server() != 0) text += fmt::format(" from server {}", move.remove_server());
  if (move.add_server() == 0) return text + " removing a replica";
  const proto::MemberProgress progress = get_move_progress(group);
  text += fmt::format(" to server {}, {} MiB", move.add_server(),
                      (group.leader ? group.leader->stored_bytes() : 0) / kMebibyte);
  if (progress.snapshot_bytes() != 0)
    text += fmt::format(", {} MiB sent", progress.snapshot_bytes() / kMebibyte);
  if (progress.missing_chunk_count() != 0)
    text += fmt::format(", {} chunks left", progress.missing_chunk_count());
  return text;
}

Json encode_group(const GroupHealth& group) {
  const GroupId id{group.placement.group()};
  Json json = {{"id", group.placement.group()},
               {"kind", get_kind_name(id)},
               {"state", get_health_name(group)},
               {"servers", group.placement.servers()},
               {"in_sync_servers", group.in_sync_servers},
               {"awaited_servers", group.awaited_servers},
               {"rebuilt_replica_count", group.placement.divergence().replica_count()},
               {"leader", nullptr}};
  if (group.leader) {
    json["leader"] = group.leader->leader();
    json["term"] = group.leader->term();
    json["commit_index"] = group.leader->commit_index();
    if (is_chunk_group(id)) {
      json["chunk_count"] = group.leader->chunk_count();
      json["chunk_bytes"] = group.leader->chunk_bytes();
    } else {
      json["object_count"] = group.leader->object_count();
    }
  }
  return json;
}

void print_json(const std::string& file_system_id, const ClusterHealth& health,
                const std::vector<Remedy>& remedies) {
  Json json = {{"file_system_id", file_system_id},
               {"map_version", health.map->version()},
               {"feature_version", health.map->feature_version()},
               {"replica_count", health.map->policy().replica_count()},
               {"lost_server_seconds", health.map->policy().lost_server_seconds()},
               {"state", get_cluster_state_name(health)},
               {"problems", describe_problems(health)},
               {"remedies", Json::array()},
               {"coding", encode_coding(health)},
               {"servers", Json::array()},
               {"groups", Json::array()},
               {"moves", Json::array()}};
  for (const ServerHealth& server : health.servers)
    json["servers"].push_back(encode_server(server));
  for (const GroupHealth& group : health.groups) {
    json["groups"].push_back(encode_group(group));
    if (group.placement.has_move()) json["moves"].push_back(encode_move(group));
  }
  for (const auto& [purpose, command] : remedies) {
    json["remedies"].push_back({{"purpose", purpose}, {"command", command}});
  }
  // The path of the config file need not be UTF-8.
  fmt::print("{}\n", json.dump(2, ' ', /*ensure_ascii=*/false, Json::error_handler_t::replace));
}

void print_text(const std::string& file_system_id, const ClusterHealth& health,
                const std::vector<Remedy>& remedies) {
  constexpr const char* kRowFormat =
      "{:>6}  {:<21}  {:<8}  {:<10}  {:<10}  {:>8}  {:>5}  {:>8}  {:>7}\n";
  fmt::print(
      "File system {} is {}: {} of {} groups are fully replicated. Feature version {} is "
      "active.\n\n",
      file_system_id, get_cluster_state_name(health),
      std::ranges::count_if(health.groups, &GroupHealth::is_fully_replicated), health.groups.size(),
      health.map->feature_version());
  fmt::print(kRowFormat, "SERVER", "ADDRESS", "DOMAIN", "STATE", "MEMBERSHIP", "FEATURES", "CORES",
             "REPLICAS", "LEADERS");
  for (const ServerHealth& server : health.servers) {
    fmt::print(kRowFormat, server.info.id(), server.info.address(),
               server.info.failure_domain().empty() ? "-" : server.info.failure_domain(),
               get_health_name(server), get_state_name(server.info.state()),
               server.status.feature_version(), server.status.shard_count(),
               server.status.replicas_size(), server.leader_count);
  }
  fmt::print("\n");
  print_disks(health);
  print_coding(health);
  if (count_moves(health) > 0) fmt::print("\nMoves in progress:\n");
  for (const GroupHealth& group : health.groups) {
    if (group.placement.has_move()) fmt::print("  {}\n", describe_move(group));
  }
  if (const std::vector<std::string> problems = describe_problems(health); !problems.empty()) {
    fmt::print("\nProblems:\n  {}\n", fmt::join(problems, "\n  "));
  }
  if (!remedies.empty()) fmt::print("\nWhat to do:\n");
  for (const auto& [purpose, command] : remedies) fmt::print("  {}:\n    {}\n", purpose, command);
}

std::string describe_progress(const ClusterHealth& health) {
  const auto degraded_count =
      std::ranges::count_if(health.groups, std::not_fn(&GroupHealth::is_fully_replicated));
  const auto changing_count = std::ranges::count_if(health.servers, [](const ServerHealth& server) {
    return server.info.state() == proto::ServerInfo::JOINING ||
           server.info.state() == proto::ServerInfo::REMOVING;
  });
  if (health.groups.empty()) return "no server supplied the cluster map";
  if (health.has_pending_feature_version()) return "the feature version is pending";
  if (degraded_count == 0 && changing_count == 0 && count_moves(health) == 0) {
    const auto unlisted_count = std::ranges::count_if(
        health.groups, std::bind_front(&ClusterHealth::awaits_fragment_listing, &health));
    if (unlisted_count == 0) return "";
    return fmt::format("{} groups are comparing their fragments with the disks", unlisted_count);
  }
  if (std::string shortage = describe_space_shortage(health); !shortage.empty()) return shortage;
  return fmt::format(
      "{} groups lack a replica or a fragment, {} moves are in progress, {} servers are joining or "
      "leaving",
      degraded_count, count_moves(health), changing_count);
}

int print_status(const StatusArguments& arguments) {
  const client::ClientConfig config = client::load_client_config(arguments.config_path);
  const ClusterHealth health =
      arguments.should_wait ? wait_for_cluster(config, arguments.timeout_seconds, describe_progress)
                            : confirm_cluster_health(config);
  const std::string file_system_id = format_config_id(to_underlying(config.file_system));
  (arguments.is_json ? print_json : print_text)(file_system_id, health,
                                                list_remedies(health, arguments.config_path));
  const bool is_healthy = health.is_fully_replicated() && !health.map->awaits_tree_repair() &&
                          !lacks_disk_space(health);
  return is_healthy ? kExitSuccess : kExitFailure;
}

}  // namespace

void add_status_command(CLI::App& app) {
  const auto arguments = std::make_shared<StatusArguments>();
  CLI::App& command = *app.add_subcommand(
      "status", "Show servers and groups; exit status 0 only if every group is fully replicated");
  add_config_option(command, arguments->config_path);
  add_json_flag(command, arguments->is_json);
  command.add_flag("--wait", arguments->should_wait,
                   "First wait until every group is fully replicated and no replica is moving");
  add_timeout_option(command, arguments->timeout_seconds, "How long --wait waits");
  set_examples(command, {"tetherfs status --config cluster/admin.toml",
                         "tetherfs status --config cluster/admin.toml --json | jq .problems"});
  set_action(command, [arguments] { return print_status(*arguments); });
}

}  // namespace tetherfs::cli
