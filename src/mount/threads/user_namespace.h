#pragma once

#include <sys/types.h>

#include "tetherfs/types.h"

namespace tetherfs::mount {

// Returns the ids over which a call of `thread` as `caller` may use capabilities. Never blocks.
//
// For the root of a user namespace, those are all that it maps. A uid that is mapped alone may be
// that of the namespace's creator, and gets only its own ids. The thread's capabilities do not
// tell, because overlayfs makes its calls with those of its mounter. The kernel checks the real
// ones before each upcall, but for some calls against a cached owner.
[[nodiscard]] UserNamespace read_privileged_namespace(pid_t thread, const Credentials& caller);

// Returns whether `thread` has CAP_DAC_OVERRIDE for every object. Requires
// has_own_proc_file_system.
[[nodiscard]] bool may_override_permissions(pid_t thread);

}  // namespace tetherfs::mount
