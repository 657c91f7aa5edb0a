#pragma once

#include <vector>

#include "simulation/configuration.h"
#include "simulation/lapse_log.h"
#include "simulation/runtime/simulation.h"

namespace tetherfs::simulation::mounts {

// An interval of virtual time.
struct TimeRange {
  Duration begin{};
  Duration end{};
};

// Records the faults of the hosts, and decides which errors they permit. The rules are those of
// "While servers are unavailable" in docs/posix.md: a fault of the servers alone fails no call.
class FaultLog {
 public:
  // The references must outlive the log.
  FaultLog(const Simulation& simulation, const Configuration& configuration)
      : simulation_(simulation), configuration_(configuration) {}

  [[nodiscard]] Duration get_time() const { return simulation_.get_time(); }

  // Call for each host, by ascending index. `lapses` must outlive the uses of the log.
  void add_host(const LapseLog& lapses) { lapses_.push_back(&lapses); }
  [[nodiscard]] const LapseLog& get_lapses(std::size_t host_index) const {
    return *lapses_.at(host_index);
  }
  void record_restart(std::size_t host_index);
  // The daemon is paused or cut off for `duration` from now on.
  void record_silence(std::size_t host_index, Duration duration);
  // Call when a lock that was requested at `request_time` has been released or refused.
  void record_lock(std::size_t host_index, Duration request_time);

  // Returns whether a call of the host may give `error` for a cause within `range`. Call it after
  // all locks have been released.
  [[nodiscard]] bool permits_host_error(std::size_t host_index, Error error, TimeRange range) const;
  [[nodiscard]] bool may_be_revoked(std::size_t host_index, TimeRange range) const;
  // Returns whether a silence of the host that overlaps `range` has lasted for a session timeout.
  [[nodiscard]] bool may_have_lost_session(std::size_t host_index, TimeRange range) const;
  // Returns whether the faults within `range` may have left a writer silent or revoked.
  [[nodiscard]] bool may_have_abandoned_file(TimeRange range) const;

 private:
  struct HostEvent {
    std::size_t host_index = 0;
    TimeRange range;
  };

  const Simulation& simulation_;
  const Configuration& configuration_;
  std::vector<const LapseLog*> lapses_;
  std::vector<HostEvent> restarts_;
  std::vector<HostEvent> silences_;
  std::vector<HostEvent> expirable_locks_;
};

}  // namespace tetherfs::simulation::mounts
