#pragma once

#include <sys/types.h>

#include "tetherfs/types.h"

namespace tetherfs::mount {

// Returns the user namespace of `thread` if its call as `uid` may use capabilities there, and
// otherwise an empty one. Never blocks.
//
// That holds for the root of the namespace, and for a uid that is mapped alone, as that of the
// namespace's creator is. The thread's own capabilities do not tell, because overlayfs makes its
// calls with those of its mounter. The kernel checks the real ones before each upcall.
[[nodiscard]] UserNamespace read_privileged_namespace(pid_t thread, uid_t uid);

}  // namespace tetherfs::mount
