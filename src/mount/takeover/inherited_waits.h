#pragma once

#include "runtime/state/state_store.h"

namespace tetherfs::mount {

struct MountState;

// A daemon of release 0.3.0 saves the waits of system calls, and no client::LapseGuard. The
// earliest of those waits counts as its last contact. Call once the UpcallLog and the OpenRetries
// have attached `store`, and before the client does.
void inherit_waits(MountState& state, runtime::StateStore& store);

// For a predecessor that was stopped or has hung, so that calls may have waited in the kernel's
// queue. If it is of release 0.3.0, the arrival of its last saved upcall counts as its last
// contact, or without one the boot. Call before the UpcallLog attaches `store`.
void inherit_last_activity(MountState& state, runtime::StateStore& store);

}  // namespace tetherfs::mount
