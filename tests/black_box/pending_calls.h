#pragma once

#include <chrono>
#include <condition_variable>
#include <list>
#include <mutex>
#include <string>
#include <string_view>

namespace tetherfs::black_box {

// The calls of the workloads that are in progress, each with its retries. Thread-safe.
class PendingCalls {
  using Clock = std::chrono::steady_clock;

  struct Call {
    Clock::time_point start;
    std::string description;
  };

 public:
  // Adds a call that returns with the destruction of the scope.
  class Scope {
   public:
    Scope(PendingCalls& owner, std::string description);
    Scope(const Scope&) = delete;
    Scope& operator=(const Scope&) = delete;
    ~Scope();

   private:
    PendingCalls& owner_;
    std::list<Call>::iterator position_;
  };

  explicit PendingCalls(std::chrono::seconds timeout) : timeout_(timeout) {}

  [[nodiscard]] bool has_call_older_than(std::chrono::seconds age) const;
  // Returns when the calls that are now in progress have returned. Throws ViolationError, with
  // `condition` in its message, after the timeout.
  void wait_for_current_calls(std::string_view condition) const;

 private:
  [[nodiscard]] bool has_call_before(Clock::time_point time) const {
    return !calls_.empty() && calls_.front().start < time;
  }

  std::chrono::seconds timeout_;
  mutable std::mutex mutex_;
  mutable std::condition_variable call_returned_;
  std::list<Call> calls_;  // Oldest first.
};

}  // namespace tetherfs::black_box
