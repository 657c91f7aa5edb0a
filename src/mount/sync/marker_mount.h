#pragma once

#include "mount/threads/syscall_thread.h"

namespace tetherfs::mount {

// Call on a SyscallThread. Returns an O_PATH descriptor of a directory or a regular file on the
// daemon's file system, or a negative errno value. It is on a writable, detached clone of a mount
// in any mount namespace, which does not make umount(2) fail. If no mount can be cloned, because
// each is unbindable or lazily unmounted, it is on such a mount itself, and `is_clone` becomes
// false.
[[nodiscard]] int open_marker_mount(const SyscallThreadPool& threads, bool& is_clone);

}  // namespace tetherfs::mount
