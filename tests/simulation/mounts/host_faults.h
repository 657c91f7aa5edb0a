#pragma once

#include "simulation/mounts/host.h"
#include "simulation/mounts/scenario.h"
#include "simulation/testbed.h"

namespace tetherfs::simulation::mounts {

// Kills, pauses and cuts off mount daemons, and causes elections meanwhile. Each fault ends by
// itself, and no call advances virtual time.
class HostFaults {
 public:
  // The references must outlive it.
  HostFaults(Testbed& testbed, Environment& environment)
      : testbed_(testbed), environment_(environment) {}

  // Returns the duration of the fault. `host` must live as long as the simulation runs.
  Duration inject_fault(Host& host);
  // Schedules the kill and restart of each partition's leader within `max_delay`.
  void schedule_elections(Duration max_delay);
  // Cancels the scheduled elections.
  void stop() { is_stopped_ = true; }

 private:
  void restart_leader(GroupId partition);

  Testbed& testbed_;
  Environment& environment_;
  bool is_stopped_ = false;
};

}  // namespace tetherfs::simulation::mounts
