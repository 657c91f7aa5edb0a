#include "cli/readmission.h"

#include <algorithm>
#include <string>

#include <fmt/format.h>

#include "cli/membership.h"
#include "cli/options.h"
#include "control/membership_change.h"
#include "protocol/cluster_map.h"

namespace tetherfs::cli {
namespace {

// The removed servers that have listed fragments, which only a restore can cause.
struct FragmentServers {
  std::vector<proto::ServerInfo> running_servers;
  std::set<std::uint32_t> silent_servers;
  bool is_rebuild_impossible = false;
};

FragmentServers find_fragment_servers(const ClusterHealth& health,
                                      const std::set<std::uint32_t>& lost_servers) {
  FragmentServers result;
  for (const control::GroupHealth& group : health.groups) {
    if (!group.leader) continue;
    const proto::CodingStatus& coding = group.leader->coding();
    for (const std::uint32_t id : coding.occupied_servers()) {
      if (!protocol::is_server_removed(*health.map, ServerId{id}) || lost_servers.contains(id))
        continue;
      result.silent_servers.insert(id);
      result.is_rebuild_impossible |=
          coding.lost_stripe_count() > 0 || coding.lacks_repair_targets();
    }
  }
  for (const ServerHealth& server : health.removed_servers) {
    if (server.error || server.follows_other_history) continue;
    if (result.silent_servers.erase(server.info.id()) > 0)
      result.running_servers.push_back(server.info);
  }
  return result;
}

// Returns "" once the leaders report their fragments, and can read those of readmitted servers.
std::string describe_report_delay(const ClusterHealth& health) {
  if (health.groups.empty()) return "no server supplies the cluster map";
  for (const control::GroupHealth& group : health.groups) {
    const std::uint32_t id = group.placement.group();
    if (is_chunk_group(GroupId{id}) && !(group.leader && group.leader->has_coding()))
      return fmt::format("waiting until {} reports its fragments", control::describe_group(id));
  }
  const auto is_data_disk = [](const proto::DiskStatus& disk) {
    return disk.record().id() != 0 && disk.has_space();
  };
  for (const ServerHealth& server : health.servers) {
    if (server.info.disks().empty() && std::ranges::any_of(server.status.disks(), is_data_disk))
      return fmt::format("waiting until the map lists the disks of server {}", server.info.id());
  }
  return describe_map_distribution(health, health.map->version());
}

std::string describe_silent_servers(const std::set<std::uint32_t>& ids) {
  return fmt::format(
      "the fragments of the removed server {}; start each from its backup and list it in `servers` "
      "of the config file, or pass --lost-server {} if that data is lost permanently",
      fmt::join(ids, " and server "), fmt::join(ids, " --lost-server "));
}

}  // namespace

void readmit_servers(const client::ClientConfig& config,
                     const std::vector<proto::ServerInfo>& servers, double timeout_seconds) {
  for (const proto::ServerInfo& server : servers) {
    proto::MembershipRequest request;
    *request.mutable_readmit_server() = server;
    const proto::ClusterMap map = change_membership(
        config, request, fmt::format("readmit server {}", server.id()), timeout_seconds);
    wait_for_cluster(config, timeout_seconds, [&](const ClusterHealth& current) {
      return describe_map_distribution(current, map.version());
    });
  }
}

void recover_removed_fragments(const client::ClientConfig& config,
                               const std::set<std::uint32_t>& lost_servers,
                               double timeout_seconds) {
  FragmentServers servers;
  do {
    readmit_servers(config, servers.running_servers, timeout_seconds);
    // The leaders report the result of their last pass, which lacked those servers.
    const bool is_report_outdated = !servers.running_servers.empty();
    wait_for_cluster(config, timeout_seconds, [&](const ClusterHealth& health) -> std::string {
      if (std::string delay = describe_report_delay(health); !delay.empty()) return delay;
      servers = find_fragment_servers(health, lost_servers);
      if (!servers.running_servers.empty() || servers.silent_servers.empty()) return "";
      const std::string description = describe_silent_servers(servers.silent_servers);
      if (!servers.is_rebuild_impossible || is_report_outdated) return "rebuilding " + description;
      throw SetupError(fmt::format(
          "the groups serve, but cannot rebuild {}. Then run the command again", description));
    });
  } while (!servers.running_servers.empty());
}

}  // namespace tetherfs::cli
