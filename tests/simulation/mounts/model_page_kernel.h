#pragma once

#include <functional>
#include <map>
#include <memory>

#include "simulation/mounts/model_kernel.h"
#include "vfs/pages/page_kernel.h"

namespace tetherfs::simulation::mounts {

// The inodes of one host's page connection, and the daemon's system calls on them.
class ModelPageKernel final : public vfs::PageKernel {
 public:
  // The references must outlive it.
  ModelPageKernel(ModelKernel& kernel, kernel::Connection& mount_connection,
                  kernel::Connection& page_connection,
                  std::function<bool(ObjectId)> has_descriptors)
      : kernel_(kernel),
        mount_connection_(mount_connection),
        connection_(page_connection),
        has_descriptors_(std::move(has_descriptors)) {}
  ModelPageKernel(const ModelPageKernel&) = delete;
  ModelPageKernel& operator=(const ModelPageKernel&) = delete;
  ~ModelPageKernel() override;

  // Starts the write-back or the reclaim of all pages.
  void start_background_activity(bool is_reclaim);

  Task<int> add_inode(vfs::NodeId node) override;
  Task<void> remove_inode(vfs::NodeId node, int backing_id) override;
  [[nodiscard]] bool has_descriptors(ObjectId file) const override {
    return has_descriptors_(file);
  }
  Task<void> end_lease(vfs::NodeId node) override;
  Task<std::optional<std::uint64_t>> read_size(vfs::NodeId node) override;
  Task<void> evict_pages(vfs::NodeId node, std::uint64_t offset, std::uint64_t length) override;
  Task<bool> write_bytes(vfs::NodeId node, std::uint64_t offset, std::string bytes) override;
  Task<bool> raise_size(vfs::NodeId node, std::uint64_t size) override;
  Task<bool> lower_size(vfs::NodeId node, std::uint64_t size) override;
  Task<void> write_back(vfs::NodeId node) override;

 private:
  using FileCall = std::function<Task<Result<void>>(kernel::Thread&, kernel::File&)>;

  // Opens the inode, runs `call`, and closes it.
  Task<bool> call_with_descriptor(vfs::NodeId node, FileCall call);

  ModelKernel& kernel_;
  kernel::Connection& mount_connection_;
  kernel::Connection& connection_;
  const std::function<bool(ObjectId)> has_descriptors_;
  std::map<vfs::NodeId, std::shared_ptr<kernel::Inode>> inodes_;
};

}  // namespace tetherfs::simulation::mounts
