#pragma once

#include <cstddef>
#include <cstdint>
#include <mutex>
#include <optional>
#include <vector>

#include "base/units.h"
#include "runtime/event_loop.h"

namespace tetherfs::chunk {

// Limits the bytes that a server's background fetches have in flight to what arrives well within
// the peer timeout, because Raft messages queue behind them on the same link. Thread-safe.
class FetchWindow {
 public:
  // The smallest window, and the unit in which a chunk is split.
  static constexpr std::size_t kUnitBytes = 128 * kKibibyte;

  struct Read {
    std::uint64_t id = 0;
    std::size_t byte_count = 0;
    std::size_t in_flight_bytes = 0;  // At `start_time`, including `byte_count`.
    runtime::MonotonicTime start_time;
  };

  // Admits a read of 1 to `max_bytes` bytes, unless the window is full. A read that is never
  // finished leaves the window after a timeout.
  [[nodiscard]] std::optional<Read> try_start_read(runtime::MonotonicTime now,
                                                   std::size_t max_bytes);
  void finish_read(runtime::MonotonicTime now, const Read& read, bool has_succeeded);

 private:
  std::mutex mutex_;
  std::vector<Read> reads_;
  std::uint64_t last_id_ = 0;
  std::size_t window_bytes_ = kUnitBytes;
  runtime::MonotonicTime last_success_time_ = runtime::MonotonicTime::min();
};

}  // namespace tetherfs::chunk
