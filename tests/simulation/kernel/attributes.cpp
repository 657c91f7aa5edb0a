#include "simulation/kernel/attributes.h"

#include "simulation/kernel/eviction.h"
#include "simulation/kernel/write_back.h"

namespace tetherfs::simulation::kernel {

Task<void> install_size(Thread& thread, Inode& inode, std::uint64_t size,
                        std::uint64_t request_version, Duration timeout) {
  const bool is_superseded =
      request_version != kUnconditionalVersion && inode.attribute_version > request_version;
  if (is_superseded || inode.is_size_unstable) co_return;
  inode.attribute_version = inode.connection.advance_attribute_version();
  inode.attribute_expiry_time = thread.get_time() + timeout;
  if (size == inode.size || inode.connection.is_page_connection()) co_return;
  inode.set_size(size);
  // No lock is held, so the size may change again before the pages are truncated, also for growth.
  co_await thread.allow_preemption(PreemptionPoint::kSizeChanged);
  co_await truncate_pages(thread, inode, size);
}

void record_write(Inode& inode, std::uint64_t end_offset) {
  inode.attribute_version = inode.connection.advance_attribute_version();
  if (end_offset > inode.size) inode.set_size(end_offset);
}

void record_short_read(Inode& inode, std::uint64_t end_offset, std::uint64_t request_version) {
  if (inode.attribute_version > request_version || end_offset >= inode.size ||
      inode.is_size_unstable || inode.connection.is_page_connection()) {
    return;
  }
  inode.attribute_version = inode.connection.advance_attribute_version();
  inode.set_size(end_offset);
}

Task<Result<std::uint64_t>> get_attributes(Thread& thread, Inode& inode, const File* file) {
  const std::uint64_t version = inode.connection.get_attribute_version();
  Request request{.opcode = Opcode::kGetAttributes, .node = inode.node};
  if (file != nullptr) request.descriptor = file->descriptor;
  const auto reply = co_await inode.connection.send(thread, std::move(request));
  if (!reply) co_return reply.error();
  co_await install_size(thread, inode, reply->size, version, reply->attribute_timeout);
  co_return reply->size;
}

Task<Result<std::uint64_t>> seek_to_end(Thread& thread, File& file) {
  Inode& inode = *file.inode;
  co_await inode.lock.lock(thread);
  Result<std::uint64_t> size = co_await get_attributes(thread, inode, &file);
  co_await thread.allow_preemption(PreemptionPoint::kSizeChanged);
  if (size) size = inode.size;
  inode.lock.unlock();
  co_return size;
}

Task<void> read_capability(Thread& thread, Inode& inode) {
  Request request{.opcode = Opcode::kGetCapability, .node = inode.node};
  std::ignore = co_await inode.connection.send(thread, std::move(request));
}

Task<Result<void>> send_attributes(Thread& thread, Inode& inode, Request request) {
  const bool is_truncation = request.new_size.has_value();
  if (is_truncation) {
    co_await block_writes(thread, inode);
    inode.is_size_unstable = true;
  }
  const auto reply = co_await inode.connection.send(thread, std::move(request));
  const std::uint64_t old_size = inode.size;
  if (reply) {
    inode.attribute_version = inode.connection.advance_attribute_version();
    inode.attribute_expiry_time = {};
    inode.set_size(reply->size);
  }
  if (is_truncation) unblock_writes(inode);
  if (reply && reply->size != old_size) {
    co_await thread.allow_preemption(PreemptionPoint::kSizeChanged);
    if (reply->size > old_size && inode.get_options().has_extra_evictions)
      co_await truncate_pages(thread, inode, old_size, reply->size);
    co_await truncate_pages(thread, inode, reply->size);
    co_await invalidate_pages(thread, inode);
  }
  inode.is_size_unstable = false;
  if (!reply) co_return reply.error();
  co_return {};
}

Task<Result<void>> truncate_file(Thread& thread, Inode& inode, const File* file,
                                 std::uint64_t size) {
  co_await read_capability(thread, inode);
  Request request{.opcode = Opcode::kSetAttributes, .node = inode.node, .new_size = size};
  if (file != nullptr) request.descriptor = file->descriptor;
  co_await inode.lock.lock(thread);
  const auto status = co_await send_attributes(thread, inode, std::move(request));
  inode.lock.unlock();
  co_return status;
}

Task<Result<void>> change_permissions(Thread& thread, Inode& inode,
                                      std::optional<std::uint32_t> mode) {
  Request request{.opcode = Opcode::kSetAttributes, .node = inode.node, .new_mode = mode};
  co_await inode.lock.lock(thread);
  if (!mode) co_await read_capability(thread, inode);
  const auto status = co_await send_attributes(thread, inode, std::move(request));
  inode.lock.unlock();
  co_return status;
}

}  // namespace tetherfs::simulation::kernel
