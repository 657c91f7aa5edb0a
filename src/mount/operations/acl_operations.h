#pragma once

#include <cstddef>

#include "mount/upcall.h"

namespace tetherfs::mount {

// Answers the GETXATTR of an access ACL, which is usually part of a permission check.
void serve_access_acl(fuse_req_t request, fuse_ino_t node, std::size_t max_bytes);

// Sends the reply of `handler` to the GETXATTR of an ACL, so that the kernel does not cache it.
void serve_acl(const Upcall& upcall, fuse_ino_t node, Task<Reply> handler);

}  // namespace tetherfs::mount
