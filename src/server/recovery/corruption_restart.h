#pragma once

#include <functional>

#include "base/ids.h"
#include "rpc/connections/connection_pool.h"
#include "rpc/routing/router.h"
#include "runtime/event_loop.h"
#include "tetherfs/task.h"

namespace tetherfs::server {

// Calls report_corruption once has_latent_corruption() is true and the groups of `server` stay
// available without it. The servers use successive slots of the wall time, so that they rebuild one
// at a time if their clocks agree within about a second. Runs on one shard, and never returns.
Task<void> restart_after_latent_corruption(runtime::EventLoop& loop, rpc::ConnectionPool& pool,
                                           rpc::Router& router, ServerId server);

// Calls `remove_quarantine` and returns once `is_recovery_blocked` has held for some seconds, and
// the other servers have every entry that the quarantined log and store of `server` had committed.
Task<void> release_blocking_quarantine(runtime::EventLoop& loop, rpc::ConnectionPool& pool,
                                       rpc::Router& router, ServerId server,
                                       std::function<bool()> is_recovery_blocked,
                                       std::function<void()> remove_quarantine);

}  // namespace tetherfs::server
