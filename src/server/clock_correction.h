#pragma once

#include <functional>

#include "rpc/router.h"

namespace tetherfs::server {

// Compares the wall clock of `server` with those of a few others, and passes `set_correction` the
// distance to their median whenever it has been measured. A distance up to `tolerance` counts as
// zero. Never returns.
//
// The hybrid logical clock orders timestamps only between clocks that roughly agree. This keeps a
// minority of wrong clocks within that range.
Task<void> correct_clock_periodically(runtime::EventLoop& loop, rpc::Router& router,
                                      ServerId server, runtime::Duration tolerance,
                                      std::function<void(runtime::Duration)> set_correction);

}  // namespace tetherfs::server
