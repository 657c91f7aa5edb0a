#include "cli/remedies.h"

#include <algorithm>
#include <string_view>

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/core.h>

#include "cli/cluster_health.h"
#include "cli/disk_report.h"

namespace tetherfs::cli {
namespace {

namespace fs = std::filesystem;

std::string quote_for_shell(const std::string& word) {
  const auto is_plain = [](char character) {
    return absl::ascii_isalnum(character) ||
           std::string_view("/._-").find(character) != std::string_view::npos;
  };
  if (std::ranges::all_of(word, is_plain)) return word;
  return '\'' + absl::StrReplaceAll(word, {{"'", R"('\'')"}}) + '\'';
}

Remedy describe_start(const proto::ServerInfo& server, const fs::path& config_path) {
  const fs::path directory = fs::absolute(config_path).parent_path();
  std::error_code error;
  // Only `tetherfs cluster start` writes this log.
  if (fs::exists(directory / fmt::format("server-{}/server.log", server.id()), error)) {
    return {"Start the stopped servers",
            "tetherfs cluster start " + quote_for_shell(directory.lexically_normal().string())};
  }
  return {fmt::format("Start server {}, on the machine of {}", server.id(), server.address()),
          fmt::format("systemctl start tetherfs-server@{}", server.id())};
}

}  // namespace

std::vector<Remedy> list_remedies(const ClusterHealth& health, const fs::path& config_path) {
  std::vector<Remedy> remedies;
  const auto add_remedy = [&](Remedy remedy) {
    if (std::ranges::count(remedies, remedy.command, &Remedy::command) == 0)
      remedies.push_back(std::move(remedy));
  };
  const auto add_command = [&](std::string purpose, std::string_view name,
                               const std::string& arguments = "") {
    add_remedy({std::move(purpose), fmt::format("tetherfs {} --config {}{}", name,
                                                quote_for_shell(config_path.string()), arguments)});
  };
  const auto has_server = [&](auto test) { return std::ranges::any_of(health.servers, test); };
  const auto has_group = [&](auto test) { return std::ranges::any_of(health.groups, test); };

  for (const ServerHealth& server : health.servers) {
    const std::uint32_t id = server.info.id();
    if (server.error == Error::kIncompatible) {
      add_remedy({fmt::format("Read why server {} refuses this client, on its machine", id),
                  fmt::format("journalctl -u tetherfs-server@{}", id)});
    } else if (server.error) {
      add_remedy(describe_start(server.info, config_path));
      if (health.is_available()) {
        add_command(fmt::format("Or, if server {} will never return", id), "remove-server",
                    fmt::format(" {}", id));
      }
    } else if (server.status.is_disk_stalled()) {
      add_command(fmt::format("Move the leaders off server {}, and then check its disk", id),
                  "drain", fmt::format(" {}", id));
    }
  }
  if (has_group([](const GroupHealth& group) {
        return !group.is_available() && !group.has_answering_majority();
      })) {
    add_command("If the missing replicas are lost permanently, see what a recovery would discard",
                "force-recovery");
  }
  if (has_server([](const ServerHealth& server) { return server.lost_chunk_count > 0; }) ||
      has_group([](const GroupHealth& group) { return group.digests.has_conflict; })) {
    add_command("Find the affected files", "fsck");
  }
  if (health.map->awaits_tree_repair() && health.is_available()) {
    add_command("Finish the forced recovery, unless it still runs", "force-recovery",
                " --accept-data-loss");
  }
  if (has_server(is_server_full) || !describe_space_shortage(health).empty() ||
      has_group([](const GroupHealth& group) {
        return !group.placement.has_move() &&
               group.placement.servers_size() < group.required_replica_count;
      })) {
    add_command("Add capacity", "add-server", " --address HOST:PORT DIRECTORY");
  }
  if (!health.is_fully_replicated()) {
    add_command("Wait until the replicas have caught up", "status", " --wait");
  }
  return remedies;
}

}  // namespace tetherfs::cli
