#pragma once

#include <atomic>
#include <bitset>
#include <chrono>
#include <cstdint>
#include <mutex>

#include "runtime/event_loop.h"

namespace tetherfs::replication {

// The limits of CommitPolicy::get_interval.
struct CommitOptions {
  runtime::Duration min_interval{};  // Tests raise it, because they have few clients.
  runtime::Duration max_interval = std::chrono::milliseconds(2);
};

// Chooses between the latency and the CPU cost of a server's commits, from the clients that have
// sent it mutations recently and from its utilization. Thread-safe. See journal/commit-path.md.
class CommitPolicy {
 public:
  explicit CommitPolicy(CommitOptions options) : options_(options) {}

  void record_mutation(std::uint64_t client);
  // Call on each tick of each shard, with its utilization (replication/leadership/load_meter.h).
  void update(runtime::MonotonicTime now, double utilization_percent);

  // Proposals wait for the next multiple of this on the wall clock, so that all shards and servers
  // share their messages and syncs. 0 means that they do not wait.
  [[nodiscard]] runtime::Duration get_interval() const { return interval_; }
  // True if so few clients are active that their commits may be awaited by polling.
  [[nodiscard]] bool permits_polling() const { return permits_polling_; }
  // True if entries go to the spare members at once, so that the fastest follower commits each.
  [[nodiscard]] bool uses_all_members() const { return uses_all_members_; }

 private:
  using ClientSet = std::bitset<1021>;  // Hashed, so the count is too low if it is large.

  struct Window {
    runtime::MonotonicTime start_time;
    ClientSet clients;
    std::int64_t mutation_count = 0;
    double max_utilization_percent = 0;
  };

  // Adds the clients of `window_`, and returns the number of those of the last 1 to 2 s.
  [[nodiscard]] std::size_t count_recent_clients(runtime::MonotonicTime now);
  [[nodiscard]] runtime::Duration choose_interval(runtime::Duration window_length) const;

  const CommitOptions options_;
  std::atomic<runtime::Duration> interval_{};
  std::atomic<bool> permits_polling_ = true;
  std::atomic<bool> uses_all_members_ = false;
  std::mutex mutex_;
  Window window_;
  bool is_busy_ = false;
  runtime::MonotonicTime period_end_time_;
  ClientSet period_clients_;
  ClientSet previous_period_clients_;
};

}  // namespace tetherfs::replication
