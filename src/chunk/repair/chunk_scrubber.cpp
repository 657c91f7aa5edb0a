#include "chunk/repair/chunk_scrubber.h"

#include <algorithm>
#include <chrono>
#include <cmath>
#include <utility>
#include <vector>

#include "base/probe.h"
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

double divide_durations(runtime::Duration part, runtime::Duration whole) {
  return std::chrono::duration<double>(part) / whole;
}

Task<void> discard_result(Task<bool> task) { co_await task; }

}  // namespace

void ChunkScrubber::start_cycle() {
  cycle_.cancel_all();
  cycle_.spawn(run_cycle());
}

void ChunkScrubber::start_pass() {
  pass_.cancel_all();
  verified_count_ = defective_count_ = 0;
  pass_.spawn(run_pass());
}

void ChunkScrubber::fill_status(proto::ScrubStatus& status) const {
  status.set_is_verifying_chunks(pass_.get_task_count() > 0);
  status.set_verified_chunk_count(verified_count_);
  status.set_defective_chunk_count(defective_count_);
}

Task<void> ChunkScrubber::run_cycle() {
  runtime::EventLoop& loop = shard_.loop;
  const runtime::Duration period = shard_.options.scrub_period;
  // The number of chunks when the cursor last wrapped. New chunks have the highest keys, so the
  // cursor wraps after that many, or it could follow them for ever.
  std::uint64_t cycle_length = 0;
  const auto count_chunks = [&](runtime::Duration duration) {
    return static_cast<double>(std::max(cycle_length, catalog_.get_chunk_count())) *
           divide_durations(duration, period);
  };
  runtime::MonotonicTime step_time = loop.get_monotonic_time();
  // The replicas of a group are at different positions, so a chunk is not due on all at once.
  const runtime::Duration phase = runtime::get_period_phase(
      loop, period, std::uint64_t{to_underlying(group_)} + to_underlying(shard_.server));
  const runtime::Duration step_interval = std::min(period / kMinStepsPerCycle, kMaxStepInterval);
  // The catalog is incomplete until the log has been replayed.
  co_await runtime::sleep_for(loop, step_interval);
  const double position = count_chunks(phase);
  cycle_length = catalog_.get_chunk_count();
  auto cursor_index = static_cast<std::uint64_t>(position);
  ChunkKey cursor = co_await skip_chunks(cursor_index);

  double due_count = position - std::floor(position);
  while (true) {
    const runtime::MonotonicTime now = loop.get_monotonic_time();
    due_count += count_chunks(std::min(now - std::exchange(step_time, now), period));
    std::vector<Task<void>> batch;
    while (due_count >= 1) {
      due_count -= 1;
      std::vector<ChunkKey> keys = catalog_.list_chunks(cursor, 1);
      if (keys.empty() || cursor_index >= cycle_length) {
        keys = catalog_.list_chunks({}, 1);
        cursor_index = 0;
        cycle_length = catalog_.get_chunk_count();
        due_count = std::min(due_count, static_cast<double>(cycle_length));
      }
      if (keys.empty()) break;
      ++cursor_index;
      cursor = keys.front().get_successor();
      batch.push_back(discard_result(scrub_chunk(keys.front())));
      if (batch.size() >= shard_.disks.get_pipeline_depth()) {
        co_await runtime::when_all(loop, std::exchange(batch, {}));
      }
    }
    co_await runtime::when_all(loop, std::move(batch));
    co_await runtime::sleep_for(loop, step_interval);
  }
}

// Chunks that are added meanwhile do not extend the pass.
Task<void> ChunkScrubber::run_pass() {
  PassCursor cursor{.remaining_count = catalog_.get_chunk_count()};
  std::vector<Task<void>> workers;
  while (workers.size() < shard_.disks.get_pipeline_depth()) workers.push_back(scrub_from(cursor));
  co_await runtime::when_all(shard_.loop, std::move(workers));
}

Task<void> ChunkScrubber::scrub_from(PassCursor& cursor) {
  while (cursor.remaining_count > 0) {
    const std::vector<ChunkKey> keys = catalog_.list_chunks(cursor.next_key, 1);
    if (keys.empty()) break;
    cursor = {keys.front().get_successor(), cursor.remaining_count - 1};
    if (co_await scrub_chunk(keys.front())) ++defective_count_;
    ++verified_count_;
  }
}

Task<ChunkKey> ChunkScrubber::skip_chunks(std::uint64_t chunk_count) {
  ChunkKey cursor;
  while (chunk_count > 0) {
    co_await runtime::sleep_for(shard_.loop, kSkipPause);
    const std::vector<ChunkKey> keys =
        catalog_.list_chunks(cursor, std::min(chunk_count, kSkipBatch));
    if (keys.empty()) break;
    cursor = keys.back().get_successor();
    chunk_count -= keys.size();
  }
  co_return cursor;
}

Task<bool> ChunkScrubber::scrub_chunk(ChunkKey key) {
  proto::ReadChunkRequest range;
  *range.mutable_chunk() = make_chunk_id(group_, key);
  range.set_length(catalog_.find_chunk(key).value_or(proto::ChunkRecord()).length());
  const bool is_defective = co_await files_.verify_chunk(range);
  ++shard_.counters.chunks_scrubbed;
  if (is_defective) {
    hit_probe<"chunk.defect_found_by_scrub">();
    ++shard_.counters.chunk_scrub_defects;
  }
  co_return is_defective;
}

}  // namespace tetherfs::chunk
