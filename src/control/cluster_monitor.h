#pragma once

#include <cstdint>
#include <optional>

#include <absl/container/flat_hash_map.h>

#include "control/cluster_health.h"
#include "control/observation.h"
#include "control/options.h"

namespace tetherfs::control {

// Derives durations and rates from successive polls. A new leader of the control group starts
// without this history, which delays its decisions and never makes one wrong.
class ClusterMonitor {
 public:
  // `options` must outlive the monitor.
  explicit ClusterMonitor(const ControlOptions& options) : options_(options) {}

  // The result is valid until the next call.
  const ClusterObservation& record_poll(const ClusterHealth& health, runtime::MonotonicTime now);

 private:
  struct GroupHistory {
    std::uint32_t preferred_leader = 0;
    runtime::MonotonicTime next_leader_change_time;
    // Of the leader at the previous poll.
    std::uint64_t request_count = 0;
  };

  void record_server(const ServerHealth& health, runtime::Duration elapsed);
  void record_group(const GroupHealth& health, runtime::MonotonicTime now,
                    runtime::Duration elapsed);

  const ControlOptions& options_;
  std::optional<runtime::MonotonicTime> last_poll_time_;
  ClusterObservation observation_;
  absl::flat_hash_map<std::uint32_t, GroupHistory> histories_;
};

}  // namespace tetherfs::control
