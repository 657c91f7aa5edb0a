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

// Returns whether `thread` is known to have `capability`, such as CAP_FOWNER, for every object.
[[nodiscard]] bool has_capability(pid_t thread, unsigned capability);
// Returns whether `thread` is known to have `capability` for no object.
[[nodiscard]] bool lacks_capability(pid_t thread, unsigned capability);

}  // namespace tetherfs::mount
