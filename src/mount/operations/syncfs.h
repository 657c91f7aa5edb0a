#pragma once

#include <linux/fuse.h>

#include "mount/upcall.h"

namespace tetherfs::mount {

// Answers a SYNCFS, which libfuse does not know, once the buffered writes of all files are stored.
// It gives EIO if a write was lost since the previous one. See journal/sync.md.
Task<void> serve_syncfs(MountState& state, fuse_in_header request);

}  // namespace tetherfs::mount
