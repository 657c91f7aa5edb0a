#pragma once

#include <cstddef>

#include "base/units.h"
#include "client/notifier.h"

namespace tetherfs::client {

// Limits the bytes of concurrent chunk transfers to what the link carries in a few seconds. Beyond
// that their attempts time out, and each retry queues behind the bytes of the abandoned attempt.
class TransferWindow {
 public:
  // Counts one transfer during its lifetime, and adapts the window to its duration.
  class Slot {
   public:
    Slot(TransferWindow& window, std::size_t byte_count);
    Slot(const Slot&) = delete;
    Slot& operator=(const Slot&) = delete;
    ~Slot();

    void record_success() { has_succeeded_ = true; }

   private:
    TransferWindow& window_;
    const std::size_t byte_count_;
    const runtime::MonotonicTime start_time_;
    bool has_succeeded_ = false;
  };

  explicit TransferWindow(runtime::EventLoop& loop) : loop_(loop) {}

  [[nodiscard]] std::size_t get_max_bytes() const { return max_bytes_; }
  [[nodiscard]] bool is_full() const { return used_bytes_ >= max_bytes_; }
  // Returns false if `deadline` passes while the window is full.
  Task<bool> wait_for_capacity(runtime::MonotonicTime deadline);

 private:
  runtime::EventLoop& loop_;
  std::size_t max_bytes_ = 16 * kMebibyte;
  std::size_t used_bytes_ = 0;
  Notifier released_{loop_};
};

}  // namespace tetherfs::client
