#include <filesystem>
#include <memory>
#include <optional>
#include <string>

#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/membership.h"
#include "cli/options.h"
#include "control/placement/placement.h"
#include "control/placement/topology.h"

namespace tetherfs::cli {
namespace {

struct ConfigureArguments {
  std::filesystem::path config_path;
  std::optional<std::uint32_t> lost_server_seconds;
  std::optional<std::uint32_t> replica_count;
  std::string leases;
};

void set_lost_server_seconds(const client::ClientConfig& config, std::uint32_t seconds) {
  proto::MembershipRequest request;
  request.set_lost_server_seconds(seconds);
  const proto::ClusterMap map =
      change_membership(config, request, "configure the cluster", kMaxTimeoutSeconds);
  fmt::print("A server is lost after {} s.\n", map.policy().lost_server_seconds());
}

void raise_replica_count(const client::ClientConfig& config, std::uint32_t replica_count) {
  proto::MembershipRequest request;
  request.set_replica_count(replica_count);
  const proto::ClusterMap map =
      change_membership(config, request, "change the replica count", kMaxTimeoutSeconds);
  fmt::print("Each group grows to {} replicas. `status --wait` returns when they are copied.\n",
             control::get_group_size(map));
  if (control::get_group_size(map) < replica_count) {
    print_error(fmt::format("warning: {0} replicas need {0} failure domains; run add-server",
                            replica_count));
  }
}

void set_leases(const client::ClientConfig& config, const std::string& setting) {
  proto::MembershipRequest request;
  request.set_are_leases_disabled(setting == "off");
  const proto::ClusterMap map =
      change_membership(config, request, "turn leases " + setting, kMaxTimeoutSeconds);
  fmt::print("Leases are {}.\n", map.are_leases_disabled() ? "off" : "on");
}

int configure_cluster(const ConfigureArguments& arguments) {
  const client::ClientConfig config = client::load_client_config(arguments.config_path);
  if (arguments.lost_server_seconds)
    set_lost_server_seconds(config, *arguments.lost_server_seconds);
  if (arguments.replica_count) raise_replica_count(config, *arguments.replica_count);
  if (!arguments.leases.empty()) set_leases(config, arguments.leases);
  return kExitSuccess;
}

}  // namespace

void add_configure_command(CLI::App& app) {
  const auto arguments = std::make_shared<ConfigureArguments>();
  CLI::App& command = *app.add_subcommand("configure", "Change a setting of a running cluster");
  add_config_option(command, arguments->config_path, "Admin config file");
  CLI::App& settings = *command.add_option_group("Settings");
  settings.require_option();
  settings
      .add_option("--lost-server-seconds", arguments->lost_server_seconds,
                  "How long a server may be unreachable before its replicas are replaced")
      ->type_name("N");
  settings
      .add_option("--replicas", arguments->replica_count,
                  "Replicas of each group, from 3 to 5; the count can only rise")
      ->check(CLI::Range(control::kDefaultReplicaCount, control::kMaxReplicaCount).description(""))
      ->type_name("N");
  settings
      .add_option("--leases", arguments->leases,
                  "Whether leaders and client caches use leases, which assume bounded clock drift")
      ->check(CLI::IsMember({"on", "off"}));
  set_examples(command, {"tetherfs configure --config admin.toml --lost-server-seconds 600",
                         "tetherfs configure --config admin.toml --replicas 3",
                         "tetherfs configure --config admin.toml --leases off"});
  set_action(command, [arguments] { return configure_cluster(*arguments); });
}

}  // namespace tetherfs::cli
