#include <algorithm>
#include <cstdint>
#include <cstdlib>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <thread>
#include <utility>
#include <vector>

#include <CLI/CLI.hpp>
#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>

#include "base/probe.h"
#include "cli/planted_bug_option.h"
#include "simulation/mounts/run_mounts.h"
#include "simulation/restores/restore_seed.h"
#include "simulation/run_seed.h"
#include "simulation/seed_pool.h"
#include "simulation/writers/run_evictions.h"
#include "simulation/writers/run_lapses.h"
#include "simulation/writers/run_writers.h"

namespace tetherfs::simulation {

namespace {

struct Arguments {
  std::string program;
  std::uint64_t first_seed = 1;
  std::uint64_t seed_count = 1;
  unsigned job_count = std::max(std::thread::hardware_concurrency(), 1U);
  std::string workload;
  bool is_verbose = false;
  bool is_coverage_required = false;
  std::vector<std::string> coverage_prefixes = {""};
  std::string planted_bug;
  std::uint64_t expected_violation_count = 0;
};

struct Totals {
  std::map<Outcome, std::uint64_t> seed_counts;
  std::uint64_t trace_hash = 0;  // Independent of the order in which the seeds finish.
  Counters counters;
  Counters probe_hit_counts = Probe::get_hit_counts();
  Counters probe_seed_counts;
};

std::string_view get_name(Outcome outcome) {
  switch (outcome) {
    case Outcome::kPassed:
      return "passed";
    case Outcome::kViolation:
      return "violation";
    case Outcome::kNoProgress:
      return "no progress";
    case Outcome::kUndecided:
      return "undecided";
    case Outcome::kAborted:
      return "aborted";
  }
}

void add_options(CLI::App& app, Arguments& arguments) {
  CLI::Option* seed = app.add_option("--seed", arguments.first_seed, "Run only this seed");
  app.add_option("--seeds", arguments.seed_count, "Run this many consecutive seeds")
      ->check(CLI::PositiveNumber)
      ->excludes(seed);
  app.add_option("--first-seed", arguments.first_seed, "The first seed of --seeds (default 1)")
      ->excludes(seed);
  app.add_option("--jobs", arguments.job_count, "Seeds that run at once (default: one per core)")
      ->check(CLI::PositiveNumber);
  app.add_option("--workload", arguments.workload,
                 "Run only this workload (default: library and mounts)")
      ->check(
          CLI::IsMember({"coding", "evictions", "lapses", "library", "mounts", "pages", "projects",
                         "resizes", "restores", "snapshots", "watches", "writers"}));
  app.add_flag("--verbose", arguments.is_verbose, "Print the whole log and history of each seed");
  CLI::Option* coverage = app.add_flag("--require-coverage", arguments.is_coverage_required,
                                       "Fail unless the seeds together hit each probe");
  app.add_option("--coverage-prefix", arguments.coverage_prefixes,
                 "Require only the probes whose name starts with one of these")
      ->needs(coverage);
#ifdef TETHERFS_PLANTED_BUGS
  CLI::Option* bug = cli::add_planted_bug_option(app, arguments.planted_bug);
  app.add_option("--expect-violations", arguments.expected_violation_count,
                 "Succeed as soon as this many seeds have a violation and pass without the bug")
      ->needs(bug);
#endif
}

// Each workload has a cluster of its own, and gives the same result without the other.
SeedResult run_workloads(const Arguments& arguments, std::uint64_t seed) {
  if (arguments.workload == "writers") return writers::run_writers(seed, arguments.is_verbose);
  if (arguments.workload == "evictions") return writers::run_evictions(seed, arguments.is_verbose);
  if (arguments.workload == "lapses") return writers::run_lapses(seed, arguments.is_verbose);
  if (arguments.workload == "projects") {
    return run_seed(seed, arguments.is_verbose, generate_project_configuration,
                    AddedWorkloads::kProjects);
  }
  if (arguments.workload == "snapshots") {
    return run_seed(seed, arguments.is_verbose, generate_snapshot_configuration,
                    AddedWorkloads::kProjectsAndSnapshots);
  }
  if (arguments.workload == "restores") return run_restore_seed(seed, arguments.is_verbose);
  if (arguments.workload == "mounts") return mounts::run_mounts(seed, arguments.is_verbose);
  if (arguments.workload == "pages") return mounts::run_pages(seed, arguments.is_verbose);
  if (arguments.workload == "resizes") return mounts::run_resizes(seed, arguments.is_verbose);
  if (arguments.workload == "watches") return mounts::run_watches(seed, arguments.is_verbose);
  if (arguments.workload == "coding") {
    return run_seed(seed, arguments.is_verbose, generate_coding_configuration);
  }
  SeedResult library_result = run_seed(seed, arguments.is_verbose, generate_configuration);
  if (arguments.workload == "library" || library_result.outcome != Outcome::kPassed)
    return library_result;
  SeedResult result = mounts::run_mounts(seed, arguments.is_verbose);
  result.trace_hash += library_result.trace_hash;
  for (const auto& [name, count] : library_result.counters) result.counters[name] += count;
  return result;
}

void report_seed(const Arguments& arguments, const FinishedSeed& finished, Totals& totals) {
  const SeedResult& result = finished.result;
  ++totals.seed_counts[result.outcome];
  totals.trace_hash += result.trace_hash;
  for (const auto& [name, count] : result.counters) totals.counters[name] += count;
  for (const auto& [name, count] : result.probe_hit_counts) {
    totals.probe_hit_counts[name] += count;
    totals.probe_seed_counts[name] += count > 0 ? 1 : 0;
  }

  fmt::print("{}", finished.output);
  if (result.outcome == Outcome::kPassed) return;
  fmt::print("seed {}: {}. Replay: {} --seed {} --verbose{}{}\n\n", finished.seed,
             get_name(result.outcome), arguments.program, finished.seed,
             arguments.workload.empty() ? "" : " --workload " + arguments.workload,
             arguments.planted_bug.empty() ? "" : " --planted-bug " + arguments.planted_bug);
}

void print_totals(Totals& totals) {
  for (const auto& [name, count] : totals.counters) fmt::print("{:<48} {:>12}\n", name, count);
  for (const auto& [name, count] : totals.probe_hit_counts) {
    fmt::print("probe {:<54} {:>9} in {} seeds\n", name, count, totals.probe_seed_counts[name]);
  }
  fmt::print("trace hash: {:016x}\n", totals.trace_hash);
  for (const auto& [outcome, count] : totals.seed_counts) {
    if (count > 0) fmt::print("{}: {} seeds\n", get_name(outcome), count);
  }
}

bool check_coverage(const Counters& probe_hit_counts, const std::vector<std::string>& prefixes) {
  bool is_complete = true;
  for (const auto& [name, count] : probe_hit_counts) {
    const auto is_prefix = [&](const std::string& prefix) { return name.starts_with(prefix); };
    if (count > 0 || std::ranges::none_of(prefixes, is_prefix)) continue;
    fmt::print("probe never hit: {}\n", name);
    is_complete = false;
  }
  return is_complete;
}

// The child process inherits the absence of the planted bug.
void start_control_run(SeedPool& pool, std::uint64_t seed) {
#ifdef TETHERFS_PLANTED_BUGS
  const PlantedBug bug = std::exchange(planted_bug, PlantedBug::kNone);
  const absl::Cleanup restore_bug = [bug] { planted_bug = bug; };
#endif
  pool.start_seed(seed);
}

// Returns whether the run succeeded.
bool run_seeds(const Arguments& arguments) {
  Totals totals;
  const bool is_search = arguments.expected_violation_count > 0;
  // A violation detects the planted bug only if its seed passes a control run without that bug.
  std::set<std::uint64_t> control_seeds;
  std::uint64_t detection_count = 0;
  SeedPool pool(std::bind_front(run_workloads, std::cref(arguments)));
  std::uint64_t started_count = 0;
  do {
    while (started_count < arguments.seed_count && pool.get_running_count() < arguments.job_count) {
      pool.start_seed(arguments.first_seed + started_count++);
    }
    const FinishedSeed finished = pool.wait_for_seed();
    if (control_seeds.contains(finished.seed)) {
      detection_count += finished.result.outcome == Outcome::kPassed ? 1 : 0;
      fmt::print("seed {} without the planted bug: {}\n", finished.seed,
                 get_name(finished.result.outcome));
      continue;
    }
    report_seed(arguments, finished, totals);
    if (is_search && finished.result.outcome == Outcome::kViolation) {
      control_seeds.insert(finished.seed);
      start_control_run(pool, finished.seed);
    }
  } while ((started_count < arguments.seed_count || pool.get_running_count() > 0) &&
           (!is_search || detection_count < arguments.expected_violation_count));
  print_totals(totals);
  if (is_search) return detection_count >= arguments.expected_violation_count;
  if (arguments.is_coverage_required &&
      !check_coverage(totals.probe_hit_counts, arguments.coverage_prefixes))
    return false;
  return totals.seed_counts[Outcome::kPassed] == arguments.seed_count;
}

}  // namespace

}  // namespace tetherfs::simulation

int main(int argc, char** argv) try {
  CLI::App app("Runs TetherFS servers and clients under simulated faults and checks every result.");
  tetherfs::simulation::Arguments arguments{.program = argv[0]};
  add_options(app, arguments);
  CLI11_PARSE(app, argc, argv);
  return run_seeds(arguments) ? EXIT_SUCCESS : EXIT_FAILURE;
} catch (const std::exception& error) {
  std::fprintf(stderr, "error: %s\n", error.what());
  return EXIT_FAILURE;
}
