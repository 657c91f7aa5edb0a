#pragma once

#include <chrono>
#include <cstdint>
#include <vector>

#include "vfs/services.h"

// The eviction steps of rule K2 in journal/kernel-rules.md.
//
// The kernel pads a file's last page with zeros. A cached read takes a reference to a page, then
// reads i_size, and then copies. Before i_size grows, each padded page must therefore be evicted,
// and no reader may have a reference to it.
//
// A page that an unanswered READ keeps locked counts as evicted, since that READ is checked against
// the new size. Each Task returns false if a truncation on this mount may block the eviction.
namespace tetherfs::vfs {

// How long a reader that /proc does not show may be preempted with a reference to a page.
inline constexpr std::chrono::milliseconds kMaxReaderPreemption{200};

// Call when a reply shows that `thread` uses `descriptor`. It counts as a reader until that is
// released, because it needs no further upcall to take a reference to a page. `reaches_end` is true
// if it may read the last page with read(2).
void record_reader(Services& services, const OpenFile& descriptor, ThreadId thread,
                   bool reaches_end);
// Omits those whose last reply came before Inode::reader_count reached `min_count`.
[[nodiscard]] std::vector<ThreadId> list_readers(const Inode& inode, std::uint64_t min_count = 0);

// Waits until the recorded readers have dropped their references, or sleep on a READ that is in
// Inode::page_reads. The kernel also evicts referenced pages, as before a direct write, so the
// absence of a page does not prove that.
Task<void> wait_for_readers(Services& services, InodePointer inode);
// Returns once each upcall that the kernel has already sent has arrived.
Task<void> wait_for_sent_upcalls(Services& services, InodePointer inode);

// Call when `pages` have been removed although they may be referenced. If one has padding,
// wait_for_readers then allows for a reader that /proc does not show.
void record_forced_eviction(const Services& services, Inode& inode, PageRange pages);
// Kernel::evict_pages and record_forced_eviction.
Task<void> force_eviction(Services& services, InodePointer inode, std::uint64_t offset,
                          std::uint64_t length);
// Returns true if the page `index` has been evicted at a moment without a reference to it.
Task<bool> evict_unreferenced_page(Services& services, InodePointer inode, std::uint64_t index);

// Evicts the padded pages, and waits for their readers. Requires Inode::size_mutex. READs add new
// padding once the caller suspends, unless it has made the size inexact.
Task<bool> drain_padding(Services& services, InodePointer inode);

// Evicts the page `index` although it may be referenced. Its readers keep the old bytes.
Task<bool> detach_page(Services& services, InodePointer inode, std::uint64_t index);

}  // namespace tetherfs::vfs
