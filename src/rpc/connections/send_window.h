#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

#include "runtime/event_loop.h"

namespace tetherfs::rpc {

// Limits the requests of a connection that the server has not read yet. A request in a socket
// buffer cannot be withdrawn when its caller gives up, and delays all later ones. Requests that the
// server has read do not count, however long they take. See journal/overload.md.
class SendWindow {
 public:
  // `last_call_id` precedes the connection's first call. `round_trip_time` is an upper bound.
  SendWindow(std::uint64_t last_call_id, runtime::Duration round_trip_time)
      : read_call_id_(last_call_id), min_delay_(round_trip_time) {}

  [[nodiscard]] bool is_full(std::uint64_t last_call_id) const {
    return last_call_id >= read_call_id_ + size_;
  }

  // Begins to measure when the server reads `last_call_id`. Returns false if a probe is running.
  [[nodiscard]] bool start_probe(std::uint64_t last_call_id, runtime::MonotonicTime now) {
    if (probe_call_id_ > read_call_id_) return false;
    probe_call_id_ = last_call_id;
    probe_time_ = now;
    return true;
  }

  // The server has read every request up to `call_id`.
  void record_read(std::uint64_t call_id, runtime::MonotonicTime now) {
    if (read_call_id_ < probe_call_id_ && probe_call_id_ <= call_id) {
      const runtime::Duration delay = now - probe_time_;
      min_delay_ = std::min(min_delay_, delay);
      size_ = std::clamp(delay > min_delay_ + kMaxQueueingDelay ? size_ / 2 : size_ + size_ / 2,
                         kMinSize, kMaxSize);
    }
    read_call_id_ = std::max(read_call_id_, call_id);
  }

 private:
  static constexpr std::uint64_t kMinSize = 8;
  static constexpr std::uint64_t kInitialSize = 64;
  static constexpr std::uint64_t kMaxSize = 4096;
  static constexpr runtime::Duration kMaxQueueingDelay = std::chrono::milliseconds(10);

  std::uint64_t size_ = kInitialSize;
  std::uint64_t read_call_id_;
  std::uint64_t probe_call_id_ = 0;
  runtime::MonotonicTime probe_time_;
  runtime::Duration min_delay_;
};

}  // namespace tetherfs::rpc
