#pragma once

#include "mount/fuse.h"

namespace tetherfs::mount {

// Answers a GETATTR of `node`, which NodeTable::is_connected_directory accepts. The kernel sends
// one before each step of a path walk, so its dentries are current by the reply.
void serve_directory_getattr(fuse_req_t request, fuse_ino_t node);

}  // namespace tetherfs::mount
