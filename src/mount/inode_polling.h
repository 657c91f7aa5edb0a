#pragma once

#include "mount/upcall.h"

// The kernel reads some of its cached state without an upcall. These tasks limit the time for which
// that state misses another client's change. They run until they are cancelled.
namespace tetherfs::mount {

// Waits for `interval`. After 30 s without an upcall in `poller`, waits up to 20 s for one.
Task<void> wait_for_next_poll(runtime::EventLoop& loop, const BusyPoller& poller,
                              runtime::Duration interval);

// Updates the owners of open objects, which fchmod(2), fchown(2) and futimens(2) check. Every 20 s
// also that of the root, whose path has no lookup.
Task<void> poll_owners(MountState& state);

// Updates the dentries of working directories, which getcwd(2) reads, and of mountpoints, whose
// mounts a lookup of an old name would detach.
Task<void> poll_directory_paths(MountState& state);

}  // namespace tetherfs::mount
