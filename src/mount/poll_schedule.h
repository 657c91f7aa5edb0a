#pragma once

#include <chrono>
#include <ratio>

#include "runtime/timer.h"

namespace tetherfs::mount {

// The periodic tasks of a daemon run at multiples of this period, so that they share one wake-up.
using PollPeriod = std::chrono::duration<runtime::Duration::rep, std::ratio<1, 2>>;

// Sleeps until the multiple of PollPeriod that is nearest to the end of `interval`, which is at
// least one period.
inline runtime::SleepAwaiter sleep_until_poll_time(runtime::EventLoop& loop,
                                                   runtime::Duration interval) {
  const runtime::MonotonicTime now = loop.get_monotonic_time();
  return runtime::sleep_for(loop, std::chrono::round<PollPeriod>(now + interval) - now);
}

}  // namespace tetherfs::mount
