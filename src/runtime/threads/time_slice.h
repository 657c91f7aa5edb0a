#pragma once

namespace tetherfs::runtime {

// Lets the calling thread preempt others when it wakes, without a larger share of the processor.
// For a thread that runs briefly between waits. Has no effect before Linux 6.12.
void request_short_time_slice();

}  // namespace tetherfs::runtime
