// A server that is cut off cannot learn of a revocation, so it serves clients only under a *trust
// lease*. It renews the lease by fetching the cluster map from the leader of the control group or,
// failing that, from half of the servers, itself included. Either source has every revocation that
// the control group has committed and that more than half of the servers have stored.
#pragma once

#include <atomic>

#include "base/ids.h"
#include "rpc/routing/router.h"
#include "runtime/event_loop.h"
#include "tetherfs/task.h"

namespace tetherfs::server {

// One per server. It starts expired.
class TrustLease {
 public:
  // Thread-safe.
  [[nodiscard]] bool is_valid(runtime::MonotonicTime now) const { return now < end_time_.load(); }
  // Run it on one shard of the server `self`. Never completes.
  Task<void> renew_periodically(runtime::EventLoop& loop, rpc::Router& router, ServerId self);

 private:
  std::atomic<runtime::MonotonicTime> end_time_ = runtime::MonotonicTime::min();
};

}  // namespace tetherfs::server
