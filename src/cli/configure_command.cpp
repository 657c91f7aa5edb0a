#include <filesystem>
#include <memory>

#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/membership.h"
#include "cli/options.h"

namespace tetherfs::cli {
namespace {

struct ConfigureArguments {
  std::filesystem::path config_path;
  std::uint32_t lost_server_seconds = 0;
};

int configure_cluster(const ConfigureArguments& arguments) {
  proto::MembershipRequest request;
  request.set_lost_server_seconds(arguments.lost_server_seconds);
  const proto::ClusterMap map =
      change_membership(client::load_client_config(arguments.config_path), request,
                        "configure the cluster", kMaxTimeoutSeconds);
  fmt::print("A server is lost after {} s.\n", map.policy().lost_server_seconds());
  return kExitSuccess;
}

}  // namespace

void add_configure_command(CLI::App& app) {
  const auto arguments = std::make_shared<ConfigureArguments>();
  CLI::App& command = *app.add_subcommand("configure", "Change a setting of a running cluster");
  add_config_option(command, arguments->config_path, "Admin config file");
  command
      .add_option("--lost-server-seconds", arguments->lost_server_seconds,
                  "How long a server may be unreachable before its replicas are replaced")
      ->required()
      ->type_name("N");
  set_examples(command, {"tetherfs configure --config admin.toml --lost-server-seconds 600"});
  set_action(command, [arguments] { return configure_cluster(*arguments); });
}

}  // namespace tetherfs::cli
