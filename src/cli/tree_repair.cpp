#include "cli/tree_repair.h"

#include <chrono>

#include <fmt/format.h>

#include "base/escape.h"
#include "cli/admin_connection.h"
#include "cli/membership.h"
#include "cli/options.h"
#include "protocol/history.h"
#include "verify/fsck/tree_repair.h"

namespace tetherfs::cli {
namespace {

void print_changes(const verify::RepairReport& report, std::FILE* output) {
  for (const std::string& path : report.removed_paths) {
    fmt::print(output, "Undid the rename, link or creation of {}\n", escape_name(path));
  }
  if (!report.removed_paths.empty()) {
    fmt::print(output, "These names are absent now.\n");
  }
  for (const std::string& path : report.reverted_paths) {
    fmt::print(output, "Undid the replacement of {}\n", escape_name(path));
  }
  if (report.removed_entry_count + report.restored_entry_count + report.relocated_count == 0)
    return;
  fmt::print(output, "Repaired the tree: removed {} entries, and restored {}.{}\n",
             report.removed_entry_count, report.restored_entry_count,
             report.relocated_count == 0 ? ""
                                         : fmt::format(" Moved {} to /{}.", report.relocated_count,
                                                       report.lost_and_found_name));
}

}  // namespace

void repair_tree(const client::ClientConfig& config, const rpc::SharedClusterMap& map,
                 double timeout_seconds, std::FILE* output) {
  AdminConnection connection(config);
  rpc::Router router(connection.loop, connection.pool, map);
  const verify::FsckOptions options{.request_timeout = std::chrono::ceil<runtime::Duration>(
                                        std::chrono::duration<double>(timeout_seconds))};
  const verify::RepairReport report =
      connection.run_task(verify::repair_tree(connection.loop, router, *map, options));
  print_changes(report, output);
  if (!report.status) {
    const std::string message =
        fmt::format("cannot repair half-applied operations: {}; run the command again",
                    get_message(report.status.error()));
    if (report.status.has_error(Error::kUnavailable)) throw UnavailableError(message);
    throw SetupError(message);
  }
  if (report.has_unconfirmed_cycle) {
    throw SetupError(
        "the groups serve, but clients keep renaming directories that appear to form a cycle; "
        "pause the clients, and run the command again");
  }
  if (!map->awaits_tree_repair()) return;
  proto::MembershipRequest request;
  request.set_finish_tree_repair(protocol::get_history_id(map->history()));
  const proto::ClusterMap repaired_map =
      change_membership(config, request, "record the end of the repair", timeout_seconds);
  // A server with the previous map would make `status` report an unfinished repair.
  wait_for_cluster(config, timeout_seconds, [&](const ClusterHealth& health) {
    return describe_map_distribution(health, repaired_map.version());
  });
}

}  // namespace tetherfs::cli
