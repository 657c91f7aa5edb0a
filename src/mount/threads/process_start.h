#pragma once

#include <sys/types.h>

#include <chrono>

#include "mount/data/worker_pool.h"

namespace tetherfs::mount {

// Reads CLOCK_BOOTTIME, in which /proc gives the start times of processes.
[[nodiscard]] std::chrono::nanoseconds read_boot_clock();

// Returns the unit to which those start times are rounded down.
[[nodiscard]] std::chrono::nanoseconds get_clock_tick();

// Returns whether the process of `thread` is known to have started after `boot_time`, a result of
// read_boot_clock. It takes at most 100 ms.
Task<bool> has_started_after(WorkerPool& workers, pid_t thread, std::chrono::nanoseconds boot_time);

}  // namespace tetherfs::mount
