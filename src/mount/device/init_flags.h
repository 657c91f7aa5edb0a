#pragma once

#include <cstdint>
#include <string_view>

#include "mount/fuse.h"

namespace tetherfs::mount {

// Makes `session`, which is not mounted, use a duplicate of the descriptor `device`, with the I/O
// functions that negotiate_init_flags needs. Returns false on an error.
[[nodiscard]] bool attach_device(fuse_session& session, int device);

// Call before the session processes `upcall`, which is its first. If that is an INIT which offers
// FUSE_DIRECT_IO_ALLOW_MMAP, makes the reply request it and returns true. The flag permits
// MAP_SHARED on a descriptor with direct I/O. Linux has it from 6.6 on, but libfuse 3.14 does not.
// The reply also requests FUSE_HANDLE_KILLPRIV and FUSE_PARALLEL_DIROPS, which libfuse 3.14 never
// sends. With `refuses_handles`, the kernel neither issues nor opens file handles on the mount,
// from Linux 6.9 on. `uses_passthrough` takes one of the two levels of stacked file systems.
[[nodiscard]] bool negotiate_init_flags(const fuse_buf& upcall, bool refuses_handles,
                                        bool uses_passthrough);

// Each takes the INIT.
[[nodiscard]] bool has_acl_flag(std::string_view upcall);
[[nodiscard]] std::uint32_t get_minor_version(std::string_view upcall);

}  // namespace tetherfs::mount
