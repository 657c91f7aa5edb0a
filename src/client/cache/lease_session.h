#pragma once

#include <cstdint>
#include <utility>

#include "protocol/lease.pb.h"
#include "runtime/event_loop.h"

namespace tetherfs::client {

// A time on both clocks. A lease ends as soon as either says so.
struct LeaseTime {
  runtime::MonotonicTime monotonic{};
  Timestamp wall{};

  [[nodiscard]] static LeaseTime read_clocks(const runtime::EventLoop& loop) {
    return {loop.get_monotonic_time(), loop.get_wall_time()};
  }
  [[nodiscard]] bool is_before(const LeaseTime& other) const {
    return monotonic < other.monotonic && wall < other.wall;
  }
};

// The client's side of its session with the leader of one partition.
struct LeaseSession {
  using Id = std::pair<std::uint64_t, std::uint64_t>;  // A LeaseSessionId.

  [[nodiscard]] static Id decode_id(const proto::LeaseSessionId& message) {
    return {message.term(), message.number()};
  }

  Id id{};
  // Increases whenever all grants are dropped. Objects of earlier epochs are erased lazily.
  std::uint64_t epoch = 0;
  std::uint64_t applied_sequence = 0;
  LeaseTime expiry{};
  bool is_closed = false;
  bool is_renewing = false;
};

}  // namespace tetherfs::client
