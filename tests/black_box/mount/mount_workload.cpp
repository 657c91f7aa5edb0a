// Runs each scenario on its own thread, round after round. A round is audited when it ends, kept
// through later faults, and audited again before its files are removed.

#include <sched.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <thread>

#include <fmt/format.h>

#include "base/check.h"
#include "black_box/mount/round.h"
#include "black_box/workload.h"

namespace tetherfs::black_box::mount {
namespace {

struct Scenario {
  std::string_view name;
  std::string_view promise;
  std::unique_ptr<Round> (*make_round)(const RoundParameters&);
  // A random kept round is retired for each new one, so some are kept much longer than others.
  std::size_t max_kept_round_count = 16;
};

constexpr auto kScenarios = std::to_array<Scenario>({
    {"deep-path", promises::kLinearizability, make_deep_path_round},
    {"exactly-once", promises::kExactlyOnce, make_exactly_once_round},
    {"handle", promises::kHandleIdentity, make_handle_round},
    {"listing", promises::kAtomicRename, make_listing_round},
    {"lock", promises::kLocks, make_lock_round},
    {"name-race", promises::kLinearizability, make_race_round},
    {"namespace", promises::kLinearizability, make_namespace_round},
    {"orphan", promises::kOpenOrphans, make_orphan_round},
    {"publish", promises::kPublication, make_publish_round},
    {"rename-race", promises::kAtomicRename, make_race_round},
    {"snapshot", promises::kSnapshotListing, make_snapshot_round, 0},
});

// Every scenario checks durability.
bool is_selected(const Scenario& scenario, const std::vector<std::string>& selection) {
  return selection.empty() || std::ranges::any_of(selection, [&](std::string_view name) {
           return name == scenario.promise || name == scenario.name ||
                  name == promises::kDurability;
         });
}

class ScenarioRunner {
 public:
  ScenarioRunner(WorkloadState& state, const Scenario& scenario, std::uint64_t seed)
      : state_(state), scenario_(scenario), random_(seed) {}

  void run() {
    for (std::uint64_t number = 0; !state_.get_context().stop.stop_requested(); ++number) {
      run_round(scenario_.make_round({state_, fmt::format("{}-{}", scenario_.name, number),
                                      scenario_.promise, random_.draw_seed()}));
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
    } catch (const DaemonKilled&) {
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
  std::vector<KeptRound> kept_rounds_;
};

void run_until_aborted(const std::function<void()>& function) {
  try {
    function();
  } catch (const WorkloadAborted&) {
    return;
  }
}

void run_scenarios(WorkloadState& state) {
  // Otherwise each child of the test would inherit descriptors on the mounts until its exec, which
  // keeps files and locks open, and then waits for a daemon that is paused or has no servers.
  check(close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_UNSHARE) == 0, "close_range failed");
  // The other threads of the process keep their umask.
  check(unshare(CLONE_FS) == 0, "unshare failed");
  umask(022);
  CallLog log(state, "setup", promises::kLinearizability);
  const MountCaller top_creator(log, 0, true);
  Random random(state.get_context().seed);
  std::vector<std::jthread> threads;
  threads.reserve(kScenarios.size());
  for (const Scenario& scenario : kScenarios) {
    if (!is_selected(scenario, state.get_context().promises)) continue;
    threads.emplace_back(run_until_aborted, [&state, &scenario, seed = random.draw_seed()] {
      ScenarioRunner(state, scenario, seed).run();
    });
  }
}

}  // namespace
}  // namespace tetherfs::black_box::mount

namespace tetherfs::black_box {

WorkloadReport run_mount_workload(const WorkloadContext& context) {
  mount::WorkloadState state(context);
  std::thread(mount::run_until_aborted, [&state] { mount::run_scenarios(state); }).join();
  return state.get_report();
}

}  // namespace tetherfs::black_box
