#include "cli/import/segment_window.h"

namespace tetherfs::cli {
namespace {

constexpr std::size_t kMaxRunningCount = 32;  // Bounds the memory for file data.
constexpr int kPeriodsPerTimeout = 4;

}  // namespace

SegmentWindow::SegmentWindow(std::chrono::duration<double> timeout)
    : measurement_period_(timeout / kPeriodsPerTimeout) {}

void SegmentWindow::start_segment(std::uint64_t byte_count) {
  std::unique_lock lock(mutex_);
  segment_finished_.wait(lock, [this] {
    remove_old_completions();
    return running_count_ < kMaxRunningCount && running_bytes_ <= completed_bytes_;
  });
  ++running_count_;
  running_bytes_ += byte_count;
  segment_finished_.notify_one();  // One completion can admit several segments.
}

void SegmentWindow::finish_segment(std::uint64_t byte_count) {
  const std::scoped_lock lock(mutex_);
  --running_count_;
  running_bytes_ -= byte_count;
  completions_.push_back({Clock::now(), byte_count});
  completed_bytes_ += byte_count;
  segment_finished_.notify_one();
}

void SegmentWindow::remove_old_completions() {
  const Clock::time_point now = Clock::now();
  while (!completions_.empty() && now - completions_.front().time > measurement_period_) {
    completed_bytes_ -= completions_.front().byte_count;
    completions_.pop_front();
  }
}

}  // namespace tetherfs::cli
