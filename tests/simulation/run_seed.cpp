#include "simulation/run_seed.h"

#include <optional>
#include <tuple>

#include <spdlog/spdlog.h>

#include "base/namespace_limits.h"
#include "base/probe.h"
#include "simulation/liveness_phase.h"
#include "simulation/projects/project_workload.h"
#include "simulation/snapshots/snapshot_workload.h"
#include "simulation/testbed.h"
#include "simulation/trace.h"
#include "verify/history_checker.h"
#include "verify/history_format.h"

namespace tetherfs::simulation {

namespace {

using namespace std::chrono_literals;

constexpr int kRoundCount = 20;

// With the narrowest object numbers, the applications' files would leave too few for the workload.
void prepare_applications(Testbed& testbed) {
  if (testbed.configuration.cluster_map.parameters().object_number_bits() == kMinObjectNumberBits)
    return;
  ClientNode& node = testbed.clients.front();
  const Result<Attributes> directory =
      testbed.simulation.run_task(node.get_session().client.create_directory(
          {}, kRootId, kReservedName, {.partition = testbed.random.generate_below(1000U)}));
  check(directory.has_value(), "the applications' directory is created before any fault");
  const auto create_file = [&](const std::string& name) {
    const Result<CreateResult> file = testbed.simulation.run_task(
        node.get_unrecorded_session().client.create_file({}, directory->id, name, {}));
    check(file.has_value(), "the counter's files are created before any fault");
    return file->attributes;
  };
  const Attributes counter = create_file("counter");
  testbed.applications.start(directory->id, counter, create_file("guarded"));
}

// A drift accumulates, so the clocks can differ by more than a session timeout without any jump.
void record_clock_errors(Testbed& testbed) {
  for (ServerNode& node : testbed.cluster.get_nodes()) {
    if (node.is_running()) testbed.applications.record_server_clock_offset(node.get_clock_error());
  }
}

// A fault strikes during a burst of operations. Smaller bursts follow while it lasts.
void run_round(Testbed& testbed, std::optional<ProjectWorkload>& projects,
               std::optional<SnapshotWorkload>& snapshots) {
  Random& random = testbed.random;
  // A fault that strikes a stalled cluster interrupts nothing, so most rounds let it recover first.
  if (random.generate_bool(0.7)) {
    std::ignore = testbed.simulation.run_until([&] { return testbed.are_clients_idle(); }, 3s);
  }
  testbed.queue_scenarios(random.generate_between(5, 40));
  testbed.start_applications();
  if (projects) projects->start_change();
  if (snapshots) snapshots->start_change();
  testbed.membership.capture_images();
  if (random.generate_bool(0.3)) testbed.fsck.start_check();
  for (int fault_count = random.choose_value({0, 1, 1, 1, 2}); fault_count > 0; --fault_count) {
    testbed.simulation.run_for(random.generate_duration({0ms, random.choose_value({5ms, 40ms})}));
    testbed.faults.inject_fault();
  }
  for (int burst_count = random.generate_between(1, 6); burst_count > 0; --burst_count) {
    testbed.simulation.run_for(random.generate_duration({20ms, 400ms}));
    testbed.membership.update_servers();
    if (testbed.configuration.cluster_map.has_coding()) testbed.membership.disturb_coding();
    record_clock_errors(testbed);
    testbed.queue_scenarios(random.generate_between(1, 4));
    if (random.generate_bool(0.3)) testbed.start_applications();
    if (projects && random.generate_bool(0.3)) projects->start_change();
    if (snapshots && random.generate_bool(0.3)) snapshots->start_change();
  }
  testbed.applications.check_results();
  if (snapshots) snapshots->check_results();
  testbed.cluster.check_digests();
}

std::optional<SeedFailure> run_phases(Testbed& testbed, std::optional<ProjectWorkload>& projects,
                                      std::optional<SnapshotWorkload>& snapshots) {
  try {
    prepare_applications(testbed);
    if (projects) projects->prepare_trees();
    if (snapshots) snapshots->prepare_trees();
    testbed.faults.enable_frame_faults();
    for (int round = 0; round < kRoundCount; ++round) run_round(testbed, projects, snapshots);
    run_liveness_phase(testbed, [&] {
      if (snapshots) snapshots->check_settled_snapshots();
      if (projects) projects->check_settled_tree();
    });
  } catch (const SeedFailure& failure) {
    return failure;
  }
  return std::nullopt;
}

std::optional<SeedFailure> check_history(const verify::History& history, const Trace& trace,
                                         Testbed& testbed) {
  const Configuration& configuration = testbed.configuration;
  const auto get_elapsed_time = [&](verify::EventIndex first, verify::EventIndex last) {
    return trace.get_event_time(last) - trace.get_event_time(first);
  };
  const auto has_lease_elapsed = [&](verify::EventIndex first, verify::EventIndex last) {
    return get_elapsed_time(first, last) >= configuration.get_lock_lease();
  };
  const auto is_guarded_against = [&](const verify::Operation& call, verify::EventIndex event) {
    return std::ranges::any_of(testbed.clients, [&](const ClientNode& node) {
      const auto lapses = node.get_lapses().find(call.client);
      if (lapses == node.get_lapses().end()) return false;
      const auto contact_time = lapses->second.find_contact_time(
          trace.get_event_time(call.invoked_at), trace.get_event_time(call.returned_at));
      return contact_time && *contact_time <= trace.get_event_time(event);
    });
  };
  const verify::CheckResult result = verify::check_history(
      history, {.allow_no_space = configuration.cluster_map.parameters().object_number_bits() <
                                  kDefaultObjectNumberBits,
                .allow_lock_expiry = true,
                .has_lease_elapsed = has_lease_elapsed,
                .get_elapsed_time = get_elapsed_time,
                .is_guarded_against = is_guarded_against});
  testbed.counters["check.history_steps"] += result.step_count;
  if (result.verdict == verify::Verdict::kLinearizable) return std::nullopt;
  const bool is_violation = result.verdict == verify::Verdict::kViolation;
  return SeedFailure(is_violation ? Outcome::kViolation : Outcome::kUndecided, result.explanation);
}

// For the calls that few scenarios make, or that seldom succeed.
void hit_success_probes(std::string_view call_name) {
  if (call_name == "append") hit_probe<"simulator.append_succeeded">();
  if (call_name == "create_special_file") hit_probe<"simulator.create_special_file_succeeded">();
  if (call_name == "punch_hole") hit_probe<"simulator.punch_hole_succeeded">();
  if (call_name == "set_lock") hit_probe<"simulator.set_lock_succeeded">();
  if (call_name == "set_xattr") hit_probe<"simulator.set_xattr_succeeded">();
}

void count_operations(const verify::History& history, Counters& counters) {
  counters["history.operations"] += history.size();
  for (const verify::Operation& operation : history) {
    if (operation.result) {
      ++counters[fmt::format("success.{}", verify::get_name(operation.call))];
      hit_success_probes(verify::get_name(operation.call));
    } else {
      ++counters[fmt::format("error.{}", get_message(operation.result.error()))];
    }
  }
}

}  // namespace

SeedResult run_seed(std::uint64_t seed, bool is_verbose, Configuration (*generate)(Random&),
                    AddedWorkloads added) {
  Simulation simulation(seed);
  Trace trace(simulation, is_verbose);
  Testbed testbed(simulation, trace.get_recorder(), generate(simulation.get_random()));
  spdlog::info(format_configuration(testbed.configuration));
  std::optional<ProjectWorkload> projects;
  if (added != AddedWorkloads::kNone) projects.emplace(testbed);
  std::optional<SnapshotWorkload> snapshots;
  if (added == AddedWorkloads::kProjectsAndSnapshots) snapshots.emplace(testbed);
  const std::optional<SeedFailure> run_failure = run_phases(testbed, projects, snapshots);

  const verify::History history = testbed.recorder.get_history();
  for (const verify::Operation& operation : history) {
    const std::string line = verify::format_operation(operation);
    simulation.add_to_trace_hash(line);
    if (is_verbose) fmt::print("{}\n", line);
  }
  const std::optional<SeedFailure> history_failure = check_history(history, trace, testbed);

  Outcome outcome = Outcome::kPassed;
  if (run_failure || history_failure)
    fmt::print("{}\n", format_configuration(testbed.configuration));
  if (run_failure) {
    fmt::print("{}\n{}", run_failure->what(), trace.format_tail());
    outcome = run_failure->get_outcome();
  }
  if (history_failure) {
    fmt::print("history check: {}\n", history_failure->what());
    if (!run_failure || history_failure->get_outcome() == Outcome::kViolation)
      outcome = history_failure->get_outcome();
  }

  Counters& counters = testbed.counters;
  count_operations(history, counters);
  testbed.cluster.add_counters(counters);
  counters["history.recycled_numbers"] += testbed.workload.get_hints().get_recycled_count();
  counters["history.virtual_seconds"] += simulation.get_time() / 1s;
  return {outcome, simulation.get_trace_hash(), counters, Probe::get_hit_counts()};
}

}  // namespace tetherfs::simulation
