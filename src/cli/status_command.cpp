#include <algorithm>
#include <filesystem>
#include <memory>
#include <string>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "base/config_file.h"
#include "cli/cluster_health.h"
#include "cli/commands.h"
#include "cli/options.h"
#include "client/config.h"

namespace tetherfs::cli {
namespace {

using Json = nlohmann::ordered_json;

struct StatusArguments {
  std::filesystem::path config_path;
  bool is_json = false;
};

// For a GroupHealth or a ClusterHealth.
const char* get_state_name(const auto& health) {
  if (health.is_fully_replicated()) return "healthy";
  return health.is_available() ? "degraded" : "unavailable";
}

const char* get_state_name(const ServerHealth& server) { return server.error ? "down" : "up"; }

Json encode_server(const ServerHealth& server) {
  const auto& counters = server.status.counters();
  return {{"id", server.info.id()},
          {"address", server.info.address()},
          {"failure_domain", server.info.failure_domain()},
          {"state", get_state_name(server)},
          {"cores", server.status.shard_count()},
          {"replica_count", server.status.replicas_size()},
          {"leader_count", server.leader_count},
          {"missing_chunk_count", server.missing_chunk_count},
          {"cpu_microseconds", server.status.process_cpu_microseconds()},
          {"counters", std::map<std::string, std::uint64_t>(counters.begin(), counters.end())}};
}

const char* get_kind_name(GroupId group) {
  if (is_partition(group)) return "partition";
  return is_chunk_group(group) ? "chunk" : "control";
}

Json encode_group(const GroupHealth& group) {
  const GroupId id{group.placement.group()};
  Json json = {{"id", group.placement.group()},
               {"kind", get_kind_name(id)},
               {"state", get_state_name(group)},
               {"servers", group.placement.servers()},
               {"in_sync_servers", group.in_sync_servers},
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

void print_json(const std::string& file_system_id, const ClusterHealth& health) {
  Json json = {{"file_system_id", file_system_id}, {"map_version", health.map_version},
               {"state", get_state_name(health)},  {"problems", describe_problems(health)},
               {"servers", Json::array()},         {"groups", Json::array()}};
  for (const ServerHealth& server : health.servers)
    json["servers"].push_back(encode_server(server));
  for (const GroupHealth& group : health.groups) json["groups"].push_back(encode_group(group));
  fmt::print("{}\n", json.dump(2));
}

void print_text(const std::string& file_system_id, const ClusterHealth& health) {
  constexpr const char* kRowFormat = "{:>6}  {:<21}  {:<5}  {:>5}  {:>8}  {:>7}\n";
  fmt::print("File system {} is {}: {} of {} groups are fully replicated.\n\n", file_system_id,
             get_state_name(health),
             std::ranges::count_if(health.groups, &GroupHealth::is_fully_replicated),
             health.groups.size());
  fmt::print(kRowFormat, "SERVER", "ADDRESS", "STATE", "CORES", "REPLICAS", "LEADERS");
  for (const ServerHealth& server : health.servers) {
    fmt::print(kRowFormat, server.info.id(), server.info.address(), get_state_name(server),
               server.status.shard_count(), server.status.replicas_size(), server.leader_count);
  }
  if (const std::vector<std::string> problems = describe_problems(health); !problems.empty()) {
    fmt::print("\nProblems:\n  {}\n", fmt::join(problems, "\n  "));
  }
}

int print_status(const StatusArguments& arguments) {
  const client::ClientConfig config = client::load_client_config(arguments.config_path);
  const ClusterHealth health = collect_cluster_health(config);
  const std::string file_system_id = format_config_id(to_underlying(config.file_system));
  (arguments.is_json ? print_json : print_text)(file_system_id, health);
  return health.is_fully_replicated() ? kExitSuccess : kExitFailure;
}

}  // namespace

void add_status_command(CLI::App& app) {
  const auto arguments = std::make_shared<StatusArguments>();
  CLI::App& command = *app.add_subcommand(
      "status", "Show servers and groups; exit status 0 only if every group is fully replicated");
  add_config_option(command, arguments->config_path);
  add_json_flag(command, arguments->is_json);
  set_examples(command, {"tetherfs status --config cluster/admin.toml",
                         "tetherfs status --config cluster/admin.toml --json | jq .problems"});
  set_action(command, [arguments] { return print_status(*arguments); });
}

}  // namespace tetherfs::cli
