#pragma once

namespace tetherfs::runtime {

// Returns whether a thread can poll without taking a processor, or CPU quota, from another thread.
// The result may be a few milliseconds old. Thread-safe.
[[nodiscard]] bool has_idle_processor();

}  // namespace tetherfs::runtime
