#pragma once

#include <cstdint>
#include <optional>
#include <queue>
#include <string_view>
#include <utility>
#include <vector>

#include <absl/functional/function_ref.h>

#include "simulation/runtime/random.h"

namespace tetherfs::simulation {

// Runs events on the calling thread in the order of their virtual time, which starts at zero.
// Events with equal times run in the order of scheduling.
class Scheduler {
 public:
  struct EventId {
    auto operator<=>(const EventId&) const = default;

    Duration time{};
    std::uint64_t sequence = 0;
    std::size_t slot_index = 0;
  };

  explicit Scheduler(std::uint64_t seed) : random_(seed) {}

  [[nodiscard]] Duration get_time() const { return time_; }
  [[nodiscard]] Random& get_random() { return random_; }

  // A `time` in the past means the current time.
  EventId schedule_at(Duration time, Callback callback);
  EventId schedule_after(Duration delay, Callback callback);
  // The event must be pending.
  void cancel_event(EventId id) { release_slot(id); }

  // Runs events until `is_done` returns true or `timeout` expires. Returns false on a timeout.
  [[nodiscard]] bool run_until(absl::FunctionRef<bool()> is_done, Duration timeout);
  void run_for(Duration duration);

  // The trace hash covers the time and order of every event and all `data`. Equal hashes show that
  // two runs were identical.
  void add_to_trace_hash(std::string_view data);
  [[nodiscard]] std::uint64_t get_trace_hash() const { return trace_hash_; }

 private:
  struct Slot {
    std::uint64_t sequence = 0;  // 0 if the slot is free.
    Callback callback;
  };

  Callback release_slot(EventId id);

  Random random_;
  Duration time_{};
  std::uint64_t scheduled_count_ = 0;
  std::uint64_t trace_hash_ = 0;
  // Includes cancelled events, whose slot has another sequence.
  std::priority_queue<EventId, std::vector<EventId>, std::greater<>> events_;
  std::vector<Slot> slots_;
  std::vector<std::size_t> free_slot_indexes_;
};

// Holds at most one pending event, which calls `callback` and is cancelled on destruction.
class Wakeup {
 public:
  Wakeup(Scheduler& scheduler, Callback callback)
      : scheduler_(scheduler), callback_(std::move(callback)) {}
  Wakeup(const Wakeup&) = delete;
  Wakeup& operator=(const Wakeup&) = delete;
  ~Wakeup() { cancel(); }

  // Keeps a pending event that is earlier than `time`.
  void schedule_by(Duration time);
  void cancel();
  [[nodiscard]] bool is_pending() const { return event_.has_value(); }

 private:
  Scheduler& scheduler_;
  Callback callback_;
  std::optional<Scheduler::EventId> event_;
};

}  // namespace tetherfs::simulation
