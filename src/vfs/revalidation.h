#pragma once

#include "vfs/services.h"

// A cached read sends no upcall. So that an open descriptor still sees what another client has
// overwritten, each lock and each poll compares the version of its pages.
namespace tetherfs::vfs {

// Returns whether the pages may be older than `file`, and may be evicted without a caller's
// request.
[[nodiscard]] bool has_outdated_pages(const Inode& inode, const Attributes& file);

// Call after the grant of a lock, which may guard any file. Refreshes the size and the pages of
// each open inode that has had pages. Another inode gets its size at its next READ.
Task<void> revalidate_open_files(Services& services);

}  // namespace tetherfs::vfs
