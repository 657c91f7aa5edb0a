#include "bench/driver.h"

#include <fmt/format.h>

#include "bench/checks.h"
#include "runtime/timer.h"

namespace tetherfs::bench {
namespace {

using Seconds = std::chrono::duration<double>;

runtime::Duration get_scheduled_start(std::uint64_t sequence, double rate) {
  return std::chrono::round<runtime::Duration>(Seconds(static_cast<double>(sequence) / rate));
}

}  // namespace

Task<void> drive_client(runtime::EventLoop& loop, WorkloadClient& client, ClientSchedule share,
                        Statistics& statistics) {
  const Schedule& schedule = share.schedule;
  const auto get_elapsed = [&] { return loop.get_monotonic_time() - share.start_time; };

  for (std::uint64_t sequence = share.client_index; sequence < schedule.operation_limit;
       sequence += share.client_count) {
    OperationTimes times{.started = get_elapsed()};
    times.scheduled = schedule.rate ? get_scheduled_start(sequence, *schedule.rate) : times.started;
    if (times.scheduled >= schedule.duration) co_return;
    if (times.started >= schedule.duration) {
      statistics.record_unstarted(times.started - times.scheduled);
      continue;
    }
    if (times.started < times.scheduled) {
      co_await runtime::sleep_for(loop, times.scheduled - times.started);
      times.started = get_elapsed();
    }

    Operation operation = client.generate_operation(times.started);
    try {
      co_await operation.task;
      times.finished = get_elapsed();
      statistics.record_operation(operation.name, operation.rename, times);
    } catch (const Violation& violation) {
      times.finished = get_elapsed();
      statistics.record_violation(
          fmt::format("client {} at {:.3f} s: {} {}", share.client_index,
                      Seconds(times.started).count(), operation.name, violation.what()),
          times);
      if (operation.is_mutation) co_return;
    }
  }
}

}  // namespace tetherfs::bench
