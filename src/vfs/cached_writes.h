#pragma once

#include "vfs/write_storage.h"

// A write(2) through the page cache: rule K11 of journal/kernel-rules.md. Only O_RDWR descriptors
// on a kernel without direct mmap have such writes.
//
// The kernel copies the bytes into its pages, unlocks those that are up to date, and only then
// sends the WRITE. In between, a page can be evicted and refilled with the old bytes, or zeroed by
// a late truncate_pagecache. Each page to which that may have happened is evicted before the reply.
namespace tetherfs::vfs {

// Call right before the reply to a READ of `thread` that fills `pages`.
void record_refill(const Services& services, Inode& inode, PageRange pages, ThreadId thread);

// Await this before a READ of the last page. Its reader could keep the padding while it waits for
// the next page, which a writer has locked. Waits for the upcall that follows a GETXATTR.
Task<void> wait_for_announced_write(Services& services, InodePointer inode);

// Await this before a READ fills `pages`. The WRITE of a killed caller may fail without an upcall,
// after which the kernel reads its pages again, even modified ones. If this returns true the READ
// must fail, and the page is then written back and evicted.
Task<bool> would_overwrite_stores(Services& services, InodePointer inode, PageRange pages);

// A lowering of i_size and a write exclude each other. Otherwise the truncation of the pages could
// follow the write and wait for a READ of its bytes, which cannot be answered before that ends.

// Returns whether a write may be between its GETXATTR and its last reply.
[[nodiscard]] bool may_have_cached_write(const Services& services, const Inode& inode);
// Await this last before the reply to a GETXATTR.
Task<void> prepare_announced_write(Services& services, InodePointer inode);

// The writer may keep its last page locked, so this waits for no resize.
Task<Result<void>> write_through_pages(Services& services, Context context, OpenFile& descriptor,
                                       WriteRequest request, WritePosition position);

}  // namespace tetherfs::vfs
