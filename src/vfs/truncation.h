#pragma once

#include <cstdint>

#include "vfs/open_file.h"

// A SETATTR with a size: rules K7 and K8 of journal/kernel-rules.md.
//
// After a failed asynchronous write beyond i_size, the kernel truncates the file to i_size, which
// would erase the appends of other clients. Its SETATTR equals that of an ftruncate(2). So unless
// the call is identified, a truncation to a size that the inode may have had changes no byte.
namespace tetherfs::vfs {

// Serves the GETXATTR that precedes every ftruncate(2). If it refreshes the size, the file has had
// each later size of the inode during that call, which can therefore take effect as a no-op.
Task<void> serve_capability_read(Services& services, InodePointer inode, ThreadId thread);

// `truncation` sets the file's size to `size`, and may be dropped without a start.
Task<Result<Attributes>> serve_truncation(Services& services, InodePointer inode, Context context,
                                          ThreadId thread, OpenFile* descriptor, std::uint64_t size,
                                          Task<Result<Attributes>> truncation);

}  // namespace tetherfs::vfs
