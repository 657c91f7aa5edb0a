#pragma once

#include "metadata/service.h"
#include "rpc/routing/router.h"

namespace tetherfs::server {

// Compares the wall clock of `server` with those of other servers, and passes `service` the latest
// of them, and the distance to their median whenever it has been measured. A distance up to
// `tolerance` counts as zero. Never returns.
//
// The hybrid logical clock orders timestamps only between clocks that roughly agree. This keeps a
// minority of wrong clocks within that range.
Task<void> correct_clock_periodically(runtime::EventLoop& loop, rpc::Router& router,
                                      ServerId server, runtime::Duration tolerance,
                                      metadata::Service& service);

}  // namespace tetherfs::server
