#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <map>
#include <stop_token>
#include <string>
#include <vector>

#include "base/namespace_limits.h"
#include "black_box/pending_calls.h"

namespace tetherfs::black_box {

// The wall clock of the test process, so that faults on other hosts can be given in Unix time.
// Histories are ordered by counters, never by this clock.
using WallTime = std::chrono::system_clock::time_point;

[[nodiscard]] inline WallTime get_wall_time() { return WallTime::clock::now(); }

class AdminClient;

// What a workload may ask about the faults. Every method is thread-safe.
class FaultLog {
 public:
  virtual ~FaultLog() = default;

  // Whether any fault was in effect at some instant of [start, end].
  [[nodiscard]] virtual bool overlaps_fault(WallTime start, WallTime end) const = 0;
  // Whether any fault began at some instant of [start, end].
  [[nodiscard]] virtual bool has_fault_begun(WallTime start, WallTime end) const = 0;
  // Whether a server may lack the state that a listing began to read at `start`.
  [[nodiscard]] virtual bool may_have_lost_snapshot(WallTime start) const = 0;
  // Whether `server` could exchange no message with a majority of any group throughout
  // [start, end].
  [[nodiscard]] virtual bool was_isolated(int server, WallTime start, WallTime end) const = 0;
  // Whether the clock of some server was wrong by more than 10 s at some instant of [start, end].
  [[nodiscard]] virtual bool was_clock_far_off(WallTime start, WallTime end) const = 0;
  // Whether the daemon of mount `index` was killed at some instant of [start, end]. It is mounted
  // again at the same path, and descriptors of the old mount fail from then on.
  [[nodiscard]] virtual bool was_mount_killed(std::size_t index, WallTime start,
                                              WallTime end) const = 0;

  // Whether a wrong clock may have expired the session of a mutation that was sent at `start`. A
  // client stamps its requests with the time that it last got from a server.
  [[nodiscard]] virtual bool may_have_expired_session(WallTime start) const = 0;
};

struct WorkloadContext {
  // If so, a creation may fail for lack of space until orphans are collected.
  [[nodiscard]] bool has_few_object_numbers() const {
    return object_number_bits < kDefaultObjectNumberBits;
  }

  std::filesystem::path client_config;
  int server_count = 0;  // Servers are numbered from 1.
  // Each has its own daemon. While a daemon is being replaced, calls below its path fail. A path
  // may be a symbolic link whose target changes with the daemon, so it must not be canonicalized.
  std::vector<std::filesystem::path> mountpoints;
  // One per mount. A client with this config shares the network faults of that mount's host.
  std::vector<std::filesystem::path> host_configs;
  std::string directory_name;  // Unused in the root directory. The workload stays below it.
  std::uint64_t seed = 0;
  const FaultLog& faults;
  PendingCalls& pending_calls;
  const AdminClient& admin;
  // Requested once every fault has ended and every server and mount daemon is running.
  std::stop_token stop;
  // The format options of the file system. Numbers are recycled only if they are few, and orphans
  // and locks are held for several of their periods.
  unsigned object_number_bits = 32;
  std::chrono::seconds orphan_grace{300};
  std::chrono::seconds lock_lease{15};
  std::size_t hot_path_client_count = 0;
  bool has_all_features = false;  // Those of features.h, and mounts for the preload library.
  // Runs only the checkers of these promises, such as "atomic-rename". Empty runs all but
  // "hot-path" and "truncate".
  std::vector<std::string> promises;
};

struct Violation {
  std::string promise;  // As named in docs/guarantees.md.
  std::string history;  // The few operations that show it.
};

struct WorkloadReport {
  std::map<std::string, std::uint64_t> counts;
  std::vector<Violation> violations;
};

// Return whether `name` in WorkloadContext::promises selects a checker of that workload.
[[nodiscard]] bool has_library_checker(const std::string& name);
[[nodiscard]] bool has_mount_checker(const std::string& name, bool has_all_features);
// Returns whether `name` is a scenario of the mount workload that runs only as root.
[[nodiscard]] bool is_privileged_scenario(const std::string& name);

// Each workload records and checks calls until `context.stop`, in bounded memory, then verifies
// that every acknowledged change is still present. It returns at once after a violation.
[[nodiscard]] WorkloadReport run_library_workload(const WorkloadContext& context);
[[nodiscard]] WorkloadReport run_mount_workload(const WorkloadContext& context);
// Throws ViolationError instead of reporting a violation.
[[nodiscard]] WorkloadReport run_snapshot_workload(const WorkloadContext& context);

}  // namespace tetherfs::black_box
