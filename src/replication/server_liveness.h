#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <vector>

#include <absl/types/span.h>

#include "base/ids.h"
#include "runtime/event_loop.h"

namespace tetherfs::replication {

// Lets the shards of a server share one liveness message per peer server, the *beacon*.
//
// A beacon names the shards that have reported themselves since the previous one, so it exposes a
// single stuck event loop. Whichever shard finds it due sends it, and whichever receives it records
// it for all, so no shard depends on another. Thread-safe.
class ServerLiveness {
 public:
  // Identifies one run of one shard.
  using Incarnation = std::uint64_t;

  // Has the next beacon to `peer` name the local shard `incarnation`.
  void report_shard(ServerId peer, Incarnation incarnation);
  // Returns the beacon that the caller must send to `peer`, or nothing within `interval` of the
  // last.
  [[nodiscard]] std::vector<Incarnation> take_beacon(ServerId peer, runtime::MonotonicTime now,
                                                     runtime::Duration interval);

  void record_beacon(ServerId sender, absl::Span<const Incarnation> incarnations);
  // Returns the number of the latest beacon from `sender` that named `incarnation`. Numbers
  // increase from 1. Returns 0 if no recent one did.
  [[nodiscard]] std::uint64_t find_latest_beacon(ServerId sender, Incarnation incarnation);

 private:
  struct Peer {
    std::vector<Incarnation> reported_shards;
    runtime::MonotonicTime next_send_time;
    std::uint64_t received_count = 0;
    std::map<Incarnation, std::uint64_t> latest_beacons;
  };

  std::mutex mutex_;
  std::map<ServerId, Peer> peers_;
};

}  // namespace tetherfs::replication
