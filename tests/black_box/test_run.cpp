#include "black_box/test_run.h"

#include <unistd.h>

#include <algorithm>
#include <condition_variable>
#include <cstdio>
#include <cstdlib>
#include <system_error>
#include <thread>
#include <utility>

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "black_box/fault_scheduler.h"
#include "black_box/progress_check.h"
#include "cluster/mount/support/mount_fixture.h"

namespace tetherfs::black_box {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

}  // namespace

bool TestRun::execute() {
  {
    const std::jthread watchdog(std::bind_front(&TestRun::abort_if_stalled, this));
    run_step([this] {
      options_.client_config.empty() ? test_local_cluster() : test_existing_cluster();
    });
  }
  return print_report();
}

void TestRun::test_local_cluster() {
  Testbed testbed(options_, intervals_, pending_calls_);
  FaultScheduler scheduler(testbed);
  Target target{.client_config = testbed.servers.get_cluster().get_client_config(),
                .admin = testbed.admin,
                .advance_faults = [&] { scheduler.run_round(); },
                .require_running = [&] { testbed.require_running(); }};
  for (const LocalMount& mount : testbed.mounts) {
    target.mountpoints.push_back(mount.get_path());
    target.host_configs.push_back(mount.get_client_config());
  }
  test_target(target);
  for (const LocalMount& mount : testbed.mounts) {
    const auto events = mount.count_directory_cache_events();
    const std::scoped_lock lock(mutex_);
    for (const auto& [event, count] : events) report_.counts["directory_cache." + event] += count;
  }
  if (options_.min_cached_lookup_count > 0 &&
      report_.counts[options_.caches_only_names ? "directory_cache.walk_admitted"
                                                : "directory_cache.attributes_cached"] == 0) {
    throw std::runtime_error("--cache-directories: no kernel has cached a directory");
  }
  if (!options_.has_page_cache) return;
  const std::scoped_lock lock(mutex_);
  for (const LocalMount& mount : testbed.mounts) {
    for (const auto& [name, value] : mount.read_page_counters())
      report_.counts["page_cache." + name] += value;
  }
  if (report_.counts["page_cache.opens_total"] == 0 && !cluster_test::find_page_cache_error())
    report_.violations.push_back({"test-error", "no descriptor has used the page cache"});
}

void TestRun::test_existing_cluster() {
  const AdminClient admin(options_.tetherfs_binary, options_.admin_config);
  const auto reload_faults = [this] {
    if (!options_.fault_file.empty()) intervals_.load_file(options_.fault_file);
    std::this_thread::sleep_for(50ms);
  };
  reload_faults();
  admin.wait_until_healthy();
  test_target({.client_config = options_.client_config,
               .mountpoints = options_.mountpoints,
               .host_configs = std::vector(options_.mountpoints.size(), options_.client_config),
               .admin = admin,
               .advance_faults = reload_faults});
}

void TestRun::test_target(const Target& target) {
  const std::string prefix = fmt::format("black-box-{}-{}", std::time(nullptr), getpid());
  const auto server_count = static_cast<int>(target.admin.get_status().at("servers").size());
  const std::stop_source stop;
  std::vector<std::jthread> workloads;
  std::vector<std::string> names(options_.workloads.begin(), options_.workloads.end());
  if (options_.has_all_features && options_.promises.empty()) names.emplace_back("snapshots");
  workloads.reserve(names.size());
  for (const std::string& name : names) {
    workloads.emplace_back(
        &TestRun::run_workload, this, name,
        WorkloadContext{.client_config = target.client_config,
                        .server_count = server_count,
                        .mountpoints = target.mountpoints,
                        .host_configs = target.host_configs,
                        .directory_name = fmt::format("{}-{}", prefix, name),
                        .seed = options_.seed,
                        .faults = intervals_,
                        .pending_calls = pending_calls_,
                        .admin = target.admin,
                        .stop = stop.get_token(),
                        .object_number_bits = options_.object_number_bits,
                        .orphan_grace = std::chrono::seconds(options_.orphan_grace_seconds),
                        .lock_lease = std::chrono::seconds(options_.lock_lease_seconds),
                        .hot_path_client_count = options_.hot_path_client_count,
                        .has_all_features = options_.has_all_features,
                        .promises = options_.promises});
  }
  const bool has_recovered = run_step([&] {
    const Clock::time_point end = Clock::now() + std::chrono::seconds(options_.duration_seconds);
    std::this_thread::sleep_for(1s);
    while (Clock::now() < end && !has_violation()) target.advance_faults();
    if (has_expected_violation()) return;
    spdlog::info("the faults have ended");
    target.admin.wait_until_healthy();
    pending_calls_.wait_for_current_calls("in a healthy cluster");
  });
  stop.request_stop();
  // The workloads might wait for a crashed or unavailable server until the timeout.
  if (!has_recovered || has_expected_violation()) exit_with_report();
  workloads.clear();
  spdlog::info("the workloads have ended");
  run_step([&] { check_progress(target.client_config, target.admin, "in a healthy cluster"); });
  run_step([&] { target.admin.wait_until_healthy(); });
  run_step([&] { target.admin.run_fsck(); });
  run_step(target.require_running);
}

void TestRun::run_workload(const std::string& name, const WorkloadContext& context) {
  run_step([&] {
    const std::map<std::string, WorkloadReport (*)(const WorkloadContext&)> workloads = {
        {"library", run_library_workload},
        {"mount", run_mount_workload},
        {"snapshots", run_snapshot_workload}};
    WorkloadReport report = workloads.at(name)(context);
    for (Violation& violation : report.violations) add_violation(std::move(violation));
    const std::scoped_lock lock(mutex_);
    for (const auto& [key, count] : report.counts)
      report_.counts[fmt::format("{}.{}", name, key)] = count;
  });
}

bool TestRun::run_step(const std::function<void()>& step) {
  try {
    step();
    return true;
  } catch (const ViolationError& error) {
    add_violation({error.promise, error.what()});
  } catch (const std::exception& error) {
    add_violation({"test-error", error.what()});
  }
  return false;
}

void TestRun::add_violation(Violation violation) {
  spdlog::error("violation of {}:\n{}", violation.promise, violation.history);
  const std::scoped_lock lock(mutex_);
  report_.violations.push_back(std::move(violation));
}

bool TestRun::has_violation() const {
  const std::scoped_lock lock(mutex_);
  return !report_.violations.empty();
}

bool TestRun::has_expected_violation() const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(report_.violations, [this](const Violation& violation) {
    return std::ranges::count(options_.expected_promises, violation.promise) > 0;
  });
}

void TestRun::abort_if_stalled(const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop, options_.get_timeout(), [] { return false; });
  if (stop.stop_requested()) return;
  add_violation({"availability", fmt::format("the run has not finished within {} s",
                                             options_.get_timeout().count())});
  exit_with_report();
}

// The watchdogs of the mounts and of the cluster's directory end the other processes.
void TestRun::exit_with_report() const { std::_Exit(print_report() ? EXIT_SUCCESS : EXIT_FAILURE); }

bool TestRun::print_report() const {
  const bool has_passed =
      options_.expected_promises.empty() ? !has_violation() : has_expected_violation();
  const std::scoped_lock lock(mutex_);
  auto counts = report_.counts;
  for (const auto& [kind, count] : intervals_.count_by_kind()) counts["faults." + kind] = count;
  for (const auto& [name, count] : counts) fmt::print("{:<64} {:>12}\n", name, count);
  for (const Violation& violation : report_.violations) {
    fmt::print("\nViolation of {}:\n{}\n", violation.promise, violation.history);
  }
  fmt::print("\n{}: {} violations with seed {}.\n", has_passed ? "PASSED" : "FAILED",
             report_.violations.size(), options_.seed);
  if (has_passed) {
    std::error_code ignored;
    std::filesystem::remove_all(options_.output_directory, ignored);
  } else {
    fmt::print("The logs are in {}\n", options_.output_directory.string());
  }
  std::fflush(stdout);
  return has_passed;
}

}  // namespace tetherfs::black_box
