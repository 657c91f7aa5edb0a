#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <random>
#include <ranges>
#include <set>
#include <string>
#include <vector>

#include <CLI/CLI.hpp>
#include <fmt/core.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "base/namespace_limits.h"
#include "black_box/faults.h"
#include "black_box/features.h"
#include "black_box/mount/mapped_store.h"
#include "black_box/options.h"
#include "black_box/test_run.h"
#include "cli/planted_bug_option.h"
#include "cluster/mount/support/mount_fixture.h"
#include "runtime/descriptor_limit.h"

namespace tetherfs::black_box {
namespace {

namespace fs = std::filesystem;

constexpr int kExitSkipped = 77;

void add_common_options(CLI::App& app, Options& options) {
  app.add_option("--duration-seconds", options.duration_seconds, "How long faults are injected")
      ->check(CLI::Range(1, 1'000'000));
  app.add_option("--seed", options.seed, "For the faults and the workloads (default: random)")
      ->default_str("");
  app.add_option("--workload", options.workloads, "Run only these workloads")
      ->delimiter(',')
      ->check(CLI::IsMember(options.workloads));
  app.add_option("--promises", options.promises, "Run only the checkers of these promises")
      ->delimiter(',');
  // A partition is hot from 128 active clients, and a tenth of these may be idle.
  app.add_option("--hot-path-clients", options.hot_path_client_count,
                 "The readers of --promises hot-path")
      ->check(CLI::Range(150, 2000));
  const char* format_description = "A format option, which must match an existing cluster";
  app.add_option("--object-number-bits", options.object_number_bits, format_description);
  app.add_option("--orphan-grace-seconds", options.orphan_grace_seconds, format_description);
  app.add_option("--lock-lease-seconds", options.lock_lease_seconds, format_description);
  app.add_option("--expect-violation", options.expected_promises,
                 "Succeed only if one of these promises is violated")
      ->delimiter(',');
#ifdef TETHERFS_PLANTED_BUGS
  cli::add_planted_bug_option(app, options.planted_bug);
#endif
}

void add_local_cluster_options(CLI::App& group, Options& options) {
  group.add_option("--servers", options.server_count)->check(CLI::Range(3, 20));
  group.add_option("--replicas", options.replica_count)->check(CLI::IsMember({3, 5}));
  group.add_option("--partitions", options.partition_count)->check(CLI::PositiveNumber);
  group.add_option("--mounts", options.mount_count)->check(CLI::Range(2, 20));
  group.add_flag("--all-features", options.has_all_features,
                 "Data disks, erasure coding, a trash, a quota, a project key and preloading");
  group
      .add_option("--cache-directories", options.min_cached_lookup_count,
                  "Let the kernel cache each directory after this many lookups")
      ->check(CLI::Range(1, 1000));
  group.add_flag("--cache-only-names", options.caches_only_names, "Cache only their names")
      ->needs("--cache-directories");
  group.add_flag("--page-cache", options.has_page_cache,
                 "Mount with --page-cache for files of any size, and report its counters");
  group.add_option("--mount-binary", options.mount_binary, "The binary of the mount daemons")
      ->check(CLI::ExistingFile);
  group
      .add_option("--fault-seconds", options.fault_seconds,
                  "The duration of each fault (default: random)")
      ->default_str("")
      ->check(CLI::Range(1, 120));
  std::vector<std::string> names = {"none"};
  for (const FaultKind& kind : get_fault_kinds()) names.emplace_back(kind.name);
  options.fault_kinds = names;
  group.add_option("--faults", options.fault_kinds, "Inject only these kinds")
      ->delimiter(',')
      ->default_str("")
      ->check(CLI::IsMember(names));
}

void add_existing_cluster_options(CLI::App& group, Options& options) {
  CLI::Option* config = group.add_option("--config", options.client_config, "Client config file")
                            ->check(CLI::ExistingFile);
  config->needs(group.add_option("--admin-config", options.admin_config, "For status and fsck")
                    ->check(CLI::ExistingFile)
                    ->needs(config));
  group.add_option("--mount", options.mountpoints, "A mount of the cluster; repeat for each")
      ->check(CLI::ExistingDirectory)
      ->needs(config);
  group
      .add_option("--fault-file", options.fault_file,
                  "Lines of START END KIND [ISOLATED_SERVER...] in Unix time; reread every 50 ms")
      ->check(CLI::ExistingFile)
      ->needs(config);
  group.add_option("--tetherfs", options.tetherfs_binary, "The binary that runs status and fsck")
      ->needs(config);
}

// Removes the workloads in which options.promises selects nothing. Throws std::runtime_error for a
// name that selects nothing in any workload, because such a run would pass without a check.
void select_workloads(Options& options) {
  if (options.promises.empty()) return;
  std::set<std::string> selected_workloads;
  for (const std::string& name : options.promises) {
    auto workloads = options.workloads | std::views::filter([&](const std::string& workload) {
                       return workload == "library"
                                  ? has_library_checker(name)
                                  : has_mount_checker(name, options.has_all_features);
                     });
    if (workloads.empty()) {
      throw std::runtime_error("--promises: no selected workload has the checker " + name);
    }
    selected_workloads.insert(workloads.begin(), workloads.end());
  }
  options.workloads.assign(selected_workloads.begin(), selected_workloads.end());
}

int run_test(Options& options) {
  if (geteuid() != 0 && (options.has_all_features || options.min_cached_lookup_count > 0 ||
                         std::ranges::any_of(options.promises, is_privileged_scenario))) {
    fmt::print(stderr,
               "--all-features, --cache-directories, or a scenario in --promises, needs root.\n");
    return kExitSkipped;
  }
  select_workloads(options);
  const bool is_local = options.client_config.empty();
  if (std::ranges::count(options.workloads, "mount") == 0) {
    options.mount_count = 0;
  } else if (!is_local && options.mountpoints.size() < 2) {
    throw std::runtime_error("the mount workload needs --mount at least twice");
  } else if (const auto error = is_local ? cluster_test::find_fuse_error() : std::nullopt) {
    fmt::print(stderr, "{}. --workload library needs no mount.\n", *error);
    return kExitSkipped;
  }
  if (options.replica_count > options.server_count) {
    throw std::runtime_error("--replicas must not exceed --servers");
  }
  if (options.has_all_features) {
    if (options.server_count < kMinCodedServerCount) {
      throw std::runtime_error(
          fmt::format("--all-features needs --servers {} or more", kMinCodedServerCount));
    }
    // The trash keeps the numbers of removed objects.
    options.object_number_bits = kDefaultObjectNumberBits;
  }
  // Each connection of a client takes three descriptors, with those of the proxy.
  runtime::raise_descriptor_limit();
  // Servers and mount daemons inherit it.
  setenv("TETHERFS_PLANTED_BUG", options.planted_bug.c_str(), /*replace=*/1);
  std::string directory = fs::temp_directory_path() / "tetherfs-black-box-XXXXXX";
  if (mkdtemp(directory.data()) == nullptr) throw std::runtime_error("cannot create " + directory);
  options.output_directory = directory;
  // The threads of the mount workload share only the standard descriptors.
  spdlog::set_default_logger(spdlog::stderr_logger_mt("test"));
  spdlog::info("seed {}, logs of the processes in {}", options.seed, directory);
  return TestRun(options).execute() ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace
}  // namespace tetherfs::black_box

int main(int argc, char** argv) try {
  namespace black_box = tetherfs::black_box;
  if (argc > 1 && std::string_view(argv[1]) == black_box::mount::kMappedStoreCommand) {
    return black_box::mount::run_mapped_store_command({argv + 2, argv + argc});
  }
  CLI::App app("Checks the promises of TetherFS on real processes under faults.");
  app.option_defaults()->always_capture_default();
  black_box::Options options{.seed = std::random_device()()};
  black_box::add_common_options(app, options);
  CLI::App& local = *app.add_option_group("Local cluster", "Started by the test, with faults");
  CLI::App& existing = *app.add_option_group("Existing cluster", "Its faults come from outside");
  black_box::add_local_cluster_options(local, options);
  black_box::add_existing_cluster_options(existing, options);
  local.excludes(&existing);
  CLI11_PARSE(app, argc, argv);
  return black_box::run_test(options);
} catch (const std::exception& error) {
  std::fprintf(stderr, "error: %s\n", error.what());
  return EXIT_FAILURE;
}
