#pragma once

#include <functional>

#include "mount/data/descriptor_table.h"
#include "mount/data/worker_pool.h"
#include "mount/pages/page_device.h"
#include "runtime/log_throttle.h"
#include "vfs/pages/page_kernel.h"

namespace tetherfs::mount {

// Implements vfs::PageKernel with system calls of other threads. Each close of a page inode's
// descriptor waits for upcalls, also that of a copy. So it exists only in the private descriptor
// table of a thread that ends with the call.
class FusePageKernel final : public vfs::PageKernel {
 public:
  // The references must outlive it. `mount_device` is the device of the mount.
  FusePageKernel(runtime::EventLoop& loop, const PageDevice& pages, int mount_device,
                 WorkerPool& workers, const DescriptorTable& descriptors)
      : loop_(loop),
        root_(pages.mount.get()),
        page_device_(pages.device.get()),
        mount_device_(mount_device),
        workers_(workers),
        descriptors_(descriptors) {}

  Task<int> add_inode(vfs::NodeId node) override;
  Task<void> remove_inode(vfs::NodeId node, int backing_id) override;
  [[nodiscard]] bool has_descriptors(ObjectId file) const override {
    return descriptors_.is_open(file);
  }
  Task<void> end_lease(vfs::NodeId node) override;
  Task<std::optional<std::uint64_t>> read_size(vfs::NodeId node) override;
  Task<void> evict_pages(vfs::NodeId node, std::uint64_t offset, std::uint64_t length) override;
  Task<bool> write_bytes(vfs::NodeId node, std::uint64_t offset, std::string bytes) override;
  Task<bool> raise_size(vfs::NodeId node, std::uint64_t size) override;
  Task<bool> lower_size(vfs::NodeId node, std::uint64_t size) override;
  Task<void> write_back(vfs::NodeId node) override;

 private:
  // Returns the result of `function`, which is negative after an error in errno. Logs that error.
  Task<int> call_with_descriptor(vfs::NodeId node, const char* operation,
                                 std::function<int(int file)> function);
  void log_failure(const char* operation, int result);

  runtime::EventLoop& loop_;
  const int root_;
  const int page_device_;
  const int mount_device_;
  WorkerPool& workers_;
  const DescriptorTable& descriptors_;
  runtime::LogThrottle failure_log_;
};

}  // namespace tetherfs::mount
