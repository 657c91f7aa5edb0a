#include "metadata/read_scheduler.h"

#include <chrono>

#include "runtime/timer.h"

namespace tetherfs::metadata {
namespace {

constexpr runtime::Duration kSliceLength = std::chrono::milliseconds(2);

}  // namespace

ReadScheduler::ReadScheduler(runtime::EventLoop& loop) : loop_(loop), wakeup_(loop) {
  worker_.spawn(run_reads());
}

Task<void> ReadScheduler::run_reads() {
  while (true) {
    co_await wakeup_.get_future();
    while (ClassState* state = choose_class()) {
      const runtime::MonotonicTime start_time = loop_.get_monotonic_time();
      const std::coroutine_handle<> read = state->queue.front();
      state->queue.pop_front();
      read.resume();
      state->used_time += loop_.get_monotonic_time() - start_time;
      if (small_.used_time + bulk_.used_time < kSliceLength) continue;
      small_.used_time = bulk_.used_time = {};
      co_await runtime::sleep_for(loop_, {});
    }
    inline_read_count_ = 0;
    wakeup_ = runtime::Promise<std::monostate>(loop_);
  }
}

ReadScheduler::ClassState* ReadScheduler::choose_class() {
  if (bulk_.queue.empty()) return small_.queue.empty() ? nullptr : &small_;
  return !small_.queue.empty() && small_.used_time < kSliceLength / 2 ? &small_ : &bulk_;
}

}  // namespace tetherfs::metadata
