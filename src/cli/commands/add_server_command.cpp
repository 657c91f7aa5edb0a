#include <filesystem>
#include <memory>
#include <optional>
#include <string>

#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/membership.h"
#include "cli/options.h"
#include "cli/server_directory.h"

namespace tetherfs::cli {
namespace {

struct AddServerArguments {
  MembershipArguments membership;
  std::string address;
  std::filesystem::path directory;
  std::optional<std::uint32_t> shard_count;
};

int add_server(AddServerArguments& arguments) {
  MembershipArguments& membership = arguments.membership;
  const client::ClientConfig config = client::load_client_config(membership.config_path);
  const ServerFiles files =
      join_cluster(config, parse_server(arguments.address), arguments.directory,
                   arguments.shard_count, membership.timeout_seconds);
  membership.server = to_underlying(files.server);
  const proto::ClusterMap map = fetch_cluster_map(config, membership.timeout_seconds);
  wait_for_map_version(config, map.version(), membership.timeout_seconds);
  print_outcome(membership, map,
                fmt::format("Added server {}. On its machine, run: tetherfs server --config {}",
                            membership.server, files.get_config_path().string()));
  return kExitSuccess;
}

}  // namespace

void add_add_server_command(CLI::App& app) {
  const auto arguments = std::make_shared<AddServerArguments>();
  CLI::App& command = *app.add_subcommand(
      "add-server", "Add a server to the cluster, and create its config, key and data in DIR");
  add_membership_options(command, arguments->membership);
  command.add_option("--address", arguments->address, "The server's address and failure domain")
      ->required()
      ->type_name("HOST:PORT[@DOMAIN]");
  add_cores_option(command, arguments->shard_count);
  command.add_option("DIR", arguments->directory, "A new directory")->required();
  set_examples(command,
               {"tetherfs add-server --config admin.toml --address fs4:7700@rack1 server-4",
                "tetherfs status --config admin.toml --wait"});
  set_action(command, [arguments] { return add_server(*arguments); });
}

}  // namespace tetherfs::cli
