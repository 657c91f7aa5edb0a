#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "runtime/event_loop.h"
#include "vfs/kernel.h"
#include "vfs/requests.h"

namespace tetherfs::vfs {

class OpenFile;
class PageKernel;
struct Services;

struct PageCounters {
  std::uint64_t open_count = 0;    // Descriptors that pass through.
  std::uint64_t lease_count = 0;   // Replies with a timeout.
  std::uint64_t read_bytes = 0;    // In replies to READ.
  std::uint64_t update_count = 0;  // Changes of a file that were applied to its page inode.
};

// Serves the upcalls of the page connection, so that read(2) and mappings use the kernel's page
// cache, which all processes of the host share. A read(2) copies pages only under a lease: the
// inode's attribute timeout, which ends before the client's grant on the file. See PageKernel.
//
// FileSystem owns it, and decides which descriptors pass through.
class PageFiles {
 public:
  struct InodeInfo {
    ObjectId file{};
    std::uint64_t size = 0;  // For the reply to a LOOKUP.
  };

  explicit PageFiles(Services& services) : services_(services) {}

  // Lets read-only opens of files with at least `min_file_bytes` start to use a page inode. Call it
  // before any upcall. Requires KernelFeatures::has_direct_mmap. `kernel` must outlive the use of
  // the FileSystem and of its client.
  void enable(PageKernel& kernel, std::uint64_t min_file_bytes) const;
  [[nodiscard]] bool is_enabled() const;
  [[nodiscard]] PageCounters get_counters() const;

  // For the reply to each OPEN and CREATE of the mount, also to the daemon's own. Unless the result
  // is 0, it must have FOPEN_PASSTHROUGH, and FOPEN_DIRECT_IO if the descriptor is writable.
  [[nodiscard]] int find_backing_id(ObjectId file) const;
  // Call after a descriptor without an OpenFile has been released.
  void record_own_release(ObjectId file);

  // Upcalls of the page connection. Only the first accepts a node that it does not know.

  [[nodiscard]] std::optional<InodeInfo> find_inode(NodeId node) const;
  // OPEN and RELEASE, unless they are the daemon's. A repetition has no effect.
  void open_handle(NodeId node, std::uint64_t handle, int flags);
  Task<void> release_handle(NodeId node, std::uint64_t handle);
  // The GETATTR of a read(2). Updates the size and the pages. Returns the time by which the reply's
  // timeout must end, which may have passed.
  Task<Result<runtime::MonotonicTime>> renew_lease(NodeId node);
  // READ. After Error::kWouldBlock the reply must be EINTR.
  Task<Result<std::string>> read(NodeId node, std::uint64_t handle, ReadRequest request);
  // A WRITE of modified pages. `data` must outlive the Task. The reply must be a success: a loss is
  // reported as for the mount's own pages.
  Task<void> write_back(NodeId node, std::uint64_t offset, std::string_view data);
  // The WRITE of PageKernel::write_bytes.
  void record_own_write(NodeId node, std::uint64_t offset, std::string_view data);
  // The FSYNC of an msync(2).
  Task<Result<void>> sync(NodeId node);

 private:
  Services& services_;
};

}  // namespace tetherfs::vfs
