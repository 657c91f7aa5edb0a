#pragma once

#include <chrono>
#include <condition_variable>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <mutex>

namespace tetherfs::cli {

// Limits the segments that an import transfers at once, so that they fit in its memory and none
// times out behind the others on a slow link. Thread-safe.
class SegmentWindow {
 public:
  using Clock = std::chrono::steady_clock;

  // `timeout` is that of each request.
  explicit SegmentWindow(std::chrono::duration<double> timeout);

  // Waits until no more bytes are in progress than were transferred in the last quarter of the
  // timeout.
  void start_segment(std::uint64_t byte_count);
  // Call once for each start_segment, with the same `byte_count`.
  void finish_segment(std::uint64_t byte_count);

 private:
  struct Completion {
    Clock::time_point time;
    std::uint64_t byte_count = 0;
  };

  void remove_old_completions();

  const std::chrono::duration<double> measurement_period_;
  std::mutex mutex_;
  std::condition_variable segment_finished_;
  std::size_t running_count_ = 0;
  std::uint64_t running_bytes_ = 0;
  std::deque<Completion> completions_;  // The oldest first.
  std::uint64_t completed_bytes_ = 0;   // Their sum.
};

}  // namespace tetherfs::cli
