#include "simulation/kernel/writes.h"

#include <fcntl.h>

#include <algorithm>

#include "simulation/kernel/attributes.h"
#include "simulation/kernel/eviction.h"
#include "simulation/kernel/reads.h"
#include "simulation/kernel/write_back.h"

namespace tetherfs::simulation::kernel {

namespace {

Request make_write(const File& file, std::uint64_t offset, std::string_view data) {
  Request request = file.make_request(Opcode::kWrite);
  request.offset = offset;
  request.length = data.size();
  request.data = data;
  return request;
}

// fuse_fill_write_pages and fuse_send_write_pages. Returns the number of bytes written. The pages
// have the bytes before the daemon does. A partial page without data stays locked and ends the
// request.
Task<Result<std::uint64_t>> write_page_batch(Thread& thread, File& file, std::uint64_t offset,
                                             std::string_view data) {
  Inode& inode = *file.inode;
  const std::uint64_t page_size = inode.get_page_size();
  std::vector<PagePointer> pages;
  std::uint64_t length = 0;
  bool is_last_page_locked = false;
  while (length < data.size() && !is_last_page_locked) {
    const std::uint64_t position = offset + length;
    const std::string_view part = data.substr(length, page_size - position % page_size);
    co_await thread.allow_preemption(PreemptionPoint::kEvictionStep);
    const PagePointer page = co_await lock_or_create_page(thread, inode, position / page_size);
    page->bytes.replace(position % page_size, part.size(), part);
    if (part.size() == page_size) page->is_uptodate = true;
    is_last_page_locked = !page->is_uptodate;
    if (!is_last_page_locked) unlock_page(*page);
    pages.push_back(page);
    length += part.size();
  }
  for (const PagePointer& page : pages) co_await wait_for_write_reply(thread, inode, *page);
  const Request request = make_write(file, offset, data.substr(0, length));
  const auto reply = co_await inode.connection.send(thread, request);
  if (is_last_page_locked) unlock_page(*pages.back());
  if (reply) co_return length;
  if (!inode.get_options().keeps_failed_writes) {
    for (const PagePointer& page : pages) page->is_uptodate = false;
  }
  co_return reply.error();
}

// fuse_perform_write.
Task<Result<void>> write_through_pages(Thread& thread, File& file, std::uint64_t offset,
                                       std::string_view data) {
  Inode& inode = *file.inode;
  if (offset > inode.size && inode.get_options().has_extra_evictions)
    co_await truncate_pages(thread, inode, inode.size, offset);
  if (offset + data.size() > inode.size) inode.is_size_unstable = true;
  Result<void> status;
  std::uint64_t written_count = 0;
  while (status && written_count < data.size()) {
    const auto length =
        co_await write_page_batch(thread, file, offset + written_count, data.substr(written_count));
    if (length) {
      written_count += *length;
    } else {
      status = length.error();
    }
  }
  record_write(inode, written_count > 0 ? offset + written_count : 0);
  inode.is_size_unstable = false;
  co_return status;
}

Task<void> invalidate_bytes(Thread& thread, Inode& inode, std::uint64_t offset,
                            std::uint64_t length) {
  return invalidate_pages(thread, inode, offset / inode.get_page_size(),
                          (offset + length - 1) / inode.get_page_size());
}

// fuse_direct_io and fuse_write_update_attr. The size stays stable, so a reply may change it.
Task<Result<void>> write_directly(Thread& thread, File& file, std::uint64_t offset,
                                  std::string_view data) {
  Inode& inode = *file.inode;
  const auto status =
      co_await prepare_direct_io(thread, file, Direction::kWrite, offset, data.size());
  if (!status) co_return status;
  Request request = make_write(file, offset, data);
  request.has_lock_owner = true;
  const auto reply = co_await inode.connection.send(thread, std::move(request));
  if (reply && file.uses_direct_io && inode.get_options().has_extra_evictions)
    co_await invalidate_bytes(thread, inode, offset, data.size());
  record_write(inode, reply ? offset + data.size() : 0);
  if (!reply) co_return reply.error();
  co_return {};
}

// fuse_direct_IO. After a failed extension, fuse_do_truncate sends the kernel's size.
Task<Result<void>> write_or_truncate(Thread& thread, File& file, std::uint64_t offset,
                                     std::string_view data) {
  Inode& inode = *file.inode;
  const bool is_extension = offset + data.size() > inode.size;
  const auto status = co_await write_directly(thread, file, offset, data);
  if (!status && is_extension) {
    Request request = file.make_request(Opcode::kSetAttributes);
    request.new_size = inode.size;
    std::ignore = co_await send_attributes(thread, inode, std::move(request));
  }
  co_return status;
}

// generic_file_direct_write, for O_DIRECT on a descriptor that the daemon has not made direct.
Task<Result<void>> write_around_pages(Thread& thread, File& file, std::uint64_t offset,
                                      std::string_view data) {
  Inode& inode = *file.inode;
  const std::uint64_t page_size = inode.get_page_size();
  co_await write_and_wait(thread, inode, offset / page_size,
                          (offset + data.size() - 1) / page_size);
  co_await invalidate_bytes(thread, inode, offset, data.size());
  const auto status = co_await write_or_truncate(thread, file, offset, data);
  if (status) co_await invalidate_bytes(thread, inode, offset, data.size());
  co_return status;
}

Task<Result<void>> write_under_lock(Thread& thread, File& file, std::uint64_t offset,
                                    std::string_view data, WriteOptions options) {
  if (options.has_append_flag || (file.flags & O_APPEND) != 0) offset = file.inode->size;
  const bool has_direct_flag = (file.flags & O_DIRECT) != 0;
  co_await thread.allow_preemption(PreemptionPoint::kRequest);
  if (!file.uses_direct_io) {
    co_await read_capability(thread, *file.inode);
    if (has_direct_flag) co_return co_await write_around_pages(thread, file, offset, data);
    co_return co_await write_through_pages(thread, file, offset, data);
  }
  if (has_direct_flag && options.is_asynchronous)
    co_return co_await write_or_truncate(thread, file, offset, data);
  co_return co_await write_directly(thread, file, offset, data);
}

Task<Result<void>> allocate_under_lock(Thread& thread, File& file, int mode, std::uint64_t offset,
                                       std::uint64_t length) {
  Inode& inode = *file.inode;
  const bool is_zeroing = (mode & (FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE)) != 0;
  const bool may_extend = (mode & FALLOC_FL_KEEP_SIZE) == 0;
  if (is_zeroing) {
    co_await write_and_wait(thread, inode, offset / inode.get_page_size());
    if (const auto status = take_write_back_error(inode); !status) co_return status;
    co_await wait_for_sent_writes(thread, inode);
  }
  co_await read_capability(thread, inode);
  inode.is_size_unstable = may_extend;
  Request request = file.make_request(Opcode::kAllocate);
  request.flags = mode;
  request.offset = offset;
  request.length = length;
  const auto reply = co_await inode.connection.send(thread, std::move(request));
  if (!reply) co_return reply.error();
  if (may_extend) {
    if (offset + length > inode.size && inode.get_options().has_extra_evictions)
      co_await truncate_pages(thread, inode, inode.size, offset + length);
    record_write(inode, offset + length);
  }
  co_await thread.allow_preemption(PreemptionPoint::kSizeChanged);
  if (is_zeroing) co_await truncate_pages(thread, inode, offset, offset + length);
  co_return {};
}

}  // namespace

Task<Result<void>> write_file(Thread& thread, File& file, std::uint64_t offset, std::string data,
                              WriteOptions options) {
  co_await file.inode->lock.lock(thread);
  const auto status = co_await write_under_lock(thread, file, offset, data, options);
  file.inode->lock.unlock();
  co_return status;
}

Task<Result<void>> allocate_range(Thread& thread, File& file, int mode, std::uint64_t offset,
                                  std::uint64_t length) {
  co_await file.inode->lock.lock(thread);
  const auto status = co_await allocate_under_lock(thread, file, mode, offset, length);
  file.inode->is_size_unstable = false;
  file.inode->lock.unlock();
  co_return status;
}

}  // namespace tetherfs::simulation::kernel
