#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "vfs/kernel.h"

namespace tetherfs::vfs {

// What the daemon can do to the inodes of the page connection: a second FUSE connection, which has
// the writeback cache and which no mount table lists. The descriptors of the mount pass through to
// those inodes. No reply changes the i_size of one that exists. See journal/page-connection.md.
//
// Call it on the event loop. Of the upcalls that these calls cause, only READ and WRITE reach
// PageFiles. A function that returns a bool returns false if its system call has failed.
class PageKernel {
 public:
  virtual ~PageKernel() = default;

  // Makes the inode a backing file of the mount, which keeps it in the kernel. Returns its backing
  // id, or 0 on an error.
  virtual Task<int> add_inode(NodeId node) = 0;
  // Lets the kernel free the inode and its pages. `backing_id` may be 0.
  virtual Task<void> remove_inode(NodeId node, int backing_id) = 0;
  // Returns whether the mount has a descriptor of `file` whose OPEN is answered, or is about to be.
  // That includes the daemon's own.
  [[nodiscard]] virtual bool has_descriptors(ObjectId file) const = 0;

  // Each later read(2) sends a GETATTR, even if the reply to an earlier one is applied afterwards.
  virtual Task<void> end_lease(NodeId node) = 0;
  // Returns i_size. Waits for no lock.
  virtual Task<std::optional<std::uint64_t>> read_size(NodeId node) = 0;
  // As Kernel::evict_pages.
  virtual Task<void> evict_pages(NodeId node, std::uint64_t offset, std::uint64_t length) = 0;

  // Each of the following takes the inode's lock.

  // pwrite(2), which must lie in one page. Waits for that page's lock, copies the bytes into it,
  // sends a WRITE, and only then raises i_size. The page does not become modified.
  virtual Task<bool> write_bytes(NodeId node, std::uint64_t offset, std::string bytes) = 0;
  // fallocate(2). Changes no page below the old i_size.
  virtual Task<bool> raise_size(NodeId node, std::uint64_t size) = 0;
  // ftruncate(2). Lowers i_size, and then waits for the lock of each page and evicts it.
  virtual Task<bool> lower_size(NodeId node, std::uint64_t size) = 0;
  // fdatasync(2). Returns once the WRITEs of all modified pages are answered.
  virtual Task<void> write_back(NodeId node) = 0;
};

}  // namespace tetherfs::vfs
