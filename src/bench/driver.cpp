#include "bench/driver.h"

#include <utility>

#include <fmt/format.h>

#include "bench/checks.h"
#include "runtime/timer.h"

namespace tetherfs::bench {
namespace {

using Seconds = std::chrono::duration<double>;

runtime::Duration get_scheduled_start(std::uint64_t sequence, double rate) {
  return std::chrono::round<runtime::Duration>(Seconds(static_cast<double>(sequence) / rate));
}

// Returns whether the client may continue.
Task<bool> run_operation(runtime::EventLoop& loop, const WorkloadClient& client,
                         Operation operation, OperationTimes times, const ClientSchedule& share,
                         Statistics& statistics) {
  try {
    const std::uint64_t request_count = share.get_request_count ? share.get_request_count() : 0;
    co_await operation.task;
    if (share.get_request_count && share.get_request_count() == request_count) {
      ++statistics.cached_operation_count;
    }
    times.finished = loop.get_monotonic_time() - share.start_time;
    client.classify_operation(operation);
    statistics.record_operation(operation.name, operation.rename, times);
    statistics.byte_count += operation.byte_count;
    co_return true;
  } catch (const Violation& violation) {
    times.finished = loop.get_monotonic_time() - share.start_time;
    statistics.record_violation(
        fmt::format("client {} at {:.3f} s: {} {}", share.client_index,
                    Seconds(times.started).count(), operation.name, violation.what()),
        times);
    co_return !operation.is_mutation;
  }
}

}  // namespace

Task<void> drive_client(runtime::EventLoop& loop, WorkloadClient& client, ClientSchedule share,
                        Statistics& statistics) {
  const Schedule& schedule = share.schedule;
  const auto get_elapsed = [&] { return loop.get_monotonic_time() - share.start_time; };

  for (std::uint64_t sequence = share.client_index;
       sequence < schedule.operation_limit && !client.is_finished();
       sequence += share.client_count) {
    OperationTimes times{.started = get_elapsed()};
    times.scheduled = schedule.rate ? share.offset + get_scheduled_start(sequence, *schedule.rate)
                                    : times.started;
    if (times.scheduled - share.offset >= schedule.duration) break;
    if (times.started - share.offset >= schedule.duration) {
      statistics.record_unstarted(times.started - times.scheduled);
      continue;
    }
    if (times.started < times.scheduled) {
      co_await runtime::sleep_for(loop, times.scheduled - times.started);
      times.started = get_elapsed();
    }

    const bool may_continue = co_await run_operation(
        loop, client, client.generate_operation(times.started), times, share, statistics);
    if (!may_continue) co_return;
  }
  if (std::optional<Operation> operation = client.generate_final_operation()) {
    const runtime::Duration elapsed = get_elapsed();
    co_await run_operation(loop, client, std::move(*operation),
                           {.scheduled = elapsed, .started = elapsed}, share, statistics);
  }
}

}  // namespace tetherfs::bench
