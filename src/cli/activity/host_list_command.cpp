#include <filesystem>
#include <map>
#include <memory>
#include <set>

#include <fmt/core.h>

#include "cli/activity/activity_query.h"
#include "cli/commands.h"
#include "cli/options.h"

namespace tetherfs::cli {
namespace {

using Json = nlohmann::ordered_json;

struct HostListArguments {
  std::filesystem::path config_path;
  bool is_json = false;
};

int list_hosts(const HostListArguments& arguments) {
  std::map<Json, std::set<std::uint32_t>> servers_by_client;
  for (const ShardActivity& shard :
       query_activity(client::load_client_config(arguments.config_path), /*sampling_time=*/{})) {
    for (const proto::ClientDescription& client : shard.reply.clients()) {
      servers_by_client[encode_client(client)].insert(shard.server);
    }
  }
  Json rows = Json::array();
  for (const auto& [client, servers] : servers_by_client) {
    rows.emplace_back(client)["servers"] = servers;
  }
  if (arguments.is_json) {
    fmt::print("{}\n", Json{{"clients", rows}}.dump(2));
  } else if (rows.empty()) {
    fmt::print("No client is connected.\n");
  } else {
    print_table(rows);
  }
  return kExitSuccess;
}

}  // namespace

void add_host_list_command(CLI::App& host_command) {
  const auto arguments = std::make_shared<HostListArguments>();
  CLI::App& command =
      *host_command.add_subcommand("list", "Show the connected mounts and library clients");
  add_config_option(command, arguments->config_path);
  add_json_flag(command, arguments->is_json);
  set_examples(command, {"tetherfs host list --config admin.toml"});
  set_action(command, [arguments] { return list_hosts(*arguments); });
}

}  // namespace tetherfs::cli
