#pragma once

#include <deque>

#include "protocol/namespace.pb.h"
#include "runtime/event_loop.h"

namespace tetherfs::metadata {

// When one replica applied its latest truncations to zero, on its monotonic clock. A client can
// thereby order its buffered writes after a truncation without relying on wall clocks.
class RecentTruncations {
 public:
  explicit RecentTruncations(runtime::EventLoop& loop) : loop_(loop) {}

  // `file` has the attributes directly after the truncation.
  void record_truncation(const proto::Attributes& file);
  // Sets reply.last_truncation if a truncation of `object` is recorded.
  void report_truncation(std::uint64_t object, proto::GetAttributesReply& reply) const;

 private:
  struct Truncation {
    std::uint64_t object;
    std::int64_t change_time;
    runtime::MonotonicTime apply_time;
  };

  runtime::EventLoop& loop_;
  std::deque<Truncation> truncations_;  // The newest is first.
};

}  // namespace tetherfs::metadata
