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

  // Has the next beacon to `peer` name the local shard `incarnation`. If its previous report has
  // waited for `interval`, the following beacon names it too. Of shards that tick together, one
  // could otherwise report just after two beacons and just before the one between them.
  void report_shard(ServerId peer, Incarnation incarnation, runtime::MonotonicTime now,
                    runtime::Duration interval);
  // Returns the beacon that the caller must send to `peer`, or nothing within `interval` of the
  // last.
  [[nodiscard]] std::vector<Incarnation> take_beacon(ServerId peer, runtime::MonotonicTime now,
                                                     runtime::Duration interval);

  struct Beacon {
    std::uint64_t number = 0;  // Increases from 1 for each sender.
    runtime::MonotonicTime receive_time;
  };

  void record_beacon(ServerId sender, absl::Span<const Incarnation> incarnations,
                     runtime::MonotonicTime now);
  // Returns the latest beacon from `sender` that named `incarnation`, or number 0 if no recent one
  // did.
  [[nodiscard]] Beacon find_latest_beacon(ServerId sender, Incarnation incarnation);

 private:
  struct Report {
    Incarnation incarnation = 0;
    runtime::MonotonicTime time;
  };
  struct Peer {
    std::vector<Report> reports;           // For the next beacon.
    std::vector<Report> deferred_reports;  // For the following one.
    runtime::MonotonicTime next_send_time;
    std::uint64_t received_count = 0;
    std::map<Incarnation, Beacon> latest_beacons;
  };

  std::mutex mutex_;
  std::map<ServerId, Peer> peers_;
};

}  // namespace tetherfs::replication
