#pragma once

#include <cstdint>

namespace tetherfs::mount {

// What the kernel may use without asking the daemon. journal/kernel-cache.md compares them.
enum class KernelCacheLevel : std::uint8_t {
  // Two upcalls per path component. Choose it if other clients keep renaming directories that are
  // in use here, because no call then waits for a name to expire.
  kNone,
  // One upcall per component, and no outdated answer. See EntryTimeouts.
  kNames,
  // No upcall for an unchanging directory, and a third as many in all. It is off by default because
  // an answer
  // can be outdated after a pause of the host, or if the daemon and its ConnectionReaper are killed
  // together.
  // Choose it where neither happens. It acts as kNames without an ExpiryGuard. See
  // AttributeTimeouts.
  kAttributes,
};

}  // namespace tetherfs::mount
