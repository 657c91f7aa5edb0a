#pragma once

#include <cstdint>

#include "mount/upcall.h"

// Tells an ftruncate(2) from the truncation that follows a failed AIO write. See TruncationFilter.
namespace tetherfs::mount {

// Serves the read of security.capability. The kernel sends it before a truncation, a chown, an
// fallocate and a write through the page cache.
Task<Reply> get_capability(Upcall upcall, fuse_ino_t node);

// Call for a SETATTR with `size` and `descriptor`. Returns whether it must leave the file's size
// unchanged, or an error if it must be refused.
Task<Result<bool>> should_keep_size(const Upcall& upcall, fuse_ino_t node, std::uint64_t descriptor,
                                    std::uint64_t size);

// Has the effects of a truncation that does not change the size. The result has the inode's size.
Task<Result<Attributes>> touch_content(const Upcall& upcall, fuse_ino_t node,
                                       std::uint64_t descriptor);

}  // namespace tetherfs::mount
