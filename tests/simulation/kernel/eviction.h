#pragma once

#include "simulation/kernel/inode.h"

// The three ways in which the kernel removes pages (mm/truncate.c).
namespace tetherfs::simulation::kernel {

// truncate_pagecache_range, for the bytes from `begin` up to `end`. Zeroes the partial pages and
// drops the others, even if they are dirty or referenced.
Task<void> truncate_pages(Thread& thread, Inode& inode, std::uint64_t begin,
                          std::uint64_t end = kEndOfFile);

// invalidate_inode_pages2_range. Waits for each page's lock, unmaps it, writes it back and removes
// it. A reader that has a reference keeps the old bytes.
Task<void> invalidate_pages(Thread& thread, Inode& inode, std::uint64_t first_index = 0,
                            std::uint64_t last_index = kEndOfFile);

// mapping_try_invalidate, and memory reclaim. Never sleeps, and skips each page that is locked,
// dirty, under write-back, mapped or referenced.
Task<void> evict_unused_pages(Thread& thread, Inode& inode, std::uint64_t first_index = 0,
                              std::uint64_t last_index = kEndOfFile);

// generic_fadvise with POSIX_FADV_DONTNEED. A `length` of 0 extends to the end.
Task<void> advise_dont_need(Thread& thread, Inode& inode, std::uint64_t offset,
                            std::uint64_t length);

// fuse_reverse_inval_inode with a non-negative offset. A `length` of 0 extends to the end.
Task<void> notify_invalidation(Thread& thread, Inode& inode, std::uint64_t offset,
                               std::uint64_t length);

}  // namespace tetherfs::simulation::kernel
