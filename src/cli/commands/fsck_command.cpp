#include <chrono>
#include <filesystem>
#include <memory>
#include <optional>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/options.h"
#include "cli/snapshots/snapshot_report.h"
#include "client/config.h"
#include "client/snapshots/snapshot_requests.h"
#include "protocol/cluster_map.h"
#include "protocol/tree_snapshots.h"
#include "rpc/connections/connection_pool.h"
#include "rpc/routing/router.h"
#include "runtime/epoll_event_loop.h"
#include "runtime/net/tcp_network.h"
#include "runtime/task_scope.h"
#include "verify/fsck.h"

namespace tetherfs::cli {
namespace {

using Json = nlohmann::ordered_json;

struct FsckArguments {
  std::filesystem::path config_path;
  bool is_json = false;
  double timeout_seconds = 30;
  std::optional<std::string> snapshot_name;
};

struct Conclusion {
  const char* state;
  int exit_status;
};

// Only the control group can confirm that the Router's map lists every partition.
Task<verify::FsckReport> check_all_partitions(runtime::EventLoop& loop, rpc::Router& router,
                                              const verify::FsckOptions& options) {
  while (true) {
    const rpc::SharedClusterMap map = router.get_cluster_map();
    verify::FsckReport report = co_await verify::run_fsck(loop, router, *map, options);
    if (!report.unavailable_groups.empty()) co_return report;
    if (!co_await router.fetch_current_map(loop.get_monotonic_time() + options.request_timeout)) {
      report.unavailable_groups.push_back(kControlGroup);
    }
    if (!protocol::lacks_groups_of(*map, *router.get_cluster_map())) co_return report;
  }
}

// Gives Error::kNotFound unless the snapshot `name` exists from the start of the check to its end.
Task<Result<verify::FsckReport>> check_snapshot(runtime::EventLoop& loop, rpc::Router& router,
                                                verify::FsckOptions options, std::string name) {
  const auto make_deadline = [&] { return loop.get_monotonic_time() + options.request_timeout; };
  const auto before =
      co_await client::list_snapshots(router, /*includes_usage=*/false, make_deadline());
  if (!before) co_return before.error();
  const proto::TreeSnapshot* snapshot = protocol::find_tree_snapshot(before->catalog(), name);
  if (snapshot == nullptr) co_return Error::kNotFound;
  options.snapshot = *snapshot;
  verify::FsckReport report = co_await check_all_partitions(loop, router, options);
  if (report.is_consistent()) co_return report;
  const auto after =
      co_await client::list_snapshots(router, /*includes_usage=*/true, make_deadline());
  if (!after) co_return report;
  snapshot = protocol::find_tree_snapshot(after->catalog(), name);
  if (snapshot == nullptr || snapshot->id() != options.snapshot->id()) co_return Error::kNotFound;
  if (snapshot->state() == proto::TreeSnapshot::DAMAGED) co_return Error::kSnapshotDamaged;
  co_return report;
}

Task<void> check_and_stop(runtime::EpollEventLoop& loop, rpc::Router& router,
                          verify::FsckOptions options, std::optional<std::string> snapshot_name,
                          Result<verify::FsckReport>& report) {
  const Result<void> status =
      co_await router.refresh_cluster_map(loop.get_monotonic_time() + options.request_timeout);
  if (status && snapshot_name) {
    report = co_await check_snapshot(loop, router, options, *snapshot_name);
  } else if (status) {
    report = co_await check_all_partitions(loop, router, options);
  } else {
    report = status.error();
  }
  loop.stop();
}

// Fails if no server supplies the placement map.
Result<verify::FsckReport> check_cluster(const FsckArguments& arguments) {
  const client::ClientConfig config = client::load_client_config(arguments.config_path);
  const verify::FsckOptions options{.request_timeout = std::chrono::ceil<runtime::Duration>(
                                        std::chrono::duration<double>(arguments.timeout_seconds))};
  const std::shared_ptr<runtime::TlsContext> key = client::load_key(config);
  if (!key->get_principal().may_read_all_files()) {
    throw SetupError(
        fmt::format("{}: fsck needs a key that does not squash root and has no project",
                    config.key_file.string()));
  }
  runtime::EpollEventLoop loop;
  runtime::TcpNetwork network(loop, key);
  rpc::ConnectionPool pool(loop, network, {.file_system_id = to_underlying(config.file_system)});
  rpc::Router router(loop, pool, rpc::make_seed_map(config.servers));
  Result<verify::FsckReport> report;
  runtime::TaskScope scope;
  loop.post(
      [&] { scope.spawn(check_and_stop(loop, router, options, arguments.snapshot_name, report)); });
  loop.run();
  return report;
}

Conclusion get_conclusion(const verify::FsckReport& report) {
  if (report.is_consistent()) return {"consistent", kExitSuccess};
  if (!report.defects.empty()) return {"inconsistent", kExitFailure};
  if (!report.unreadable_files.empty()) return {"damaged", kExitFailure};
  return {report.has_unconfirmed_cycle ? "unverified" : "unavailable", kExitUnavailable};
}

void print_json(const verify::FsckReport& report) {
  Json json = {{"state", get_conclusion(report).state},
               {"object_count", report.object_count},
               {"directory_count", report.directory_count},
               {"entry_count", report.entry_count},
               {"orphan_count", report.orphan_count},
               {"intent_count", report.intent_count},
               {"incomplete_file_count", report.incomplete_file_count},
               {"allocated_bytes", report.allocated_bytes},
               {"chunk_count", report.chunk_count},
               {"chunk_bytes", report.chunk_bytes},
               {"unreferenced_chunk_count", report.get_unreferenced_chunk_count()},
               {"stripe_count", report.stripe_count},
               {"scan_count", report.scan_count},
               {"changed_count", report.changed_count},
               {"unchecked_usage_count", report.unchecked_usage_count},
               {"unavailable_groups", report.unavailable_groups},
               {"unreadable_files", Json::array()},
               {"defects", Json::array()}};
  for (const verify::Defect& defect : report.defects) {
    // A string, because many JSON readers round integers above 2^53.
    json["defects"].push_back({{"kind", get_name(defect.kind)},
                               {"object", std::to_string(to_underlying(defect.object))},
                               {"description", defect.description}});
  }
  for (const ObjectId file : report.unreadable_files) {
    json["unreadable_files"].push_back(std::to_string(to_underlying(file)));
  }
  fmt::print("{}\n", json.dump(2));
}

void print_text(const verify::FsckReport& report) {
  fmt::print("{}The tree is {}{}.\n", verify::format_report(report), get_conclusion(report).state,
             report.is_consistent() && report.changed_count > 0
                 ? ", apart from the skipped objects, which were not checked"
                 : "");
}

int print_report(const FsckArguments& arguments) {
  const Result<verify::FsckReport> report = check_cluster(arguments);
  if (report.has_error(Error::kNotFound))
    throw std::runtime_error(describe_unknown_snapshot(arguments.snapshot_name.value_or("")));
  if (report.has_error(Error::kSnapshotDamaged))
    throw std::runtime_error(std::string(get_message(report.error())));
  if (!report) {
    print_error(fmt::format("cannot get the placement map from the servers in {}: {}",
                            arguments.config_path.string(), get_message(report.error())));
    return report.has_error(Error::kUnavailable) ? kExitUnavailable : kExitFailure;
  }
  (arguments.is_json ? print_json : print_text)(*report);
  return get_conclusion(*report).exit_status;
}

}  // namespace

void add_fsck_command(CLI::App& app) {
  const auto arguments = std::make_shared<FsckArguments>();
  CLI::App& command = *app.add_subcommand(
      "fsck", "Check the tree online; exit status 0 is consistent, 1 is not, 4 is incomplete");
  add_config_option(command, arguments->config_path);
  add_json_flag(command, arguments->is_json);
  command.add_option("--snapshot", arguments->snapshot_name, "Check this snapshot instead")
      ->type_name("NAME");
  add_timeout_option(command, arguments->timeout_seconds);
  set_examples(command, {"tetherfs fsck --config cluster/admin.toml",
                         "tetherfs fsck --config cluster/admin.toml --json | jq .defects"});
  set_action(command, [arguments] { return print_report(*arguments); });
}

}  // namespace tetherfs::cli
