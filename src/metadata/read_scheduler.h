#pragma once

#include <coroutine>
#include <cstdint>
#include <list>
#include <optional>
#include <variant>

#include "runtime/future.h"
#include "runtime/task_scope.h"

namespace tetherfs::metadata {

enum class ReadClass : std::uint8_t { kSmall, kBulk };

// Runs the reads of one shard in time slices, between which the loop polls. One read barrier can
// release thousands of reads at once, and together they would delay the shard's liveness messages.
// While both classes wait, each gets half of the time.
class ReadScheduler {
  using Queue = std::list<std::coroutine_handle<>>;

 public:
  // The awaiting coroutine may be destroyed at any time, but not after the scheduler.
  class [[nodiscard]] Turn {
   public:
    Turn(ReadScheduler& scheduler, Queue& queue) : scheduler_(scheduler), queue_(queue) {}
    Turn(const Turn&) = delete;
    Turn& operator=(const Turn&) = delete;
    ~Turn() {
      if (position_) queue_.erase(*position_);
    }

    bool await_ready() const { return scheduler_.admit_inline_read(queue_); }
    void await_suspend(std::coroutine_handle<> caller) {
      position_ = queue_.insert(queue_.end(), caller);
      scheduler_.wakeup_.set_value({});
    }
    void await_resume() { position_.reset(); }

   private:
    ReadScheduler& scheduler_;
    Queue& queue_;
    std::optional<Queue::iterator> position_;
  };

  explicit ReadScheduler(runtime::EventLoop& loop);

  // The caller's time until its next suspension counts toward the slice.
  Turn wait_for_turn(ReadClass read_class) {
    return {*this, (read_class == ReadClass::kBulk ? bulk_ : small_).queue};
  }

 private:
  struct ClassState {
    Queue queue;
    runtime::Duration used_time{};  // In the current slice.
  };

  // Lets a few small reads in a row bypass the queue, which costs more than they do.
  bool admit_inline_read(const Queue& queue) {
    constexpr int kMaxInlineReadCount = 64;
    return &queue == &small_.queue && queue.empty() && ++inline_read_count_ <= kMaxInlineReadCount;
  }
  Task<void> run_reads();
  // Returns null if no read waits.
  [[nodiscard]] ClassState* choose_class();

  runtime::EventLoop& loop_;
  ClassState small_;
  ClassState bulk_;
  int inline_read_count_ = 0;  // Since the queues were last emptied.
  runtime::Promise<std::monostate> wakeup_;
  runtime::TaskScope worker_;
};

}  // namespace tetherfs::metadata
