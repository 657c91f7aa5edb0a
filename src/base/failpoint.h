// A *failpoint* is a named branch with which a test of real processes enforces an order of events.
// Only tests/cluster/preload/failpoints.cpp can activate one. See docs/testing.md.
#pragma once

// Null unless that library is preloaded.
extern "C" [[gnu::weak]] bool tetherfs_is_failpoint_active(const char* name);

namespace tetherfs {

[[nodiscard]] inline bool is_failpoint_active(const char* name) {
  return tetherfs_is_failpoint_active != nullptr && tetherfs_is_failpoint_active(name);
}

}  // namespace tetherfs
