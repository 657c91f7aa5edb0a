#pragma once

#include <cstdint>
#include <vector>

#include "runtime/future.h"
#include "simulation/kernel/options.h"
#include "tetherfs/task.h"

namespace tetherfs::simulation::kernel {

// What /proc/TID/syscall tells about a thread.
struct SystemCall {
  enum class Kind : std::uint8_t {
    kNone,
    kPageFault,
    kRead,
    kWrite,
    kAsyncWrite,
    kSeek,
    kTruncate,
    kOther
  };

  Kind kind = Kind::kNone;
  bool has_append_flag = false;  // RWF_APPEND.
};

// A thread of an application or of the daemon. It runs one coroutine at a time, on the kernel's
// event loop. A model is only ever destroyed as a whole, so nothing is unlocked on cancellation.
class Thread {
 public:
  enum class Owner : std::uint8_t { kApplication, kDaemon };

  // The references must outlive the thread.
  Thread(runtime::EventLoop& loop, Random& random, const KernelOptions& options, std::int32_t id,
         Owner owner)
      : loop_(loop), random_(random), options_(options), id_(id), owner_(owner) {}
  Thread(const Thread&) = delete;
  Thread& operator=(const Thread&) = delete;

  [[nodiscard]] std::int32_t get_id() const { return id_; }
  [[nodiscard]] runtime::MonotonicTime get_time() const { return loop_.get_monotonic_time(); }
  [[nodiscard]] bool is_daemon() const { return owner_ == Owner::kDaemon; }
  [[nodiscard]] bool is_identified() const { return is_daemon() || options_.identifies_callers; }

  // Returns at once, or after a random time in which the thread stays runnable.
  Task<void> allow_preemption(PreemptionPoint point);

  void enter_call(SystemCall call);
  void leave_call();
  [[nodiscard]] SystemCall get_call() const { return call_; }

  [[nodiscard]] bool is_running_in_kernel() const {
    return call_.kind != SystemCall::Kind::kNone && !is_asleep_;
  }
  [[nodiscard]] bool is_waiting_for_page() const { return is_asleep_ && is_page_wait_; }
  // Grows at each return to user mode.
  [[nodiscard]] std::uint64_t get_finished_call_count() const { return finished_call_count_; }

 private:
  friend class WaitQueue;

  runtime::EventLoop& loop_;
  Random& random_;
  const KernelOptions& options_;
  const std::int32_t id_;
  const Owner owner_;
  SystemCall call_;
  bool is_asleep_ = false;
  bool is_page_wait_ = false;
  std::uint64_t finished_call_count_ = 0;
};

// wait_queue_head_t. A woken thread is runnable at once, but may run much later.
class WaitQueue {
 public:
  enum class Kind : std::uint8_t { kReply, kPage, kOther };

  explicit WaitQueue(Kind kind = Kind::kOther) : kind_(kind) {}

  Task<void> wait(Thread& thread);
  void wake_all();

 private:
  struct Waiter {
    Thread* thread;
    runtime::Promise<bool> woken;
  };

  Kind kind_;
  std::vector<Waiter> waiters_;
};

// The exclusive side of i_rwsem, which passes to the waiters in their order of arrival.
class InodeLock {
 public:
  Task<void> lock(Thread& thread);
  void unlock();

 private:
  std::uint64_t next_ticket_ = 0;
  std::uint64_t served_ticket_ = 0;
  WaitQueue queue_;
};

}  // namespace tetherfs::simulation::kernel
