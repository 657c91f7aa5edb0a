#pragma once

#include "mount/cache/system_call.h"
#include "mount/upcall.h"

// Identifies the system call of an upcall, so that state which was saved for one call does not
// affect the thread's next one. FUSE does not mark the end of a call.
namespace tetherfs::mount {

// Returns the system call that waits for the reply to `upcall`, if /proc shows it.
Task<SystemCall> wait_for_system_call(const Upcall& upcall);

// Returns whether the thread has a pending restart in its CallState, or a refusal in the
// OperandTracker or the ThreadTracker.
[[nodiscard]] bool has_saved_state(const Upcall& upcall);
// Call after saving such state for `call`.
void bind_saved_state(const Upcall& upcall, const SystemCall& call);
// Returns whether `call` may have used up the kernel's one retry after ESTALE. Its last upcall must
// reset that with an unknown `call`, because the next call of a loop has the same signature.
[[nodiscard]] bool is_repeated_call(const Upcall& upcall, const SystemCall& call);
// Discards that state if the thread is in another call. Await it for each GETATTR while
// has_saved_state, because every call that could use the state sends one first.
Task<void> discard_state_of_earlier_call(const Upcall& upcall);

}  // namespace tetherfs::mount
