#pragma once

#include <cstdint>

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

// Call when a reply lets `thread` take references to pages. `reaches_end` is true if it is known to
// be a read(2) of the last page.
void record_reader(Services& services, Inode& inode, ThreadId thread, bool reaches_end);

// Waits until the recorded readers have dropped their references. The kernel also evicts referenced
// pages, as before a direct write, so the absence of a page does not prove that.
Task<void> wait_for_readers(Services& services, InodePointer inode);

// Evicts the padded pages, and waits for their readers. Requires Inode::size_mutex. READs add new
// padding once the caller suspends, unless it has made the size inexact.
Task<bool> drain_padding(Services& services, InodePointer inode);

// Evicts the page `index` although it may be referenced. Its readers keep the old bytes. Also
// returns false at `deadline`.
Task<bool> detach_page(Services& services, InodePointer inode, std::uint64_t index,
                       runtime::MonotonicTime deadline = runtime::kNoDeadline);

}  // namespace tetherfs::vfs
