#include "chunk/repair/scrubber.h"

#include <algorithm>
#include <chrono>
#include <cmath>
#include <utility>
#include <vector>

#include "runtime/period_phase.h"
#include "runtime/timer.h"
#include "runtime/when_all.h"

namespace tetherfs::chunk {
namespace {

using namespace std::chrono_literals;

constexpr runtime::Duration kMaxStepInterval = 5s;
constexpr int kMinStepsPerCycle = 16;
constexpr std::uint64_t kSkipBatch = 512;
constexpr runtime::Duration kSkipPause = 2ms;
constexpr std::size_t kMaxSkippedItemCount = 65536;

double divide_durations(runtime::Duration part, runtime::Duration whole) {
  return std::chrono::duration<double>(part) / whole;
}

}  // namespace

void Scrubber::start_cycle() {
  cycle_.cancel_all();
  cycle_.spawn(run_cycle());
}

void Scrubber::start_pass() {
  discard_pass();
  pass_.spawn(run_pass());
}

void Scrubber::discard_pass() {
  pass_.cancel_all();
  pass_counts_ = {};
}

Task<void> Scrubber::run_cycle() {
  runtime::EventLoop& loop = shard_.loop;
  const runtime::Duration period = shard_.options.scrub_period;
  // The number of items when the cursor last wrapped. New items have the highest keys, so the
  // cursor wraps after that many, or it could follow them for ever.
  std::uint64_t cycle_length = 0;
  const auto count_due_items = [&](runtime::Duration duration) {
    return static_cast<double>(std::max(cycle_length, target_.count_items())) *
           divide_durations(duration, period);
  };
  runtime::MonotonicTime step_time = loop.get_monotonic_time();
  const runtime::Duration phase = runtime::get_period_phase(loop, period, target_.schedule_id);
  const runtime::Duration step_interval = std::min(period / kMinStepsPerCycle, kMaxStepInterval);
  // The catalog is incomplete until the log has been replayed.
  co_await runtime::sleep_for(loop, step_interval);
  const double position = count_due_items(phase);
  cycle_length = target_.count_items();
  auto cursor_index = static_cast<std::uint64_t>(position);
  ChunkKey cursor = co_await skip_items(cursor_index);

  double due_count = position - std::floor(position);
  while (true) {
    const runtime::MonotonicTime now = loop.get_monotonic_time();
    due_count += count_due_items(std::min(now - std::exchange(step_time, now), period));
    std::vector<Task<void>> batch;
    while (due_count >= 1) {
      due_count -= 1;
      std::vector<ChunkKey> keys = target_.list_items(cursor, 1);
      if (keys.empty() || cursor_index >= cycle_length) {
        keys = target_.list_items({}, 1);
        cursor_index = 0;
        cycle_length = target_.count_items();
        due_count = std::min(due_count, static_cast<double>(cycle_length));
      }
      if (keys.empty()) break;
      ++cursor_index;
      cursor = keys.front().get_successor();
      batch.push_back(scrub_due_item(keys.front()));
      if (batch.size() >= get_worker_count()) {
        co_await runtime::when_all(loop, std::exchange(batch, {}));
      }
    }
    co_await runtime::when_all(loop, std::move(batch));
    co_await retry_skipped_items(loop.get_monotonic_time() + step_interval);
    co_await runtime::sleep_for(loop, step_interval);
  }
}

Task<void> Scrubber::scrub_due_item(ChunkKey key) {
  if ((co_await target_.scrub_item(key)).skipped_count == 0) {
    skipped_items_.erase(key);
  } else if (skipped_items_.size() < kMaxSkippedItemCount) {
    skipped_items_.insert(key);
  }
}

// While a disk is absent this reads one item per step, each time the next one.
Task<void> Scrubber::retry_skipped_items(runtime::MonotonicTime deadline) {
  while (!skipped_items_.empty() && shard_.loop.get_monotonic_time() < deadline) {
    const auto next = skipped_items_.upper_bound(last_retried_item_);
    last_retried_item_ = next != skipped_items_.end() ? *next : *skipped_items_.begin();
    co_await scrub_due_item(last_retried_item_);
    if (skipped_items_.contains(last_retried_item_)) break;
  }
}

// Items that are added meanwhile do not extend the pass.
Task<void> Scrubber::run_pass() {
  PassCursor cursor{.remaining_count = target_.count_items()};
  std::vector<Task<void>> workers;
  while (workers.size() < get_worker_count()) workers.push_back(scrub_from(cursor));
  co_await runtime::when_all(shard_.loop, std::move(workers));
}

Task<void> Scrubber::scrub_from(PassCursor& cursor) {
  while (cursor.remaining_count > 0) {
    const std::vector<ChunkKey> keys = target_.list_items(cursor.next_key, 1);
    if (keys.empty()) break;
    cursor = {keys.front().get_successor(), cursor.remaining_count - 1};
    const ScrubCounts counts = co_await target_.scrub_item(keys.front());
    pass_counts_ += counts;
  }
}

Task<ChunkKey> Scrubber::skip_items(std::uint64_t item_count) {
  ChunkKey cursor;
  while (item_count > 0) {
    co_await runtime::sleep_for(shard_.loop, kSkipPause);
    const std::vector<ChunkKey> keys = target_.list_items(cursor, std::min(item_count, kSkipBatch));
    if (keys.empty()) break;
    cursor = keys.back().get_successor();
    item_count -= keys.size();
  }
  co_return cursor;
}

}  // namespace tetherfs::chunk
