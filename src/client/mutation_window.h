#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "rpc/connections/call_queue.h"
#include "runtime/future.h"
#include "runtime/timer.h"
#include "tetherfs/task.h"

namespace tetherfs::client {

// Congestion control for one client's mutations in one partition. It limits those in flight, so
// that their latency stays a small part of their timeout. The excess of an overload then waits in
// the client, where a timeout costs the servers nothing. See journal/overload.md.
class MutationWindow {
 public:
  static constexpr std::size_t kMinSize = 8;
  static constexpr std::size_t kInitialSize = 64;

  // One mutation, from its start to its end. It must not outlive the window.
  class Slot {
   public:
    // A mutation without a deadline is admitted at once, and is not counted.
    Slot(MutationWindow& window, runtime::MonotonicTime deadline);
    Slot(const Slot&) = delete;
    Slot& operator=(const Slot&) = delete;
    ~Slot();

    [[nodiscard]] bool is_waiting() const { return queue_key_.has_value(); }
    // Await this at once if is_waiting. Returns false at the deadline.
    Task<bool> wait_for_admission();

   private:
    friend class MutationWindow;

    void admit(runtime::MonotonicTime now);

    MutationWindow& window_;
    runtime::MonotonicTime deadline_;
    runtime::MonotonicTime late_time_;
    runtime::Duration target_latency_{};
    std::optional<std::uint64_t> queue_key_;
    std::optional<runtime::MonotonicTime> admission_time_;
    std::optional<runtime::Promise<bool>> admission_;
  };

  explicit MutationWindow(runtime::EventLoop& loop) : loop_(loop) {}

 private:
  [[nodiscard]] bool is_full() const { return static_cast<double>(in_flight_count_) >= size_; }
  void finish_mutation(const Slot& slot, runtime::MonotonicTime admission_time);
  void admit_waiting_mutations();
  void schedule_stall_check();

  runtime::EventLoop& loop_;
  double size_ = kInitialSize;
  bool has_seen_congestion_ = false;
  bool has_progress_ = false;  // Since the latest check for a stall.
  std::size_t in_flight_count_ = 0;
  rpc::CallQueue<Slot> waiting_slots_;
  runtime::Timer stall_timer_{loop_};
};

}  // namespace tetherfs::client
