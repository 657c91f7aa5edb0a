#include <algorithm>
#include <chrono>
#include <cstdlib>
#include <filesystem>
#include <memory>
#include <optional>
#include <random>
#include <string>
#include <thread>
#include <vector>

#include <fmt/format.h>

#include "base/content_limits.h"
#include "base/escape.h"
#include "bench/backends/library_backend.h"
#include "bench/backends/posix_backend.h"
#include "bench/benchmark.h"
#include "bench/report.h"
#include "cli/cluster_health.h"
#include "cli/commands.h"
#include "cli/options.h"

namespace tetherfs::cli {
namespace {

constexpr std::string_view kColdStart = "cold-start";

struct BenchArguments {
  std::string workload_name;
  std::optional<std::filesystem::path> config_path;
  std::vector<std::filesystem::path> mount_points;
  std::vector<pid_t> daemon_process_ids;
  bench::WorkloadOptions workload{.seed = std::random_device()()};
  std::optional<std::size_t> client_count;
  std::optional<std::size_t> concurrency;
  std::optional<std::string> fault_command;
  std::optional<std::uint32_t> start_time;
  bench::Schedule schedule;
  double seconds = 10;
  double idle_seconds = 135;
  double timeout_seconds = 60;
  unsigned thread_count = std::max(1U, std::thread::hardware_concurrency() / 2);
  unsigned timeline_milliseconds = 0;
  bool uses_paths = false;
  bool disables_cache = false;
  bool logs_slow_calls = false;
  bool omits_server_figures = false;
  bool is_json = false;
};

std::chrono::milliseconds to_duration(double seconds) {
  return std::chrono::round<std::chrono::milliseconds>(std::chrono::duration<double>(seconds));
}

// The command's output goes to standard error, because standard output is for the report.
void run_fault_command(const std::string& command) {
  // NOLINTNEXTLINE(bugprone-command-processor): the user supplies a shell command.
  if (std::system(("exec >&2; " + command).c_str()) != 0) {
    throw SetupError("--fault-command failed: " + command);
  }
}

bench::BenchmarkOptions make_options(const BenchArguments& arguments) {
  bench::BenchmarkOptions options{
      .workload_type = *std::ranges::find(bench::get_workload_types(), arguments.workload_name,
                                          &bench::WorkloadType::name),
      .workload = arguments.workload,
      .schedule = arguments.schedule,
      .thread_count = arguments.thread_count,
      .timeline_interval = std::chrono::milliseconds(arguments.timeline_milliseconds)};
  options.max_backend_count =
      arguments.client_count.value_or(options.workload_type.default_client_count);
  options.workload.client_count = arguments.concurrency.value_or(
      std::max(options.max_backend_count, options.workload_type.default_concurrency));
  options.daemon_process_ids = arguments.daemon_process_ids;
  options.schedule.duration = to_duration(arguments.seconds);
  options.workload.idle_duration = to_duration(arguments.idle_seconds);
  if (arguments.start_time) {
    options.start_time = std::chrono::sys_seconds(std::chrono::seconds(*arguments.start_time));
  }
  options.on_preloaded = [&arguments](const std::string& directory) {
    fmt::print(stderr, "Measuring {} in {} with seed {}\n", arguments.workload_name, directory,
               arguments.workload.seed);
  };
  if (arguments.fault_command) {
    options.workload.inject_fault = [&arguments] { run_fault_command(*arguments.fault_command); };
  }
  if (arguments.config_path) {
    client::ClientConfig config = client::load_client_config(*arguments.config_path);
    config.logs_slow_calls = arguments.logs_slow_calls;
    options.collect_cluster_health = [config] { return collect_cluster_health(config); };
    options.omits_server_figures = arguments.omits_server_figures;
    options.create_backend = bench::make_library_factory(
        config, {.uses_paths = arguments.uses_paths || arguments.workload_name == kColdStart,
                 .disables_cache = arguments.disables_cache,
                 .timeout = to_duration(arguments.timeout_seconds)});
  }
  if (!arguments.mount_points.empty()) {
    options.create_backend = bench::make_posix_factory(arguments.mount_points);
    options.thread_count = options.workload.client_count;
  }
  return options;
}

int run_bench(const BenchArguments& arguments) {
  if (!arguments.config_path && arguments.mount_points.empty()) {
    print_error("bench requires --config or --mount");
    return kExitUsage;
  }

  const bench::BenchmarkOptions options = make_options(arguments);
  if (options.workload_type.needs_library && !arguments.mount_points.empty()) {
    print_error(fmt::format("--mount: {} runs only through the library", arguments.workload_name));
    return kExitUsage;
  }
  if (options.workload_type.needs_server_figures && options.omits_server_figures) {
    print_error(fmt::format("--no-server-figures: {} needs them", arguments.workload_name));
    return kExitUsage;
  }
  if (arguments.fault_command && !options.workload_type.injects_fault) {
    print_error(fmt::format("--fault-command: {} does not run one", arguments.workload_name));
    return kExitUsage;
  }
  if (arguments.workload_name == kColdStart && !arguments.schedule.rate) {
    print_error("cold-start requires --rate");
    return kExitUsage;
  }
  if (arguments.workload_name != "mix" && arguments.workload_name != kColdStart &&
      (options.workload.ancestor_rate > 0 || options.workload.shared_directory_name)) {
    print_error("--ancestor-rate and --shared-directory apply only to mix");
    return kExitUsage;
  }
  if (const std::size_t limit = options.workload_type.max_content_bytes;
      options.workload.content_bytes > limit) {
    print_error(
        fmt::format("--content-bytes: {} allows at most {}", arguments.workload_name, limit));
    return kExitUsage;
  }
  const bench::BenchmarkResult result = bench::run_benchmark(options);
  fmt::print("{}", arguments.is_json ? bench::format_json_report(options, result)
                                     : bench::format_text_report(result));
  for (const std::string& warning : result.warnings) print_error("warning: " + warning);
  for (const std::string& description : result.statistics.violation_descriptions) {
    print_error("violation: " + escape_name(description));
  }
  return result.statistics.violation_count == 0 ? kExitSuccess : kExitFailure;
}

template <typename Value>
CLI::Option* add_number_option(CLI::App& command, const char* name, Value& value, double minimum,
                               double maximum, const char* description) {
  return command.add_option(name, value, description)
      ->check(make_range_validator(minimum, maximum))
      ->type_name("N");
}

void add_load_options(CLI::App& command, BenchArguments& arguments) {
  bench::WorkloadOptions& workload = arguments.workload;
  add_number_option(command, "--clients", arguments.client_count, 1, 1e5,
                    "Clients; default 64, 4 for stream, 200 for rename-race and handle-storm, 1000 "
                    "for cold-start");
  add_number_option(command, "--seconds", arguments.seconds, 0.001, 1e7,
                    "Duration of the measurement")
      ->capture_default_str();
  add_number_option(command, "--idle-seconds", arguments.idle_seconds, 0, 1e6,
                    "cold-start: time between its two phases")
      ->capture_default_str();
  add_number_option(command, "--operations", arguments.schedule.operation_limit, 1, 1e15,
                    "End earlier, after this many operations");
  add_number_option(command, "--rate", arguments.schedule.rate, 0.001, 1e8,
                    "Start this many operations per second, instead of one per answer");
  add_number_option(command, "--files", workload.file_count, 1, 1e10, "Files to preload")
      ->capture_default_str();
  add_number_option(
      command, "--content-bytes", workload.content_bytes, 0, kMaxFileBytes,
      "Size of a new file; default at most 512 for mix, 4096 for publish, 512 MiB for stream");
  add_number_option(command, "--ancestor-rate", workload.ancestor_rate, 0, 1e6,
                    "mix: create this many files per second in the root, which is on every path");
  command
      .add_option("--shared-directory", workload.shared_directory_name,
                  "mix: share the directory that all clients read with other runs, as /NAME")
      ->type_name("NAME");
  command
      .add_option("--seed", workload.seed, "Seed of the tree and the operations; default random")
      ->check(CLI::NonNegativeNumber)
      ->type_name("N");
}

void add_target_options(CLI::App& command, BenchArguments& arguments) {
  command
      .add_option("--config", arguments.config_path,
                  "Client config file; with --mount, only for the servers' figures")
      ->type_name("FILE");
  CLI::Option* mount = command
                           .add_option("--mount", arguments.mount_points,
                                       "Use POSIX calls below DIR; repeat for each mount")
                           ->check(CLI::ExistingDirectory)
                           ->allow_extra_args(false)
                           ->type_name("DIR");
  command.add_flag("--paths", arguments.uses_paths, "Library: use full paths, as mounts do");
  command.add_flag("--no-cache", arguments.disables_cache, "Library: send every call to a server")
      ->excludes(mount);
  command
      .add_flag("--log-slow-calls", arguments.logs_slow_calls,
                "Library: log what slow calls waited for, as mounts do")
      ->excludes(mount);
  add_number_option(command, "--open-files", arguments.workload.open_file_count, 0, 1e8,
                    "Library, mix: preloaded files that each client keeps open")
      ->excludes(mount);
  add_number_option(command, "--threads", arguments.thread_count, 1, 1024,
                    "Library: event loops; default half of the cores")
      ->excludes(mount);
  add_number_option(command, "--in-flight", arguments.concurrency, 1, 1e5,
                    "Library: operations in flight; default one per client, 2000 for rename-race")
      ->excludes(mount);
  add_number_option(command, "--timeout-seconds", arguments.timeout_seconds, 0.001, 1e6,
                    "Library: how long a call retries before it is a violation")
      ->excludes(mount)
      ->capture_default_str();
}

}  // namespace

void add_bench_command(CLI::App& app) {
  const auto arguments = std::make_shared<BenchArguments>();
  CLI::App& command = *app.add_subcommand(
      "bench", "Run a workload and check every answer; exit status 0 only if all are correct");
  std::vector<std::string> workload_names;
  for (const bench::WorkloadType& type : bench::get_workload_types()) {
    workload_names.emplace_back(type.name);
  }
  command.add_option("WORKLOAD", arguments->workload_name, "The workload")
      ->required()
      ->check(CLI::IsMember(workload_names));
  add_target_options(command, *arguments);
  add_load_options(command, *arguments);
  add_number_option(command, "--timeline-ms", arguments->timeline_milliseconds, 1, 1e7,
                    "Also report each interval of this length");
  command
      .add_option("--fault-command", arguments->fault_command,
                  "handle-storm: shell command that makes a server fail before the storm")
      ->type_name("COMMAND");
  command
      .add_option("--start-time", arguments->start_time,
                  "Measure from this Unix time on, and add a histogram for bench-merge to --json")
      ->type_name("SECONDS");
  add_number_option(command, "--daemon-pid", arguments->daemon_process_ids, 1, 1e9,
                    "Also report the CPU time of this process; repeat for each mount daemon");
  command.add_flag("--no-server-figures", arguments->omits_server_figures,
                   "Do not poll the servers for their CPU time and counters");
  add_json_flag(command, arguments->is_json);
  set_examples(command,
               {"tetherfs bench mix --config client.toml --clients 256 --files 1000000",
                "tetherfs bench mix --config client.toml --rate 50000 --timeline-ms 100",
                "tetherfs bench publish --mount /mnt/a --mount /mnt/b --json",
                "tetherfs bench stream --mount /mnt/a --mount /mnt/b --clients 8",
                "tetherfs bench handle-storm --config client.toml --fault-command ./kill.sh"});
  set_action(command, [arguments] { return run_bench(*arguments); });
}

}  // namespace tetherfs::cli
