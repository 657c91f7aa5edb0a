#pragma once

#include <algorithm>
#include <chrono>
#include <cstddef>
#include <utility>

#include "base/units.h"
#include "chunk/memory_budget.h"
#include "runtime/task_scope.h"
#include "runtime/timer.h"

namespace tetherfs::chunk {

// Runs tasks that each hold one stripe in memory, as many at once as a budget of the shard admits.
class StripeJobs {
 public:
  StripeJobs(runtime::EventLoop& loop, MemoryBudget& budget) : loop_(loop), budget_(budget) {}

  // Completes when `job` has started.
  Task<void> start_job(std::size_t byte_count, Task<void> job) {
    while (budget_.get_free_bytes() == 0) co_await runtime::sleep_for(loop_, kPollInterval);
    jobs_.spawn(run_job(*budget_.try_reserve(std::max(byte_count, kMinJobBytes)), std::move(job)));
  }

  Task<void> wait_for_jobs() {
    while (jobs_.get_task_count() > 0) co_await runtime::sleep_for(loop_, kPollInterval);
  }

 private:
  static constexpr runtime::Duration kPollInterval = std::chrono::milliseconds(5);
  // Bounds the requests of small stripes.
  static constexpr std::size_t kMinJobBytes = 16 * kMebibyte;

  static Task<void> run_job([[maybe_unused]] MemoryBudget::Reservation reservation,
                            Task<void> job) {
    co_await job;
  }

  runtime::EventLoop& loop_;
  MemoryBudget& budget_;
  runtime::TaskScope jobs_;
};

}  // namespace tetherfs::chunk
