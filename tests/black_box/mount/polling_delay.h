#pragma once

#include <algorithm>
#include <atomic>
#include <chrono>
#include <thread>

namespace tetherfs::black_box::mount {

// Lets readers poll at a high rate around each change, and bounds their calls while the writer is
// idle or blocked. Thread-safe.
class PollingDelay {
 public:
  static constexpr std::chrono::milliseconds kMaxDelay{50};

  // Readers do not sleep for `busy_period` after each reset.
  explicit PollingDelay(std::chrono::milliseconds busy_period) : busy_period_(busy_period) {}

  void reset_delay() { reset_time_ = Clock::now(); }

  void wait_for_next_poll() const {
    const Clock::duration idle_time = Clock::now() - reset_time_.load() - busy_period_;
    std::this_thread::sleep_for(std::min<Clock::duration>(idle_time / 8, kMaxDelay));
  }

 private:
  using Clock = std::chrono::steady_clock;

  const std::chrono::milliseconds busy_period_;
  std::atomic<Clock::time_point> reset_time_ = Clock::now();
};

}  // namespace tetherfs::black_box::mount
