#pragma once

#include <cstdint>
#include <mutex>
#include <vector>

#include "runtime/event_loop.h"

namespace tetherfs::replication {

// Passes the completions of a shard's log writes to its loop, in order. It wakes the loop only for
// an *urgent* one. A leader's own sync is not urgent, because no entry commits before a follower's
// acknowledgement, which wakes the loop anyway. See journal/server-cpu.md.
class SyncNotifier final : public runtime::Executor {
 public:
  explicit SyncNotifier(runtime::EventLoop& loop) : loop_(loop) {}

  // Call on the loop before each write, whose completion must then be posted here once.
  void expect_completion(bool is_urgent);
  // Call on the loop. Runs the posted completions, and makes the expected ones urgent.
  void expedite_completions();

  void post(runtime::Callback completion) override;

 private:
  void run_completions();

  runtime::EventLoop& loop_;
  std::uint64_t expected_count_ = 0;

  std::mutex mutex_;                // Guards the remaining members.
  std::uint64_t urgent_count_ = 0;  // The completions up to this number are urgent.
  std::uint64_t taken_count_ = 0;   // Those that have left `completions_`.
  std::vector<runtime::Callback> completions_;
};

}  // namespace tetherfs::replication
