#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

#include "protocol/rpc.pb.h"
#include "runtime/event_loop.h"

namespace tetherfs::rpc {

// Returns the value of a clock_milliseconds field, which is never 0.
[[nodiscard]] inline std::uint64_t encode_clock(runtime::MonotonicTime time) {
  return time.time_since_epoch() / std::chrono::milliseconds(1) + 1;
}

// For a time on the local clock. Returns kNoDeadline for 0 and for a value that is out of range.
[[nodiscard]] inline runtime::MonotonicTime decode_deadline(std::uint64_t milliseconds) {
  if (milliseconds == 0 || milliseconds >= encode_clock(runtime::kNoDeadline))
    return runtime::kNoDeadline;
  return runtime::MonotonicTime(std::chrono::milliseconds(milliseconds));
}

// For the receiver of `request`. The result is at most an hour, also if there is no deadline.
[[nodiscard]] inline runtime::Duration get_remaining_time(const proto::Request& request,
                                                          runtime::MonotonicTime now) {
  constexpr std::chrono::milliseconds kMaxRemainingTime = std::chrono::hours(1);
  if (request.deadline_milliseconds() == 0) return kMaxRemainingTime;
  const std::uint64_t clock = encode_clock(now);
  const std::uint64_t deadline = std::clamp<std::uint64_t>(request.deadline_milliseconds(), clock,
                                                           clock + kMaxRemainingTime.count());
  return std::chrono::milliseconds(deadline - clock);
}

// A client's latest reading of a server's clock. The reading is late by the delay of its frame, so
// a deadline errs on the early side. The refusal that this can cause carries a new reading.
struct ServerClock {
  // The reading and the deadline are rounded up, which may delay the latter by this much.
  static constexpr runtime::Duration kMaxRoundingError = std::chrono::milliseconds(3);

  std::uint64_t milliseconds = 0;  // 0 if the server reports none.
  runtime::MonotonicTime receive_time;

  [[nodiscard]] std::uint64_t encode_deadline(runtime::MonotonicTime deadline) const {
    if (milliseconds == 0 || deadline == runtime::kNoDeadline) return 0;
    return milliseconds + 1 +
           std::chrono::ceil<std::chrono::milliseconds>(deadline - receive_time).count();
  }
};

}  // namespace tetherfs::rpc
