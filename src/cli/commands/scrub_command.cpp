#include <algorithm>
#include <chrono>
#include <map>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "cli/admin_connection.h"
#include "cli/cluster_health.h"
#include "cli/commands.h"
#include "cli/membership.h"
#include "cli/options.h"
#include "control/digest_comparison.h"
#include "control/membership_change.h"
#include "protocol/cluster_map.h"
#include "rpc/routing/router.h"

namespace tetherfs::cli {
namespace {

struct ScrubStart {
  LogIndex index = 0;  // Of the scrub entry.
  proto::Divergence divergence;
};

// By group.
using ScrubIndexes = std::map<std::uint32_t, ScrubStart>;

constexpr runtime::Duration kStartTimeout = std::chrono::seconds(10);

struct ScrubArguments {
  std::filesystem::path config_path;
  double timeout_seconds = kMaxTimeoutSeconds;
  bool is_json = false;
};

struct ScrubReport {
  std::size_t group_count = 0;
  std::size_t running_group_count = 0;
  std::uint64_t chunk_file_count = 0;
  std::uint64_t verified_file_count = 0;
  std::uint64_t defective_file_count = 0;
  std::uint64_t unrepaired_file_count = 0;
  std::uint64_t skipped_fragment_count = 0;
  std::vector<std::string> rebuilt_replicas;
  std::vector<std::string> problems;
};

// A server that rebuilds its store restarts, and may then repeat the scrub without finding
// corruption. Its status therefore has to be compared across polls.
class ServerHistory {
 public:
  void add_poll(const ClusterHealth& health) {
    for (const ServerHealth& server : health.servers) {
      if (server.error) continue;
      const std::uint32_t id = server.info.id();
      const std::uint64_t start_id = server.status.start_id();
      if (start_ids_.try_emplace(id, start_id).first->second != start_id) {
        problems_.try_emplace(
            id, "restarted during the scrub, as it does to rebuild a corrupt store; see its log");
      }
      if (server.status.has_store_corruption())
        problems_[id] = "has found corruption in its store; tetherfs status shows the rebuild";
    }
  }

  // By server.
  [[nodiscard]] const std::map<std::uint32_t, std::string>& get_problems() const {
    return problems_;
  }

 private:
  std::map<std::uint32_t, std::uint64_t> start_ids_;  // By server, at its first answer.
  std::map<std::uint32_t, std::string> problems_;
};

Task<Result<ScrubIndexes>> start_scrubs(AdminConnection& connection, rpc::SharedClusterMap map) {
  rpc::Router router(connection.loop, connection.pool, map);
  ScrubIndexes indexes;
  for (const proto::GroupPlacement* group : protocol::list_groups(*map)) {
    proto::Request request;
    request.set_group(group->group());
    request.mutable_scrub();
    const Result<proto::Response> response =
        co_await router.call(request, connection.loop.get_monotonic_time() + kStartTimeout);
    if (!response) co_return response.error();
    indexes[group->group()] = {response->scrub().index(), group->divergence()};
  }
  co_return indexes;
}

const proto::ReplicaStatus* find_replica(const ClusterHealth& health, std::uint32_t server_id,
                                         std::uint32_t group) {
  const ServerHealth* server = health.find_server(ServerId{server_id});
  if (server == nullptr) return nullptr;
  const auto& replicas = server->status.replicas();
  const auto replica = std::ranges::find(replicas, group, &proto::ReplicaStatus::group);
  return replica == replicas.end() ? nullptr : &*replica;
}

// Returns true while the replica has work left.
bool add_replica(const proto::ReplicaStatus& replica, std::uint64_t coded_chunk_count,
                 ScrubReport& report) {
  const proto::ScrubStatus& scrub = replica.scrub();
  const proto::StripeTotals& stripes = replica.coding().totals();
  report.chunk_file_count += replica.chunk_count() -
                             std::min(replica.chunk_count(), coded_chunk_count) +
                             stripes.fragment_count();
  report.verified_file_count += scrub.verified_chunk_count() + scrub.verified_fragment_count();
  report.defective_file_count += scrub.defective_chunk_count() + scrub.defective_fragment_count();
  report.skipped_fragment_count += scrub.skipped_fragment_count();
  report.unrepaired_file_count +=
      replica.missing_chunk_count() + replica.coding().missing_fragment_count();
  return !replica.scrub().has_digest() || replica.scrub().is_verifying_chunks();
}

void add_group(const ClusterHealth& health, const GroupHealth& group, const ScrubStart& start,
               const ServerHistory& history, ScrubReport& report) {
  const std::string name = control::describe_group(group.placement.group());
  const LogIndex index = start.index;
  const std::uint32_t rebuilt_server =
      control::find_rebuilt_server(start.divergence, group.placement.divergence(), index);
  if (rebuilt_server != 0) {
    report.rebuilt_replicas.push_back(fmt::format("{} on server {}", name, rebuilt_server));
  }
  const proto::CodingStatus coding = group.leader ? group.leader->coding() : proto::CodingStatus();
  if (coding.offline_fragment_count() > 0) {
    report.problems.push_back(
        fmt::format("{} fragments of {} were not scrubbed: their disks or servers are down",
                    coding.offline_fragment_count(), name));
  }
  bool is_running = rebuilt_server != 0 && group.placement.has_move();
  for (const std::uint32_t server : group.placement.servers()) {
    const proto::ReplicaStatus* replica = find_replica(health, server, group.placement.group());
    if (server == rebuilt_server || history.get_problems().contains(server)) continue;
    if (replica != nullptr && replica->scrub().index() >= index) {
      is_running |= add_replica(*replica, coding.totals().chunk_count(), report);
    } else if (replica != nullptr && replica->applied_index() < index) {
      is_running = true;
    } else {
      report.problems.push_back(
          fmt::format("{} on server {} was not scrubbed: it is down, or was restarted or replaced",
                      name, server));
    }
  }
  for (const std::uint32_t server : group.digests.diverged_servers) {
    is_running |= server != rebuilt_server;
    report.problems.push_back(fmt::format("{} on server {} has diverged", name, server));
  }
  if (group.digests.has_conflict) {
    report.problems.push_back(fmt::format(
        "the digests of {} differ and none has a majority, so nothing is rebuilt", name));
  }
  ++report.group_count;
  if (is_running) ++report.running_group_count;
}

ScrubReport make_report(const ClusterHealth& health, const ScrubIndexes& indexes,
                        const ServerHistory& history) {
  ScrubReport report;
  for (const auto& [server, problem] : history.get_problems())
    report.problems.push_back(fmt::format("server {} {}", server, problem));
  for (const GroupHealth& group : health.groups) {
    const auto index = indexes.find(group.placement.group());
    if (index != indexes.end()) add_group(health, group, index->second, history, report);
  }
  if (report.skipped_fragment_count > 0) {
    report.problems.push_back(
        fmt::format("{} fragments were skipped, because their disks or servers did not answer",
                    report.skipped_fragment_count));
  }
  if (report.unrepaired_file_count > 0) {
    report.problems.push_back(fmt::format(
        "{} chunk files are not repaired; the servers keep trying", report.unrepaired_file_count));
  }
  return report;
}

// A chunk without an intact copy is never repaired, so the wait ends when repairs stop progressing.
ScrubReport wait_for_scrubs(const client::ClientConfig& config, const ScrubIndexes& indexes,
                            ServerHistory& history, double timeout_seconds) {
  using Clock = std::chrono::steady_clock;
  constexpr auto kRepairTimeout = std::chrono::seconds(15);
  ScrubReport report;
  Clock::time_point progress_time = Clock::now();
  wait_for_cluster(config, timeout_seconds, [&](const ClusterHealth& health) -> std::string {
    if (health.groups.empty()) return "no server supplied the cluster map";
    history.add_poll(health);
    const ScrubReport previous = std::exchange(report, make_report(health, indexes, history));
    if (report.running_group_count > 0 ||
        report.unrepaired_file_count != previous.unrepaired_file_count) {
      progress_time = Clock::now();
    }
    if (report.running_group_count > 0) {
      return fmt::format("{} of {} groups are done; {} of {} chunk files are verified",
                         report.group_count - report.running_group_count, report.group_count,
                         report.verified_file_count, report.chunk_file_count);
    }
    if (report.unrepaired_file_count == 0 || Clock::now() > progress_time + kRepairTimeout)
      return "";
    return fmt::format("repairing {} chunk files", report.unrepaired_file_count);
  });
  return report;
}

void print_report(const ScrubReport& report, bool is_json) {
  if (is_json) {
    const nlohmann::ordered_json json = {{"group_count", report.group_count},
                                         {"verified_chunk_files", report.verified_file_count},
                                         {"defective_chunk_files", report.defective_file_count},
                                         {"unrepaired_chunk_files", report.unrepaired_file_count},
                                         {"rebuilt_replicas", report.rebuilt_replicas},
                                         {"problems", report.problems}};
    return fmt::print("{}\n", json.dump(2));
  }
  fmt::print(
      "Scrubbed {} groups and {} chunk files: {} files were corrupt or absent, {} are not "
      "repaired.\n",
      report.group_count, report.verified_file_count, report.defective_file_count,
      report.unrepaired_file_count);
  for (const std::string& replica : report.rebuilt_replicas) {
    fmt::print("Rebuilt the diverged replica of {}.\n", replica);
  }
  if (!report.problems.empty()) fmt::print("Problems:\n  {}\n", fmt::join(report.problems, "\n  "));
}

int run_scrub(const ScrubArguments& arguments) {
  const client::ClientConfig config = client::load_client_config(arguments.config_path);
  const auto map = std::make_shared<const proto::ClusterMap>(
      fetch_cluster_map(config, arguments.timeout_seconds));
  ServerHistory history;
  history.add_poll(collect_cluster_health(config));
  AdminConnection connection(config);
  const Result<ScrubIndexes> indexes = connection.run_task(start_scrubs(connection, map));
  if (indexes.has_error(Error::kNotPermitted)) {
    throw SetupError("this command needs the admin key; use admin.toml");
  }
  if (!indexes) throw UnavailableError("a group has no leader; see tetherfs status");
  const ScrubReport report = wait_for_scrubs(config, *indexes, history, arguments.timeout_seconds);
  print_report(report, arguments.is_json);
  return report.problems.empty() ? kExitSuccess : kExitFailure;
}

}  // namespace

void add_scrub_command(CLI::App& app) {
  const auto arguments = std::make_shared<ScrubArguments>();
  CLI::App& command = *app.add_subcommand(
      "scrub", "Verify all chunk files and compare all replicas now, and repair what differs");
  add_config_option(command, arguments->config_path, "Admin config file");
  add_timeout_option(command, arguments->timeout_seconds,
                     "How long to wait; the scrub continues on the servers");
  add_json_flag(command, arguments->is_json);
  set_examples(command, {"tetherfs scrub --config admin.toml"});
  set_action(command, [arguments] { return run_scrub(*arguments); });
}

}  // namespace tetherfs::cli
