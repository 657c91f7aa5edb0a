// Runs each scenario on its own thread, round after round. A round is audited when it ends, kept
// through later faults, and audited again before its files are removed.

#include <sched.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <future>
#include <thread>

#include <fmt/format.h>

#include "base/check.h"
#include "black_box/mount/round.h"
#include "black_box/workload.h"

namespace tetherfs::black_box::mount {
namespace {

using namespace std::chrono_literals;

struct Scenario {
  std::string_view name;
  std::string_view promise;
  std::unique_ptr<Round> (*make_round)(const RoundParameters&);
  // A random kept round is retired for each new one, so some are kept much longer than others.
  std::size_t max_kept_round_count = 16;
  // Bounds the CPU use of a scenario whose workers do not sleep, unless it runs alone.
  std::chrono::milliseconds max_round_interval{1};
  bool needs_root = false;
  // Above 1 for a scenario that mostly waits. It then has four times as many if it runs alone.
  int runner_count = 1;
  bool needs_features = false;
};

constexpr Scenario require_features(Scenario scenario) {
  scenario.needs_root = true;
  scenario.needs_features = true;
  return scenario;
}

constexpr auto kScenarios = std::to_array<Scenario>({
    {"acl", promises::kLinearizability, make_acl_round, 4, 4s, /*needs_root=*/true},
    {"cache", promises::kLinearizability, make_cache_round, 4, 1ms, /*needs_root=*/true, 4},
    {"cached-path", promises::kLinearizability, make_cached_path_round, 4, 4s},
    {"deep-path", promises::kLinearizability, make_deep_path_round},
    {"directory-handle", promises::kHandleIdentity, make_directory_handle_round, 4, 1s,
     /*needs_root=*/true},
    {"directory-tree", promises::kLinearizability, make_directory_tree_round, 4, 2s},
    {"exactly-once", promises::kExactlyOnce, make_exactly_once_round},
    {"follow", promises::kFileData, make_follow_round, 4, 3s},
    {"handle", promises::kHandleIdentity, make_handle_round},
    require_features({"key-scope", promises::kProjects, make_key_scope_round, 0, 1s}),
    {"listing", promises::kAtomicRename, make_listing_round},
    {"lock", promises::kLocks, make_lock_round},
    {"lock-release", promises::kLocks, make_lock_release_round, 0, 2s},
    {"mapping", promises::kFileData, make_mapping_round, 4, 2s},
    {"name-race", promises::kLinearizability, make_race_round},
    {"namespace", promises::kLinearizability, make_namespace_round},
    {"orphan", promises::kOpenOrphans, make_orphan_round},
    {"overwrite", promises::kFileData, make_overwrite_round, 4, 1s, /*needs_root=*/false, 2},
    {"owner", promises::kLinearizability, make_owner_round, 4, 4s, /*needs_root=*/true},
    {"preserve", promises::kFileData, make_preserve_round, 4, 3s},
    {"publish", promises::kPublication, make_publish_round},
    // Kept rounds would use up the quota.
    require_features({"quota", promises::kProjects, make_quota_round, 0, 5s}),
    {"removal", promises::kLinearizability, make_removal_round, 4, 1s},
    {"rename-race", promises::kAtomicRename, make_race_round},
    require_features({"seal", promises::kLinearizability, make_seal_round, 4, 1s}),
    {"snapshot", promises::kSnapshotListing, make_snapshot_round, 0},
    require_features({"trash", promises::kProjects, make_trash_round, 4, 1s, true, 2}),
    {"truncate", promises::kFileData, make_truncate_round, 4, 3s},
    {"watch", promises::kFileData, make_watch_round, 0, 2s},
    {"working-directory", promises::kLinearizability, make_working_directory_round, 4, 2s},
});

// Every scenario checks durability.
bool is_selected(const Scenario& scenario, const std::vector<std::string>& selection) {
  if (scenario.needs_root && geteuid() != 0) return false;
  const auto is_named = [&](std::string_view name) {
    return std::ranges::count(selection, name) > 0;
  };
  // Before Linux 6.6, the reads of an open descriptor see a remote overwrite only after a delay.
  if (scenario.make_round == make_overwrite_round) return is_named(scenario.name);
  if (is_named(scenario.promise) || is_named(scenario.name)) return true;
  // A fault can expire a contended lock. That fails the mutations of every scenario on its mount.
  if (scenario.make_round == make_lock_round) return false;
  return selection.empty() || is_named(promises::kDurability);
}

std::vector<Scenario> select_scenarios(const std::vector<std::string>& selection,
                                       bool has_all_features) {
  std::vector<Scenario> scenarios;
  std::ranges::copy_if(kScenarios, std::back_inserter(scenarios), [&](const Scenario& scenario) {
    return (has_all_features || !scenario.needs_features) && is_selected(scenario, selection);
  });
  return scenarios;
}

class ScenarioRunner {
 public:
  ScenarioRunner(WorkloadState& state, const Scenario& scenario, std::uint64_t seed,
                 bool is_only_scenario)
      : state_(state), scenario_(scenario), random_(seed), is_only_scenario_(is_only_scenario) {}

  void run() {
    while (!state_.get_context().stop.stop_requested()) {
      run_round(scenario_.make_round(
          {state_, fmt::format("{}-{}", scenario_.name, state_.allocate_round_number()),
           scenario_.promise, random_.draw_seed(), is_only_scenario_}));
      if (!is_only_scenario_) random_.sleep_up_to(scenario_.max_round_interval);
      // The first kept round is usually old, so its object numbers are the first to be recycled.
      if (kept_rounds_.size() > 1) audit_again(kept_rounds_.front());
      if (kept_rounds_.size() > scenario_.max_kept_round_count) {
        std::swap(kept_rounds_[random_.draw_below(kept_rounds_.size())], kept_rounds_.back());
        retire_last_round();
      }
    }
    while (!kept_rounds_.empty()) retire_last_round();
  }

 private:
  using Phase = void (Round::*)(MountCaller&);

  struct KeptRound {
    std::unique_ptr<Round> round;
    WallTime audited_at;
  };

  // Returns false if the daemon was killed.
  bool try_phase(Round& round, Phase phase) {
    try {
      MountCaller caller(round.get_log(),
                         random_.draw_below(state_.get_context().mountpoints.size()));
      (round.*phase)(caller);
      return true;
    } catch (const OutcomeUnknown&) {
      return false;
    }
  }

  void complete_phase(Round& round, Phase phase) {
    while (!try_phase(round, phase)) {
    }
  }

  void run_round(std::unique_ptr<Round> round) {
    if (!try_phase(*round, &Round::set_up)) return remove_round(*round);
    round->run();
    complete_phase(*round, &Round::audit);
    round->get_log().set_promise(round->get_lasting_promise());
    state_.add_count(fmt::format("scenario.{}.rounds", scenario_.name));
    kept_rounds_.push_back({std::move(round), WallTime::clock::now()});
  }

  void audit_again(KeptRound& kept) {
    const bool follows_fault =
        state_.get_context().faults.overlaps_fault(kept.audited_at, WallTime::clock::now());
    kept.audited_at = WallTime::clock::now();
    complete_phase(*kept.round, &Round::audit);
    state_.add_count("durability_audits");
    state_.add_count("durability_audits_after_faults", follows_fault ? 1 : 0);
  }

  void retire_last_round() {
    audit_again(kept_rounds_.back());
    remove_round(*kept_rounds_.back().round);
    kept_rounds_.pop_back();
  }

  void remove_round(Round& round) {
    complete_phase(round, &Round::remove_files);
    round.get_log().count_calls(std::string(scenario_.name));
  }

  WorkloadState& state_;
  const Scenario& scenario_;
  Random random_;
  bool is_only_scenario_;
  std::vector<KeptRound> kept_rounds_;
};

void run_until_aborted(const std::function<void()>& function) {
  try {
    function();
  } catch (const WorkloadAborted&) {
    return;
  }
}

void run_scenarios(WorkloadState& state, const std::vector<Scenario>& scenarios) {
  CallLog log(state, "setup", promises::kLinearizability);
  const MountCaller top_creator(log, 0, true);
  Random random(state.get_context().seed);
  std::vector<std::jthread> threads;
  const bool is_only_scenario = scenarios.size() == 1;
  for (const Scenario& scenario : scenarios) {
    const int runner_count =
        scenario.runner_count * (is_only_scenario && scenario.runner_count > 1 ? 4 : 1);
    for (int count = 0; count < runner_count; ++count) {
      threads.emplace_back(run_until_aborted, [=, &state, &scenario, seed = random.draw_seed()] {
        ScenarioRunner(state, scenario, seed, is_only_scenario).run();
      });
    }
  }
}

// Must run on a new thread, whose descriptor table and umask it changes.
WorkloadReport run_workload(const WorkloadContext& context, asio::thread_pool& launcher) {
  // Otherwise each child of the test would inherit descriptors on the mounts until its exec, which
  // keeps files and locks open, and then waits for a daemon that is paused or has no servers.
  check(close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_UNSHARE) == 0, "close_range failed");
  // The other threads of the process keep their umask.
  check(unshare(CLONE_FS) == 0, "unshare failed");
  umask(022);
  WorkloadState state(context, launcher);
  const std::vector<Scenario> scenarios =
      select_scenarios(context.promises, context.has_all_features);
  run_until_aborted([&] { run_scenarios(state, scenarios); });
  return state.get_report();
}

}  // namespace
}  // namespace tetherfs::black_box::mount

namespace tetherfs::black_box {

bool has_mount_checker(const std::string& name, bool has_all_features) {
  return !mount::select_scenarios({name}, has_all_features).empty();
}

bool is_privileged_scenario(const std::string& name) {
  return std::ranges::any_of(mount::kScenarios, [&](const mount::Scenario& scenario) {
    return scenario.name == name && scenario.needs_root;
  });
}

WorkloadReport run_mount_workload(const WorkloadContext& context) {
  // Posting to an event loop would need a descriptor of this table.
  asio::thread_pool launcher(1);
  return std::async(std::launch::async, [&] { return mount::run_workload(context, launcher); })
      .get();
}

}  // namespace tetherfs::black_box
