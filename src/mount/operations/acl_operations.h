#pragma once

#include <cstddef>

#include "mount/fuse.h"

namespace tetherfs::mount {

// Answers the GETXATTR of an access ACL, which is usually part of a permission check.
void serve_access_acl(fuse_req_t request, fuse_ino_t node, std::size_t max_bytes);

}  // namespace tetherfs::mount
