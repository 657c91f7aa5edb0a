#pragma once

#include "vfs/requests.h"
#include "vfs/services.h"

// Keeps a running program on the content with which it has started. The kernel's ETXTBSY refuses
// only the writers of one inode, and a fault on a cached page sends no upcall. So once another
// client has changed the file, its inode keeps its size and gets pages only from the daemon's copy,
// and lookups get a new inode.
namespace tetherfs::vfs {

// Call when a descriptor of `inode` is created and destroyed. `flags` are those of its OPEN.
void record_program_open(Inode& inode, const Attributes& file, int flags);
void record_program_release(Inode& inode, int flags);

// Call after record_program_open. The inode gets no copy if the file is too large, if the
// copies would exceed their memory, or if the file changes first. Inode::program_mutex is locked
// until then.
void start_program_copy(Services& services, const InodePointer& inode, Context context, int flags);

// Returns whether `inode` belongs to a program that was started with other content than `file` has.
[[nodiscard]] bool is_overwritten_program(const Inode& inode, const Attributes& file);

// Await this after reading the file's bytes for the page cache. Returns Error::kStale for such an
// inode.
Task<Result<void>> check_program_content(Services& services, InodePointer inode);

}  // namespace tetherfs::vfs
