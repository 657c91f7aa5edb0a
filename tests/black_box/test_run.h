#pragma once

#include <filesystem>
#include <functional>
#include <mutex>
#include <stop_token>
#include <string>
#include <vector>

#include "black_box/admin_client.h"
#include "black_box/fault_intervals.h"
#include "black_box/options.h"
#include "black_box/workload.h"

namespace tetherfs::black_box {

// One run of the test: the workloads under faults, the final checks, and the report.
class TestRun {
 public:
  explicit TestRun(const Options& options) : options_(options) {}

  // Prints the report, and returns whether the run passed. If the run stalls, prints what it has
  // and ends the process with a failure.
  [[nodiscard]] bool execute();

 private:
  struct Target {
    std::filesystem::path client_config;
    std::vector<std::filesystem::path> mountpoints;
    std::vector<std::filesystem::path> host_configs;
    const AdminClient& admin;
    // Called repeatedly while the workloads run.
    std::function<void()> advance_faults;
    // Throws ViolationError for a crashed process.
    std::function<void()> require_running = [] {};
  };

  void test_local_cluster();
  void test_existing_cluster();
  void test_target(const Target& target);
  void run_workload(const std::string& name, const WorkloadContext& context);
  // Records an exception of `step` as a violation, and returns whether there was none.
  bool run_step(const std::function<void()>& step);
  void add_violation(Violation violation);
  [[nodiscard]] bool has_violation() const;
  [[nodiscard]] bool has_expected_violation() const;
  void abort_if_stalled(const std::stop_token& stop);
  [[noreturn]] void exit_with_report() const;
  // Returns whether the run passed, and in that case removes the output directory.
  [[nodiscard]] bool print_report() const;

  const Options& options_;
  FaultIntervals intervals_;
  PendingCalls pending_calls_{options_.get_call_timeout()};
  mutable std::mutex mutex_;  // Guards `report_`.
  WorkloadReport report_;
};

}  // namespace tetherfs::black_box
