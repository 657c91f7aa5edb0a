#pragma once

#include <cstddef>
#include <deque>
#include <variant>

#include "base/limits.h"
#include "runtime/future.h"
#include "runtime/timer.h"

namespace tetherfs::mount {

// Resumes one large WRITE per iteration of the event loop, so another upcall waits for one copy
// however many processes stream. Each entry has a blocked caller or is one of the kernel's limited
// background upcalls.
class LargeWriteQueue {
 public:
  static constexpr std::size_t kMinWriteBytes = 256 * kKibibyte;

  explicit LargeWriteQueue(runtime::EventLoop& loop) : loop_(loop) {}

  runtime::Future<std::monostate> wait_for_iteration() {
    if (writes_.empty()) schedule_next_write();
    return writes_.emplace_back(loop_).get_future();
  }

 private:
  void schedule_next_write() {
    timer_.start_after({}, [this] {
      writes_.front().set_value({});
      writes_.pop_front();
      if (!writes_.empty()) schedule_next_write();
    });
  }

  runtime::EventLoop& loop_;
  std::deque<runtime::Promise<std::monostate>> writes_;
  runtime::Timer timer_{loop_};
};

}  // namespace tetherfs::mount
