#pragma once

#include <cstddef>
#include <memory>

#include "base/units.h"
#include "runtime/fifo_mutex.h"
#include "runtime/threads/notifier.h"

namespace tetherfs::vfs {

// The kernel sends all modified pages of a file at once, and the daemon needs three copies of each
// until it is stored. This bounds the bytes in that state, and admits write-backs in their order.
class WriteBackLimiter {
 public:
  // Its destruction admits the next write-backs. It must not outlive the limiter.
  using Permit = std::shared_ptr<void>;

  explicit WriteBackLimiter(runtime::EventLoop& loop) : mutex_(loop), released_(loop) {}

  Task<Permit> acquire_permit(std::size_t byte_count) {
    const runtime::FifoMutex::Guard guard = co_await mutex_.lock();
    while (byte_count_ >= kMaxBytes) co_await released_.wait();
    byte_count_ += byte_count;
    co_return Permit(this, [byte_count](WriteBackLimiter* limiter) {
      limiter->byte_count_ -= byte_count;
      limiter->released_.notify_all();
    });
  }

 private:
  static constexpr std::size_t kMaxBytes = 16 * kMebibyte;

  runtime::FifoMutex mutex_;
  runtime::Notifier released_;
  std::size_t byte_count_ = 0;
};

}  // namespace tetherfs::vfs
