#pragma once

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <cstdint>
#include <deque>
#include <mutex>
#include <thread>
#include <utility>
#include <vector>

#include "mount/reply.h"

namespace tetherfs::mount {

// Writes replies to the FUSE device. Waking the caller makes that the largest cost of an upcall, so
// other threads do it, in any order, while callers saturate the event loop. Otherwise a reply is
// written at once. See journal/upcall-cost.md.
//
// Each queued reply has a blocked caller or is one of the kernel's limited background upcalls.
class ReplyWriter {
 public:
  ReplyWriter() = default;
  ReplyWriter(const ReplyWriter&) = delete;
  ReplyWriter& operator=(const ReplyWriter&) = delete;
  // Waits until every reply is written.
  ~ReplyWriter();

  // Call both on the event loop.
  void send(fuse_req_t request, Reply reply);
  void record_backlog();

  // Returns how many replies have ever been queued for the threads.
  [[nodiscard]] std::uint64_t get_queued_count() const;
  // Returns whether the first `count` of those are written.
  [[nodiscard]] bool has_written(std::uint64_t count) const;
  // Returns the total time that the threads have spent in writing.
  [[nodiscard]] std::chrono::nanoseconds get_write_time() const { return write_time_; }

 private:
  void run_thread();

  std::size_t handoff_count_ = 0;  // How many further replies go to the threads.
  std::vector<std::jthread> threads_;
  std::atomic<bool> has_replies_ = false;               // Lets a thread poll without the mutex.
  std::atomic<std::chrono::nanoseconds> write_time_{};  // Changes only under the mutex.

  mutable std::mutex mutex_;
  std::condition_variable wake_up_;
  std::deque<std::pair<fuse_req_t, Reply>> replies_;
  std::uint64_t dequeued_count_ = 0;
  std::vector<std::uint64_t> active_indexes_;  // Of the replies that are being written.
  std::size_t awake_count_ = 0;                // Includes the threads of `wake_up_count_`.
  std::size_t wake_up_count_ = 0;
  bool is_stopping_ = false;
};

}  // namespace tetherfs::mount
