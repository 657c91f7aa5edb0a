#pragma once

#include <cstdint>
#include <string>

#include "vfs/pages/page_inode.h"
#include "vfs/services.h"

// The changes of a page inode's i_size and of its last page. Each Task must run to its end.
namespace tetherfs::vfs {

// Returns the offset of the page that has the padding, or the size if there is none.
[[nodiscard]] inline std::uint64_t get_last_page_offset(const Services& services,
                                                        const PageInode& inode) {
  return inode.size - inode.size % services.get_page_bytes();
}

// Lowers i_size if the file is now smaller. Afterwards the size is known.
Task<Result<void>> lower_page_size(Services& services, PageInodePointer inode);
// Gives the last page its current content, and raises i_size to the file's size. Fails with
// Error::kWouldBlock if the file is smaller, or after a wait for an eviction.
Task<Result<void>> update_last_page(Services& services, PageInodePointer inode);
// PageKernel::evict_pages for a range that may include the last page. A growth then waits for the
// readers that may still have a reference to it.
Task<void> detach_pages(Services& services, PageInodePointer inode, std::uint64_t offset,
                        std::uint64_t length);

}  // namespace tetherfs::vfs
