#pragma once

#include <chrono>
#include <cstdint>

#include "runtime/event_loop.h"

namespace tetherfs::client {

// Decides when a client makes the server on which it creates files its relay. Its mutations then
// carry the renewals of the hot partitions. See "Renewals" in docs/leases.md.
class RelayAffinity {
 public:
  // Call for each file that is created at the relay.
  void record_creation_at_relay(runtime::MonotonicTime now);
  // Call for each other one. A change of the relay discards `grant_count` grants. Returns whether
  // the client should make that change.
  [[nodiscard]] bool record_creation_elsewhere(runtime::MonotonicTime now,
                                               std::uint64_t grant_count);

 private:
  static constexpr runtime::Duration kMinUnusedTime = std::chrono::seconds(5);

  runtime::MonotonicTime use_time_ = runtime::MonotonicTime::min();  // Or that of the last change.
  // Doubles with each change, until the new relay has had enough creations.
  runtime::Duration min_unused_time_ = kMinUnusedTime;
  std::uint64_t creation_count_ = 0;  // At the relay, since the last change.
};

}  // namespace tetherfs::client
