#include <algorithm>
#include <memory>
#include <string>
#include <vector>

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/membership.h"
#include "cli/options.h"
#include "protocol/cluster_map.h"

namespace tetherfs::cli {
namespace {

bool depends_on_server(const GroupHealth& group, std::uint32_t server) {
  if (!group.leader) return protocol::has_replica_on(group.placement, ServerId{server});
  const auto& voters = group.leader->membership().voters();
  const auto other_count =
      std::ssize(group.caught_up_servers) - std::ranges::count(group.caught_up_servers, server);
  // The other replicas may still be fetching chunks from it.
  const bool has_only_copies = group.in_sync_servers == std::vector{server};
  return group.leader->leader() == server || has_only_copies ||
         (absl::c_linear_search(voters, server) && 2 * other_count <= voters.size());
}

std::string describe_drain_progress(const ClusterHealth& health, std::uint32_t server,
                                    std::uint64_t map_version) {
  if (std::string progress = describe_map_distribution(health, map_version); !progress.empty())
    return progress;
  const proto::ServerInfo* info = protocol::find_server(*health.map, ServerId{server});
  if (info != nullptr && info->state() == proto::ServerInfo::ACTIVE) {
    throw SetupError(fmt::format("server {} was restarted or undrained during the drain", server));
  }
  const auto group_count = std::ranges::count_if(
      health.groups, [&](const GroupHealth& group) { return depends_on_server(group, server); });
  return group_count == 0 ? "" : fmt::format("{} groups still need server {}", group_count, server);
}

int drain_server(const MembershipArguments& arguments) {
  const client::ClientConfig config = client::load_client_config(arguments.config_path);
  proto::MembershipRequest request;
  request.set_drain_server(arguments.server);
  const proto::ClusterMap map = change_membership(
      config, request, fmt::format("drain server {}", arguments.server), arguments.timeout_seconds);
  wait_for_cluster(config, arguments.timeout_seconds, [&](const ClusterHealth& health) {
    return describe_drain_progress(health, arguments.server, map.version());
  });
  print_outcome(arguments, map,
                fmt::format("Server {} is drained and can be stopped.", arguments.server));
  return kExitSuccess;
}

int undrain_server(const MembershipArguments& arguments) {
  const client::ClientConfig config = client::load_client_config(arguments.config_path);
  proto::MembershipRequest request;
  request.set_undrain_server(arguments.server);
  const proto::ClusterMap map =
      change_membership(config, request, fmt::format("undrain server {}", arguments.server),
                        arguments.timeout_seconds);
  wait_for_cluster(config, arguments.timeout_seconds, [&](const ClusterHealth& health) {
    return describe_map_distribution(health, map.version());
  });
  const proto::ServerInfo* server = protocol::find_server(map, ServerId{arguments.server});
  print_outcome(arguments, map,
                fmt::format("Server {} is {}.", arguments.server,
                            server == nullptr ? "removed" : get_state_name(server->state())));
  return kExitSuccess;
}

CLI::App& add_command(CLI::App& app, const char* name, const char* description,
                      int (*action)(const MembershipArguments&)) {
  const auto arguments = std::make_shared<MembershipArguments>();
  CLI::App& command = *app.add_subcommand(name, description);
  add_membership_options(command, *arguments);
  add_server_argument(command, *arguments);
  set_action(command, [arguments, action] { return action(*arguments); });
  return command;
}

}  // namespace

void add_drain_command(CLI::App& app) {
  set_examples(
      add_command(app, "drain",
                  "Move leadership off server I, and wait until it can stop without a stall",
                  drain_server),
      {"tetherfs drain --config admin.toml 2 && ssh fs2 systemctl restart tetherfs-server@2"});
  set_examples(
      add_command(app, "undrain", "Let server I lead again after a drain or an unfinished removal",
                  undrain_server),
      {"tetherfs undrain --config admin.toml 2"});
}

}  // namespace tetherfs::cli
