#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <limits>
#include <optional>

#include "bench/statistics.h"
#include "bench/workload.h"

namespace tetherfs::bench {

// When operations start. No operation starts after `duration`; those in flight are awaited.
struct Schedule {
  runtime::Duration duration = std::chrono::seconds(10);
  // Operations per second over all clients, evenly spaced and assigned in rotation. If empty, each
  // client starts an operation when its previous one has finished.
  std::optional<double> rate;
  // Ends the run after this many operations over all clients.
  std::uint64_t operation_limit = std::numeric_limits<std::uint64_t>::max();
};

// The share of a Schedule that one client executes.
struct ClientSchedule {
  Schedule schedule;
  runtime::MonotonicTime start_time;
  std::size_t client_index = 0;
  std::size_t client_count = 1;
  runtime::Duration offset{};  // From `start_time` to the start of the schedule.
  std::function<std::uint64_t()> get_request_count{};  // Empty on a mount.
};

// Runs the operations of `client` on `loop` and records them in `statistics`.
Task<void> drive_client(runtime::EventLoop& loop, WorkloadClient& client, ClientSchedule share,
                        Statistics& statistics);

}  // namespace tetherfs::bench
