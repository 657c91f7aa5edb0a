#pragma once

#include "vfs/services.h"

// A cached read sends no upcall. So that an open descriptor still sees what another client has
// overwritten, each lock and each poll compares the version of its pages.
namespace tetherfs::vfs {

// Returns whether the pages may be older than `file`, and may be evicted without a caller's
// request.
[[nodiscard]] bool has_outdated_pages(const Inode& inode, const Attributes& file);

// Makes the next lock refresh `inode`.
void record_file_change(Services& services, Inode& inode);
// For a change that no watch applies to `inode`. The SizePoller then refreshes it too.
void record_unapplied_change(Services& services, Inode& inode);

// Call after the grant of a lock, which may guard any file. Refreshes the size and the pages of
// each open inode, unless its watch shows that the file has not changed.
Task<void> revalidate_open_files(Services& services);

}  // namespace tetherfs::vfs
