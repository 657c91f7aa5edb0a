#include <chrono>
#include <filesystem>
#include <memory>
#include <string>

#include <fmt/format.h>

#include "base/escape.h"
#include "cli/commands.h"
#include "cli/options.h"
#include "cli/partition_caller.h"
#include "runtime/timer.h"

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
};

struct WriterCounts {
  std::uint64_t removed_count = 0;
  std::uint64_t live_count = 0;
};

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
  set_examples(command, {"tetherfs host declare-dead --config admin.toml node17"});

  add_host_list_command(command);

  CLI::App& declare = *command.add_subcommand(
      "declare-dead", "Let every host rename and link the files that a crashed host was writing");
  add_config_option(declare, arguments->config_path, "Admin config file");
  add_timeout_option(declare, arguments->timeout_seconds);
  declare.add_option("HOST", arguments->host, "Its `host` or `host_id` in `fs incomplete list`")
      ->required();
  set_action(declare, [arguments] { return declare_dead(*arguments); });
}

}  // namespace tetherfs::cli
