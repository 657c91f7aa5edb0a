// The free coroutines are the system calls of the daemon's threads.
#include "simulation/mounts/model_page_kernel.h"

#include <fcntl.h>

#include <utility>

#include "base/check.h"
#include "simulation/kernel/attributes.h"
#include "simulation/kernel/descriptors.h"
#include "simulation/kernel/eviction.h"
#include "simulation/kernel/write_back.h"
#include "simulation/kernel/writes.h"

namespace tetherfs::simulation::mounts {
namespace {

using InodePointer = std::shared_ptr<kernel::Inode>;
using kernel::Thread;

Task<void> look_up(Thread& thread, kernel::Connection& connection, vfs::NodeId node,
                   InodePointer& inode) {
  const kernel::Request request{.opcode = kernel::Opcode::kLookup, .node = node};
  const auto reply = co_await connection.send(thread, request);
  inode = std::make_shared<kernel::Inode>(connection, node, reply->size);
}

Task<void> refresh_attributes(Thread& thread, InodePointer inode) {
  std::ignore = co_await kernel::get_attributes(thread, *inode, nullptr);
}

Task<void> load_size(InodePointer inode, std::shared_ptr<std::uint64_t> size) {
  *size = inode->size;
  co_return;
}

Task<void> open_and_call(Thread& thread, InodePointer inode,
                         std::function<Task<Result<void>>(Thread&, kernel::File&)> call) {
  const auto file = co_await kernel::open_inode(thread, *inode, O_RDWR);
  check(file && co_await call(thread, **file), "the daemon's calls on a page inode succeed");
  std::ignore = co_await kernel::flush_file(thread, **file);
}

}  // namespace

// A queued write refers to its inode through its file.
ModelPageKernel::~ModelPageKernel() {
  for (const auto& [node, inode] : inodes_) {
    if (inode) inode->queued_writes.clear();
  }
  mount_connection_.get_backing_inodes().clear();
}

void ModelPageKernel::start_background_activity(bool is_reclaim) {
  for (const auto& entry : inodes_) {
    if (!entry.second || entry.second->pages.empty()) continue;
    std::ignore = kernel_.start_worker([is_reclaim, &inode = *entry.second](Thread& thread) {
      return is_reclaim ? kernel::evict_unused_pages(thread, inode)
                        : kernel::start_write_back(thread, inode);
    });
  }
}

Task<int> ModelPageKernel::add_inode(vfs::NodeId node) {
  co_await kernel_.start_worker(
      [=, this](Thread& thread) { return look_up(thread, connection_, node, inodes_[node]); });
  mount_connection_.get_backing_inodes()[static_cast<int>(node)] = inodes_.at(node);
  co_return static_cast<int>(node);
}

Task<void> ModelPageKernel::remove_inode(vfs::NodeId /*node*/, int backing_id) {
  mount_connection_.get_backing_inodes().erase(backing_id);
  co_return;
}

Task<void> ModelPageKernel::end_lease(vfs::NodeId node) {
  const InodePointer inode = inodes_.at(node);
  inode->attribute_version = connection_.advance_attribute_version();
  co_await kernel_.start_worker([=](Thread& thread) { return refresh_attributes(thread, inode); });
}

Task<std::optional<std::uint64_t>> ModelPageKernel::read_size(vfs::NodeId node) {
  const auto size = std::make_shared<std::uint64_t>();
  co_await kernel_.start_worker(
      [=, inode = inodes_.at(node)](Thread& /*thread*/) { return load_size(inode, size); });
  co_return *size;
}

Task<void> ModelPageKernel::evict_pages(vfs::NodeId node, std::uint64_t offset,
                                        std::uint64_t length) {
  co_await kernel_.start_worker([=, &inode = *inodes_.at(node)](Thread& thread) {
    return kernel::notify_invalidation(thread, inode, offset, length);
  });
}

Task<bool> ModelPageKernel::write_bytes(vfs::NodeId node, std::uint64_t offset, std::string bytes) {
  return call_with_descriptor(node, [=](Thread& thread, kernel::File& file) {
    return kernel::write_file(thread, file, offset, bytes, {});
  });
}

Task<bool> ModelPageKernel::raise_size(vfs::NodeId node, std::uint64_t size) {
  return call_with_descriptor(node, [=](Thread& thread, kernel::File& file) {
    return kernel::allocate_range(thread, file, /*mode=*/0, size - 1, /*length=*/1);
  });
}

Task<bool> ModelPageKernel::lower_size(vfs::NodeId node, std::uint64_t size) {
  return call_with_descriptor(node, [=](Thread& thread, kernel::File& file) {
    return kernel::truncate_file(thread, *file.inode, &file, size);
  });
}

Task<void> ModelPageKernel::write_back(vfs::NodeId node) {
  co_await call_with_descriptor(node, kernel::sync_file);
}

Task<bool> ModelPageKernel::call_with_descriptor(vfs::NodeId node, FileCall call) {
  co_return co_await kernel_.start_worker(
      [=, inode = inodes_.at(node)](Thread& thread) { return open_and_call(thread, inode, call); });
}

}  // namespace tetherfs::simulation::mounts
