#pragma once

#include <chrono>
#include <cstdint>
#include <optional>

#include <absl/functional/any_invocable.h>

#include "runtime/boot_clock.h"
#include "tetherfs/types.h"

namespace tetherfs::runtime {

using Callback = absl::AnyInvocable<void()>;
using Duration = std::chrono::nanoseconds;
using MonotonicTime = BootClock::time_point;

inline constexpr MonotonicTime kNoDeadline = MonotonicTime::max();

enum class TimerId : std::uint64_t {};

// Runs callbacks one at a time, in the order of posting.
//
// To shut down, the owner first stops every executor and event loop, then destroys the objects that
// used them, then the executors. Callbacks that are pending at the stop never run.
class Executor {
 public:
  virtual ~Executor() = default;

  // Thread-safe. Never runs `callback` before returning.
  virtual void post(Callback callback) = 0;

  // A thread-safe hint that work is imminent. If the machine has an idle processor, the thread does
  // not go to sleep before `end_time`, because waking it takes tens of microseconds.
  virtual void poll_until(MonotonicTime /*end_time*/) {}
  // A hint, for a callback of a blocking executor: sleeps until the wall clock is `offset` past a
  // multiple of `period`.
  virtual void sleep_until_phase(Duration /*period*/, Duration /*offset*/) {}
};

// One thread's scheduler, clocks and randomness. Code above this layer has no other source of
// these, so the simulator can replay it exactly. Only post is thread-safe.
class EventLoop : public Executor {
 public:
  // Also advances while the process is stopped or the machine is suspended.
  [[nodiscard]] virtual MonotonicTime get_monotonic_time() const = 0;
  // May be wrong and may jump in either direction.
  [[nodiscard]] virtual Timestamp get_wall_time() const = 0;
  [[nodiscard]] virtual std::uint64_t generate_random() = 0;

  // Runs `callback` after the current callback and those deferred earlier.
  virtual void defer(Callback callback) = 0;
  // Runs `callback` once the input that has already arrived and all deferred callbacks have been
  // processed, before the loop polls again. Batches are flushed here.
  virtual void defer_until_idle(Callback callback) = 0;

  // A hint: until `end_time`, poll once per `interval`, so that more input shares a wake-up.
  virtual void pace_iterations(Duration /*interval*/, MonotonicTime /*end_time*/) {}
  // A hint: a call has ended. `is_sequential` if its caller had just received another response.
  virtual void record_response(MonotonicTime /*now*/, Duration /*latency*/,
                               bool /*is_sequential*/) {}

  // Returns the time that completed iterations have spent on callbacks.
  [[nodiscard]] virtual Duration get_busy_time() const { return {}; }

  // Prefer Timer, which cancels on destruction.
  virtual TimerId add_timer(MonotonicTime expiry, Callback callback) = 0;
  // Does nothing if the timer has fired.
  virtual void cancel_timer(TimerId id) = 0;
};

}  // namespace tetherfs::runtime
