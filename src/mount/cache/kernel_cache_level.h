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
  // No upcall for an unchanging directory, which halves their number. It is off by default because
  // an answer can be outdated for about 1 ms after a virtual machine resumes. Choose it on hosts
  // that are never paused. It acts as kNames without an ExpiryGuard. See AttributeTimeouts.
  kAttributes,
};

}  // namespace tetherfs::mount
