#pragma once

#include <chrono>
#include <cstdint>
#include <utility>

#include "protocol/lease.pb.h"
#include "runtime/lease_time.h"

namespace tetherfs::client {

using runtime::LeaseTime;

// A lease is renewed this long before its end, which exceeds a round trip to a loaded server.
inline constexpr std::chrono::milliseconds kRenewalMargin{100};
// Bounds the requests to a server that extends the lease little or not at all.
inline constexpr std::chrono::milliseconds kMinRenewalInterval{30};

// The client's side of its session for one partition, with its leader or with a relay.
struct LeaseSession {
  using Id = std::pair<std::uint64_t, std::uint64_t>;  // A LeaseSessionId.

  [[nodiscard]] static Id decode_id(const proto::LeaseSessionId& message) {
    return {message.term(), message.number()};
  }

  [[nodiscard]] bool is_in_use(runtime::MonotonicTime now) const {
    constexpr std::chrono::seconds kIdleTimeout{4};
    return now < use_time + kIdleTimeout;
  }

  Id id{};
  // Increases whenever all grants are dropped. Objects of earlier epochs are erased lazily.
  std::uint64_t epoch = 0;
  std::uint64_t applied_sequence = 0;
  std::uint64_t grant_count = 0;  // Those received in this session, minus the recalls.
  std::uint64_t revalidation_count = 0;
  std::uint64_t version_offset = 0;  // Added to the version of each hit.
  LeaseTime expiry{};
  // When a call last needed a cached object, also if the lease had lapsed.
  runtime::MonotonicTime use_time = runtime::MonotonicTime::min();
  bool is_closed = false;
  bool is_renewing = false;
};

}  // namespace tetherfs::client
