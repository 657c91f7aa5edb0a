#include <algorithm>
#include <chrono>
#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include <fmt/format.h>

#include "base/escape.h"
#include "cli/commands.h"
#include "cli/membership.h"
#include "cli/options.h"
#include "cli/partition_caller.h"
#include "protocol/host_table.h"
#include "runtime/timer.h"
#include "runtime/when_all.h"

namespace tetherfs::cli {
namespace {

// A host that has just crashed counts as alive until its sessions have had no poll for 10 s. A poll
// lasts up to 3 s.
constexpr int kMaxPassCount = 16;
constexpr runtime::Duration kPassInterval = std::chrono::seconds(1);

struct HostArguments {
  std::filesystem::path config_path;
  double timeout_seconds = 30;
  std::string host;
  std::vector<std::string> hosts;
  bool skips_eviction = false;
};

struct WriterCounts {
  std::uint64_t removed_count = 0;
  std::uint64_t live_count = 0;
};

Task<std::vector<Result<proto::Response>>> apply_host_table(PartitionCaller& caller) {
  std::vector<Task<Result<proto::Response>>> calls;
  for (const proto::GroupPlacement& partition : caller.get_map().partitions()) {
    proto::Request request;
    request.set_group(partition.group());
    request.mutable_apply_host_table()->set_map_version(caller.get_map().version());
    calls.push_back(caller.call(std::move(request)));
  }
  co_return co_await runtime::when_all(caller.get_loop(), std::move(calls));
}

bool is_evicted(const proto::ClusterMap& map, const std::string& host) {
  return protocol::is_evicted_epoch(protocol::get_host_epoch(map.host_table(), host));
}

int evict_hosts(const HostArguments& arguments, const std::vector<std::string>& hosts) {
  const client::ClientConfig config = client::load_client_config(arguments.config_path);
  for (const std::string& host : hosts) {
    proto::MembershipRequest request;
    request.set_evict_host(host);
    change_membership(config, request, "evict " + escape_name(host), arguments.timeout_seconds);
  }
  PartitionCaller caller(arguments.config_path, arguments.timeout_seconds,
                         protocol::Feature::kHostEviction);
  for (const auto& response : caller.run_task(apply_host_table(caller))) {
    if (response) continue;
    throw UnavailableError(fmt::format(
        "a partition has not confirmed the eviction ({}), so a change may still take effect; "
        "repeat the command",
        get_message(response.error())));
  }
  for (const std::string& host : hosts) {
    fmt::print("Evicted {}. It can change nothing until `tetherfs host readmit`.\n",
               escape_name(host));
  }
  return kExitSuccess;
}

// A scheduler names all nodes of each job, so a host that is not evicted costs no request.
int readmit_hosts(const HostArguments& arguments) {
  const client::ClientConfig config = client::load_client_config(arguments.config_path);
  const proto::ClusterMap map = fetch_cluster_map(config, arguments.timeout_seconds);
  std::uint64_t map_version = 0;
  for (const std::string& host : arguments.hosts) {
    if (!is_evicted(map, host)) {
      fmt::print("{} is not evicted.\n", escape_name(host));
      continue;
    }
    proto::MembershipRequest request;
    request.set_readmit_host(host);
    map_version = change_membership(config, request, "readmit " + escape_name(host),
                                    arguments.timeout_seconds)
                      .version();
    fmt::print("Readmitted {}.\n", escape_name(host));
  }
  if (map_version != 0) wait_for_map_version(config, map_version, arguments.timeout_seconds);
  return kExitSuccess;
}

int list_evicted_hosts(const HostArguments& arguments) {
  const proto::ClusterMap map = fetch_cluster_map(client::load_client_config(arguments.config_path),
                                                  arguments.timeout_seconds);
  for (const proto::HostTable::Host& host : map.host_table().hosts()) {
    if (protocol::is_evicted_epoch(host.epoch())) fmt::print("{}\n", escape_name(host.name()));
  }
  return kExitSuccess;
}

// See client::HostIdentity.
bool is_host_id(const std::string& host) {
  return host.size() == 16 && host.find_first_not_of("0123456789abcdef") == std::string::npos;
}

// Returns why `declare-dead` cannot evict `host`, or null.
const char* find_eviction_obstacle(const proto::ClusterMap& map, const std::string& host) {
  if (is_host_id(host)) return "that needs its name, which other hosts may share";
  if (!protocol::is_feature_active(map, protocol::Feature::kHostEviction))
    return "that needs feature version 7";
  return nullptr;
}

Task<Result<void>> run_pass(PartitionCaller& caller, const std::string& host,
                            WriterCounts& counts) {
  counts.live_count = 0;
  for (const proto::GroupPlacement& partition : caller.get_map().partitions()) {
    proto::Request request;
    request.set_group(partition.group());
    request.mutable_declare_host_dead()->set_host(host);
    do {
      const auto response = co_await caller.call(request);
      if (!response) co_return response.error();
      const proto::DeclareHostDeadReply& reply = response->declare_host_dead();
      counts.removed_count += reply.removed_count();
      counts.live_count += reply.live_count();
      request.mutable_declare_host_dead()->set_first_file(reply.next_file());
    } while (request.declare_host_dead().first_file() != 0);
  }
  co_return {};
}

Task<Result<WriterCounts>> remove_writers(PartitionCaller& caller, std::string host) {
  WriterCounts counts;
  for (int pass_count = 1;; ++pass_count) {
    if (const auto status = co_await run_pass(caller, host, counts); !status) {
      co_return status.error();
    }
    if (counts.live_count == 0 || pass_count == kMaxPassCount) co_return counts;
    co_await runtime::sleep_for(caller.get_loop(), kPassInterval);
  }
}

int declare_dead(const HostArguments& arguments) {
  PartitionCaller caller(arguments.config_path, arguments.timeout_seconds,
                         protocol::Feature::kRegisteredWriters);
  if (!arguments.skips_eviction) {
    if (const char* obstacle = find_eviction_obstacle(caller.get_map(), arguments.host)) {
      fmt::print("Not evicting {}: {}.\n", escape_name(arguments.host), obstacle);
    } else {
      evict_hosts(arguments, {arguments.host});
    }
  }
  const Result<WriterCounts> counts = caller.run_task(remove_writers(caller, arguments.host));
  if (counts.has_error(Error::kNotPermitted)) {
    throw SetupError("this command needs the admin key; use admin.toml");
  }
  if (counts.has_error(Error::kUnavailable)) {
    throw UnavailableError("a partition has no leader; see tetherfs status");
  }
  if (!counts) throw std::runtime_error(std::string(get_message(counts.error())));
  fmt::print("Removed {} writers of {}.\n", counts->removed_count, escape_name(arguments.host));
  if (counts->live_count == 0) return kExitSuccess;
  print_error(fmt::format("{} is running: its {} writers that still answer were kept",
                          escape_name(arguments.host), counts->live_count));
  return kExitFailure;
}

}  // namespace

void add_host_command(CLI::App& app) {
  const auto arguments = std::make_shared<HostArguments>();
  CLI::App& command =
      *app.add_subcommand("host", "List client hosts, and manage what they have left behind");
  command.require_subcommand(1);
  set_examples(command, {"tetherfs host evict --config admin.toml node17",
                         "tetherfs host readmit --config admin.toml node17",
                         "tetherfs host declare-dead --config admin.toml node17"});

  add_host_list_command(command);

  const auto add_admin_command = [&](const char* name, const char* description) -> CLI::App& {
    CLI::App& subcommand = *command.add_subcommand(name, description);
    add_config_option(subcommand, arguments->config_path, "Admin config file");
    add_timeout_option(subcommand, arguments->timeout_seconds);
    return subcommand;
  };
  CLI::App& evict = add_admin_command("evict", "Refuse every change by the clients of a host");
  evict.add_option("HOST", arguments->hosts, "Its name in `host list`")->required();
  set_action(evict, [arguments] { return evict_hosts(*arguments, arguments->hosts); });

  CLI::App& readmit = add_admin_command("readmit", "Accept the new changes of an evicted host");
  readmit.add_option("HOST", arguments->hosts, "Its name in `host evicted`")->required();
  set_action(readmit, [arguments] { return readmit_hosts(*arguments); });

  CLI::App& evicted = *command.add_subcommand("evicted", "Print the name of each evicted host");
  add_config_option(evicted, arguments->config_path);
  add_timeout_option(evicted, arguments->timeout_seconds);
  set_action(evicted, [arguments] { return list_evicted_hosts(*arguments); });

  CLI::App& declare = add_admin_command(
      "declare-dead", "Evict a crashed host, and let others rename the files that it was writing");
  declare.add_flag("--no-eviction", arguments->skips_eviction,
                   "For a host that has rebooted and runs new jobs");
  declare.add_option("HOST", arguments->host, "Its `host` or `host_id` in `fs incomplete list`")
      ->required();
  set_action(declare, [arguments] { return declare_dead(*arguments); });
}

}  // namespace tetherfs::cli
