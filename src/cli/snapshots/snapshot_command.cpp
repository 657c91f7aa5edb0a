#include <algorithm>
#include <chrono>
#include <memory>
#include <stdexcept>
#include <string>
#include <utility>

#include <fmt/format.h>

#include "base/escape.h"
#include "cli/commands.h"
#include "cli/options.h"
#include "cli/partition_caller.h"
#include "cli/projects/time_argument.h"
#include "cli/snapshots/snapshot_report.h"
#include "cli/snapshots/snapshot_session.h"
#include "client/snapshots/snapshot_requests.h"
#include "protocol/tree_snapshots.h"

namespace tetherfs::cli {

namespace {

using proto::TreeSnapshotReply;

struct SnapshotArguments {
  std::filesystem::path config_path;
  double timeout_seconds = 30;
  std::string name;
  std::string interval;
  std::uint32_t keep_count = 0;
  bool is_forced = false;
  bool is_json = false;
  bool removes_schedule = false;
};

// Runs the result of `start_task`, and throws unless it succeeds.
template <typename StartTask>
TreeSnapshotReply run_request(const SnapshotArguments& arguments, StartTask start_task) {
  PartitionCaller caller(arguments.config_path, arguments.timeout_seconds,
                         protocol::Feature::kTreeSnapshots);
  return require_snapshot_reply(caller.run_task(start_task(caller)));
}

// A key that is limited to projects gets only the names.
Task<Result<TreeSnapshotReply>> list_permitted_details(PartitionCaller& caller, bool& has_usage) {
  auto reply = co_await client::list_snapshots(caller.get_router(), /*includes_usage=*/true,
                                               caller.make_deadline());
  has_usage = !reply.has_error(Error::kNotPermitted);
  if (has_usage) co_return reply;
  co_return co_await client::list_snapshots(caller.get_router(), /*includes_usage=*/false,
                                            caller.make_deadline());
}

TreeSnapshotReply fetch_listing(const SnapshotArguments& arguments, bool& has_usage) {
  return run_request(arguments, [&](PartitionCaller& caller) {
    return list_permitted_details(caller, has_usage);
  });
}

int create_snapshot(const SnapshotArguments& arguments) {
  // A protobuf string must be UTF-8. The server refuses the escaped name with its rule.
  const std::string name = escape_name(arguments.name);
  const TreeSnapshotReply reply = run_request(arguments, [&](PartitionCaller& caller) {
    return client::create_snapshot(
        caller.get_loop(), caller.get_router(), name, caller.make_deadline(),
        [](const std::string& reason) { print_error(fmt::format("retrying: {}", reason)); });
  });
  fmt::print("Created snapshot {}. The longest hold of a partition was {:.1f} ms.\n", name,
             reply.catalog().snapshots(0).max_hold_microseconds() / 1000.0);
  return kExitSuccess;
}

int delete_snapshot(const SnapshotArguments& arguments) {
  bool has_usage = false;
  const TreeSnapshotReply listing = fetch_listing(arguments, has_usage);
  const proto::TreeSnapshot* snapshot =
      protocol::find_tree_snapshot(listing.catalog(), arguments.name);
  if (snapshot == nullptr) throw std::runtime_error(describe_unknown_snapshot(arguments.name));
  std::ignore = run_request(arguments, [&](PartitionCaller& caller) {
    return client::delete_snapshot(caller.get_router(), *snapshot, arguments.is_forced,
                                   caller.make_deadline());
  });
  fmt::print("Deleted snapshot {}. Its space is freed in the background.\n", snapshot->name());
  return kExitSuccess;
}

int list_snapshots(const SnapshotArguments& arguments) {
  bool has_usage = false;
  const TreeSnapshotReply listing = fetch_listing(arguments, has_usage);
  (arguments.is_json ? print_snapshots_as_json : print_snapshots)(listing.catalog(), has_usage);
  if (!listing.unavailable_partitions().empty()) {
    print_error(fmt::format("the sizes and states omit partition {}, which is unavailable",
                            fmt::join(listing.unavailable_partitions(), ", ")));
  }
  return kExitSuccess;
}

int set_schedule(const SnapshotArguments& arguments, const CLI::App& command) {
  proto::TreeSnapshotRequest request;
  proto::TreeSnapshotSchedule& schedule = *request.mutable_set_schedule();
  schedule.set_name(escape_name(arguments.name));
  if (arguments.removes_schedule) {
    bool has_usage = false;
    const TreeSnapshotReply listing = fetch_listing(arguments, has_usage);
    if (has_usage && std::ranges::count(listing.catalog().schedules(), schedule.name(),
                                        &proto::TreeSnapshotSchedule::name) == 0) {
      throw std::runtime_error(
          fmt::format("no schedule is named \"{}\"; see tetherfs snapshot list", schedule.name()));
    }
  } else {
    if (command.count("--every") == 0 || command.count("--keep") == 0)
      throw CLI::RequiredError("--every with --keep, or --remove,");
    const auto interval = parse_duration_argument(arguments.interval);
    if (!interval || *interval < protocol::kMinTreeSnapshotInterval) {
      throw CLI::ValidationError(
          "--every", fmt::format("expected at least 1s, such as 30s, 1h or 7d, got \"{}\"",
                                 escape_name(arguments.interval)));
    }
    schedule.set_interval_milliseconds(interval->count());
    schedule.set_keep_count(arguments.keep_count);
  }
  std::ignore = run_request(arguments, [&](PartitionCaller& caller) {
    return client::send_snapshot_request(caller.get_router(), request, caller.make_deadline());
  });
  if (arguments.removes_schedule) {
    fmt::print("Removed schedule {}. Its snapshots remain.\n", schedule.name());
  } else {
    fmt::print("Schedule {0} creates {0}-N every {1}, and keeps the newest {2}.\n", schedule.name(),
               arguments.interval, arguments.keep_count);
  }
  return kExitSuccess;
}

CLI::App& add_subcommand(CLI::App& parent, const char* name, const char* description,
                         SnapshotArguments& arguments, bool needs_admin_key = true) {
  CLI::App& command = *parent.add_subcommand(name, description);
  add_config_option(command, arguments.config_path,
                    needs_admin_key ? "Admin config file" : "Client config file");
  add_timeout_option(command, arguments.timeout_seconds);
  return command;
}

}  // namespace

void add_snapshot_command(CLI::App& app) {
  const auto arguments = std::make_shared<SnapshotArguments>();
  CLI::App& command =
      *app.add_subcommand("snapshot", "Keep read-only copies of the whole tree in .snapshots");
  command.require_subcommand(1);
  set_examples(command,
               {"tetherfs snapshot create --config admin.toml before-cleanup",
                "tetherfs snapshot schedule --config admin.toml hourly --every 1h --keep 24",
                "tetherfs snapshot list --config client.toml",
                "tetherfs snapshot delete --config admin.toml before-cleanup"});

  CLI::App& create =
      add_subcommand(command, "create", "Take a snapshot of the whole tree", *arguments);
  create.add_option("NAME", arguments->name, "Letters, digits and . _ - + :")->required();
  set_action(create, [arguments] { return create_snapshot(*arguments); });

  CLI::App& remove = add_subcommand(command, "delete", "Delete a snapshot", *arguments);
  remove.add_option("NAME", arguments->name, "A name from snapshot list")->required();
  remove.add_flag("--force", arguments->is_forced, "Also delete a pinned or unlisted snapshot");
  set_action(remove, [arguments] { return delete_snapshot(*arguments); });

  CLI::App& list =
      add_subcommand(command, "list", "List the snapshots, their space and the schedules",
                     *arguments, /*needs_admin_key=*/false);
  list.add_flag("--json", arguments->is_json, "Print the snapshots as a JSON array");
  set_action(list, [arguments] { return list_snapshots(*arguments); });

  add_diff_command(command);

  CLI::App& schedule = add_subcommand(
      command, "schedule", "Take snapshots NAME-1, NAME-2, ... from now on, and delete the oldest",
      *arguments);
  schedule.add_option("NAME", arguments->name, "The schedule to add or to change")->required();
  CLI::Option* every = schedule.add_option("--every", arguments->interval, "Such as 30s, 1h or 7d")
                           ->type_name("DURATION");
  CLI::Option* keep =
      schedule.add_option("--keep", arguments->keep_count, "How many snapshots remain")
          ->type_name("N");
  schedule
      .add_flag("--remove", arguments->removes_schedule, "End the schedule. Its snapshots remain")
      ->excludes(every, keep);
  set_action(schedule, [arguments, &schedule] { return set_schedule(*arguments, schedule); });
}

}  // namespace tetherfs::cli
