#pragma once

#include <chrono>
#include <ratio>
#include <utility>

#include "runtime/event_loop.h"

namespace tetherfs::mount {

// Measures the share of one processor that a mount's upcalls need, without any polling. Only a
// mount that is in constant use may spend more than that. See journal/daemon-polling.md.
class LoadMeter {
 public:
  // `work_time` is the total since the start.
  void update(runtime::MonotonicTime now, runtime::Duration work_time) {
    if (!is_window_complete(now)) return;
    load_percent_ = std::centi::den * (work_time - work_time_) / (now - window_start_time_);
    is_frequent_ = std::exchange(upcall_count_, 0) * kMaxUpcallInterval >= now - window_start_time_;
    window_start_time_ = now;
    work_time_ = work_time;
  }
  // Returns whether `update` would end the current window.
  [[nodiscard]] bool is_window_complete(runtime::MonotonicTime now) const {
    return now >= window_start_time_ + kWindowLength;
  }
  void record_upcall() { ++upcall_count_; }

  [[nodiscard]] bool is_sustained() const {
    return is_frequent_ || load_percent_ >= kSustainedPercent;
  }
  [[nodiscard]] bool is_saturated() const { return load_percent_ >= kSaturatedPercent; }

 private:
  // Much longer than one system call, so that occasional calls never count as sustained.
  static constexpr std::chrono::milliseconds kWindowLength{20};
  static constexpr int kSustainedPercent = 30;
  static constexpr int kSaturatedPercent = 85;
  // The mean in a window. One caller that the cache answers spends most of its time in wake-ups,
  // and so never reaches kSustainedPercent.
  static constexpr std::chrono::microseconds kMaxUpcallInterval{160};

  runtime::MonotonicTime window_start_time_;
  runtime::Duration work_time_{};
  runtime::Duration::rep load_percent_ = 0;
  int upcall_count_ = 0;
  bool is_frequent_ = false;
};

}  // namespace tetherfs::mount
