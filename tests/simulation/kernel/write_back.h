#pragma once

#include "simulation/kernel/inode.h"

// The write-back of pages that were modified through a mapping. Ranges are of page indexes, and
// include their last index.
namespace tetherfs::simulation::kernel {

// fuse_writepages. Does not wait for the replies.
Task<void> start_write_back(Thread& thread, Inode& inode, std::uint64_t first_index = 0,
                            std::uint64_t last_index = kEndOfFile);
// filemap_write_and_wait_range, without its error check. If the kernel copies pages for write-back,
// this does not wait for the replies either.
Task<void> write_and_wait(Thread& thread, Inode& inode, std::uint64_t first_index = 0,
                          std::uint64_t last_index = kEndOfFile);
// filemap_check_errors. Returns the error of an earlier write-back once.
Result<void> take_write_back_error(Inode& inode);

// fuse_launder_folio. `page` must be locked.
Task<void> launder_page(Thread& thread, Inode& inode, PagePointer page);
// folio_wait_writeback.
Task<void> wait_for_page_write_back(Thread& thread, Page& page);
// Waits for the WRITE of `page`. If the kernel copies pages for write-back, this is
// fuse_wait_on_page_writeback, which also waits for an evicted page with the same index.
Task<void> wait_for_write_reply(Thread& thread, Inode& inode, Page& page);

// These require the inode lock.

// fuse_set_nowrite. Waits for the sent write-backs. Later ones stay in a queue.
Task<void> block_writes(Thread& thread, Inode& inode);
// fuse_release_nowrite. Sends the queue, cropped to the current size.
void unblock_writes(Inode& inode);
// fuse_sync_writes.
Task<void> wait_for_sent_writes(Thread& thread, Inode& inode);

}  // namespace tetherfs::simulation::kernel
