#include <algorithm>
#include <chrono>
#include <memory>
#include <string>

#include <fmt/format.h>

#include "base/units.h"
#include "cli/coding_report.h"
#include "cli/commands.h"
#include "cli/membership.h"
#include "cli/options.h"
#include "protocol/cluster_map.h"

namespace tetherfs::cli {
namespace {

using Clock = std::chrono::steady_clock;

// The target of a finished move needs time to release the space of its compactions.
constexpr std::chrono::seconds kSpaceTimeout(10);

std::string describe_removal_progress(const ClusterHealth& health, ServerId server,
                                      std::uint64_t map_version) {
  const proto::ServerInfo* info = protocol::find_server(*health.map, server);
  if (health.map->version() < map_version || info == nullptr) {
    return describe_map_distribution(health, std::max(map_version, health.map->version()));
  }
  if (info->state() != proto::ServerInfo::REMOVING) {
    throw SetupError(fmt::format("the removal of server {} was withdrawn", info->id()));
  }
  int replica_count = 0;
  std::uint64_t byte_count = 0;
  for (const GroupHealth& group : health.groups) {
    if (!protocol::has_replica_on(group.placement, server)) continue;
    ++replica_count;
    byte_count += group.leader ? group.leader->stored_bytes() : 0;
  }
  if (replica_count == 0 && health.map->coding().has_code()) {
    const std::vector<std::string> problems = describe_coding_problems(health);
    return fmt::format("server {} has no replica left; {} fragments have yet to be replaced{}{}",
                       info->id(), sum_coding_status(health).repair().remaining_count(),
                       problems.empty() ? "" : "; ", fmt::join(problems, "; "));
  }
  return fmt::format("server {} has {} replicas with {} MiB left; {} moves are in progress",
                     info->id(), replica_count, byte_count / kMebibyte, count_moves(health));
}

ClusterHealth wait_for_removal(const client::ClientConfig& config,
                               const MembershipArguments& arguments, std::uint64_t map_version) {
  Clock::time_point space_deadline = Clock::now() + kSpaceTimeout;
  return wait_for_cluster(config, arguments.timeout_seconds, [&](const ClusterHealth& health) {
    std::string progress =
        describe_removal_progress(health, ServerId{arguments.server}, map_version);
    std::string shortage = describe_space_shortage(health);
    if (progress.empty() || shortage.empty()) {
      space_deadline = Clock::now() + kSpaceTimeout;
      return progress;
    }
    if (Clock::now() < space_deadline) return shortage;
    throw UnavailableError(
        fmt::format("the removal of server {} stays pending: {}", arguments.server, shortage));
  });
}

// A server that does not answer may be the one that knows of a lost chunk.
const char* get_directory_advice(const ClusterHealth& health) {
  const bool may_lack_chunks = std::ranges::any_of(health.servers, [](const ServerHealth& server) {
    return server.error || server.missing_chunk_count > 0 ||
           std::ranges::any_of(server.status.replicas(),
                               &proto::ReplicaStatus::is_reconciling_chunks);
  });
  return may_lack_chunks ? "Keep its directory and key until `tetherfs status` succeeds: it may "
                           "have the only copies of some chunks."
                         : "Stop it and delete its directory.";
}

int remove_server(const MembershipArguments& arguments) {
  const client::ClientConfig config = client::load_client_config(arguments.config_path);
  proto::MembershipRequest request;
  request.set_remove_server(arguments.server);
  const std::uint64_t map_version =
      change_membership(config, request, fmt::format("remove server {}", arguments.server),
                        arguments.timeout_seconds)
          .version();
  const ClusterHealth health = wait_for_removal(config, arguments, map_version);
  print_outcome(
      arguments, *health.map,
      fmt::format("Server {} is removed. {}", arguments.server, get_directory_advice(health)));
  return kExitSuccess;
}

}  // namespace

void add_remove_server_command(CLI::App& app) {
  const auto arguments = std::make_shared<MembershipArguments>();
  arguments->timeout_seconds = kMaxTimeoutSeconds;
  CLI::App& command = *app.add_subcommand(
      "remove-server",
      "Move every replica off server I, which may be dead, and remove it from the cluster");
  add_membership_options(command, *arguments);
  add_server_argument(command, *arguments);
  set_examples(command, {"tetherfs remove-server --config admin.toml 2"});
  set_action(command, [arguments] { return remove_server(*arguments); });
}

}  // namespace tetherfs::cli
