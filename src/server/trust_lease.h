// A server that is cut off cannot learn of a revocation, so it serves client keys only under a
// *trust lease*. It renews the lease with a map as new as those of a majority of any one
// group, so the server of each leader with a quorum has it. `key revoke` succeeds only if each such
// majority includes a server that has stored the revocation.
#pragma once

#include <atomic>

#include "base/ids.h"
#include "protocol/cluster.pb.h"
#include "rpc/connections/connection_pool.h"
#include "rpc/routing/router.h"
#include "runtime/event_loop.h"
#include "tetherfs/task.h"

namespace tetherfs::server {

// One per server. It starts expired.
class TrustLease {
 public:
  // Of one shard.
  struct Context {
    runtime::EventLoop& loop;
    rpc::ConnectionPool& pool;
    rpc::Router& router;
    const proto::ClusterMap& stored_map;  // The server enforces its revocations.
    ServerId self;
  };

  // Thread-safe.
  [[nodiscard]] bool is_valid(runtime::MonotonicTime now) const { return now < end_time_.load(); }
  // Run it on one shard. Never completes.
  Task<void> renew_periodically(Context context);

 private:
  class Renewal;

  std::atomic<runtime::MonotonicTime> end_time_ = runtime::MonotonicTime::min();
};

}  // namespace tetherfs::server
