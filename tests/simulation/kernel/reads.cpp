#include "simulation/kernel/reads.h"

#include <fcntl.h>

#include <algorithm>

#include "simulation/kernel/attributes.h"
#include "simulation/kernel/eviction.h"
#include "simulation/kernel/write_back.h"

namespace tetherfs::simulation::kernel {

namespace {

using PageBatch = std::vector<PagePointer>;

Request make_page_read(const File& file, std::uint64_t first_index, std::uint64_t page_count) {
  Request request = file.make_request(Opcode::kRead);
  request.offset = first_index * file.inode->get_page_size();
  request.length = page_count * file.inode->get_page_size();
  return request;
}

// fuse_copy_pages with page_zeroing: the part of a page that `data` does not cover is zeroed.
void copy_to_page(Page& page, std::string_view data, std::uint64_t data_offset) {
  const std::size_t page_size = page.bytes.size();
  page.bytes = data.substr(std::min(data_offset, data.size()), page_size);
  page.bytes.resize(page_size, '\0');
  page.is_uptodate = true;
}

// fuse_send_readpages and fuse_readpages_end, which runs inside the daemon's write of the reply.
Task<void> send_readahead(Thread& thread, File& file, PageBatch pages) {
  if (pages.empty()) co_return;
  Inode& inode = *file.inode;
  for (const PagePointer& page : pages) co_await wait_for_write_reply(thread, inode, *page);
  const std::uint64_t version = inode.connection.get_attribute_version();
  co_await thread.allow_preemption(PreemptionPoint::kRequest);
  const Request request = make_page_read(file, pages.front()->index, pages.size());
  auto on_reply = [reference = file.shared_from_this(), pages = std::move(pages), version,
                   offset = request.offset,
                   length = request.length](const Result<Reply>& reply) mutable {
    if (reply && reply->data.size() < length)
      record_short_read(*reference->inode, offset + reply->data.size(), version);
    for (const PagePointer& page : std::exchange(pages, {})) {
      if (reply) copy_to_page(*page, reply->data, page->index * page->bytes.size() - offset);
      unlock_page(*page);
    }
  };
  inode.connection.send_in_background(&thread, request, std::move(on_reply));
}

// filemap_get_read_batch. Only the last page may lack its data.
PageBatch get_read_batch(const Inode& inode, std::uint64_t first_index, std::uint64_t last_index) {
  PageBatch batch;
  for (std::uint64_t index = first_index; index <= last_index; ++index) {
    PagePointer page = inode.find_page(index);
    if (!page) break;
    batch.push_back(std::move(page));
    if (!batch.back()->is_uptodate) break;
  }
  return batch;
}

// filemap_update_page, for the last page of `batch`. Removes the page unless it gets its data. A
// reader that waits for the lock first drops its reference.
Task<Result<void>> update_last_page(Thread& thread, File& file, PageBatch& batch) {
  Page& page = *batch.back();
  if (page.is_locked) {
    batch.pop_back();
    co_await page.queue.wait(thread);
    co_return {};
  }
  page.is_locked = true;
  const auto status = co_await fill_page(thread, file, page);
  if (!status) batch.pop_back();
  co_return status;
}

// filemap_get_pages. Returns at least one page.
Task<Result<PageBatch>> get_pages(Thread& thread, File& file, std::uint64_t first_index,
                                  std::uint64_t last_index) {
  Inode& inode = *file.inode;
  while (true) {
    if (!inode.find_page(first_index)) {
      const std::uint64_t page_count =
          std::max(last_index - first_index + 1, inode.get_options().readahead_page_count);
      co_await start_readahead(thread, file, first_index, page_count);
    }
    // filemap_create_folio reads a page even if it is now beyond the size.
    if (!inode.find_page(first_index)) unlock_page(*inode.add_page(first_index));
    PageBatch batch = get_read_batch(inode, first_index, last_index);
    Result<void> status;
    if (!batch.back()->is_uptodate) status = co_await update_last_page(thread, file, batch);
    if (!batch.empty()) co_return batch;
    if (!status) co_return status.error();
  }
}

// filemap_read. The size is read after the pages are found, and the copy takes no lock.
Task<Result<ReadResult>> read_pages(Thread& thread, File& file, std::uint64_t offset,
                                    std::uint64_t length) {
  const Inode& inode = *file.inode;
  const std::uint64_t page_size = inode.get_page_size();
  const std::uint64_t end_offset = offset + length;
  ReadResult result;
  for (std::uint64_t size = kEndOfFile; offset < std::min({end_offset, size, inode.size});) {
    co_await thread.allow_preemption(PreemptionPoint::kPageLookup);
    const auto batch =
        co_await get_pages(thread, file, offset / page_size, (end_offset - 1) / page_size);
    // After a partial copy, the real call returns a short count, and the next one this error.
    if (!batch) co_return batch.error();
    co_await thread.allow_preemption(PreemptionPoint::kSizeCheck);
    size = inode.size;
    for (const PagePointer& page : *batch) {
      if (size > page->size_at_truncation.value_or(size))
        result.has_crossed_truncation_and_growth = true;
    }
    co_await thread.allow_preemption(PreemptionPoint::kCopy);
    for (const PagePointer& page : *batch) {
      const std::uint64_t copy_end = std::min({end_offset, size, (page->index + 1) * page_size});
      if (offset >= copy_end) break;
      result.data.append(page->bytes, offset % page_size, copy_end - offset);
      offset = copy_end;
    }
  }
  co_return result;
}

Task<Result<ReadResult>> read_directly(Thread& thread, File& file, std::uint64_t offset,
                                       std::uint64_t length) {
  const auto status = co_await prepare_direct_io(thread, file, Direction::kRead, offset, length);
  if (!status) co_return status.error();
  Request request = file.make_request(Opcode::kRead);
  request.offset = offset;
  request.length = length;
  request.has_lock_owner = true;
  auto reply = co_await file.inode->connection.send(thread, std::move(request));
  if (!reply) co_return reply.error();
  co_return ReadResult{std::move(reply->data)};
}

// generic_file_read_iter and fuse_direct_IO, for O_DIRECT on a descriptor that the daemon has not
// made direct. The page cache continues a read that ends below the kernel's size.
Task<Result<ReadResult>> read_around_pages(Thread& thread, File& file, std::uint64_t offset,
                                           std::uint64_t length) {
  Inode& inode = *file.inode;
  co_await write_and_wait(thread, inode, offset / inode.get_page_size(),
                          (offset + length - 1) / inode.get_page_size());
  if (offset >= inode.size) co_return ReadResult{};
  const auto prefix = co_await read_directly(thread, file, offset, length);
  if (!prefix) co_return prefix;
  const std::uint64_t count = prefix->data.size();
  auto result = co_await read_pages(thread, file, offset + count, length - count);
  if (result) result->data.insert(0, prefix->data);
  co_return result;
}

}  // namespace

// fuse_cache_read_iter asks for the size only if the range ends beyond the kernel's. With
// automatic invalidation, it does so after the attribute timeout.
Task<Result<ReadResult>> read_file(Thread& thread, File& file, std::uint64_t offset,
                                   std::uint64_t length) {
  if (file.uses_direct_io) co_return co_await read_directly(thread, file, offset, length);
  if (file.backing_file) co_return co_await read_file(thread, *file.backing_file, offset, length);
  if (file.inode->connection.is_page_connection()
          ? thread.get_time() >= file.inode->attribute_expiry_time
          : offset + length > file.inode->size) {
    const auto size = co_await get_attributes(thread, *file.inode, &file);
    if (!size) co_return size.error();
  }
  co_await thread.allow_preemption(PreemptionPoint::kSizeChanged);
  if ((file.flags & O_DIRECT) != 0)
    co_return co_await read_around_pages(thread, file, offset, length);
  co_return co_await read_pages(thread, file, offset, length);
}

Task<Result<ReadResult>> splice_file(Thread& thread, File& file, std::uint64_t offset,
                                     std::uint64_t length) {
  return read_pages(thread, file.reads_backing_file() ? *file.backing_file : file, offset, length);
}

Task<void> start_readahead(Thread& thread, File& file, std::uint64_t first_index,
                           std::uint64_t page_count) {
  Inode& inode = *file.inode;
  const std::uint64_t page_size = inode.get_page_size();
  const std::uint64_t end_index =
      std::min(first_index + page_count, (inode.size + page_size - 1) / page_size);
  co_await thread.allow_preemption(PreemptionPoint::kPageLookup);
  PageBatch pages;
  for (std::uint64_t index = first_index; index < end_index; ++index) {
    if (inode.find_page(index)) {
      PageBatch run = std::exchange(pages, {});
      co_await send_readahead(thread, file, std::move(run));
    } else {
      pages.push_back(inode.add_page(index));
    }
  }
  co_await send_readahead(thread, file, std::move(pages));
}

Task<Result<void>> fill_page(Thread& thread, File& file, Page& page) {
  Inode& inode = *file.inode;
  co_await wait_for_write_reply(thread, inode, page);
  const std::uint64_t version = inode.connection.get_attribute_version();
  const Request request = make_page_read(file, page.index, 1);
  const auto reply = co_await inode.connection.send(thread, request);
  if (reply) {
    if (reply->data.size() < request.length)
      record_short_read(inode, request.offset + reply->data.size(), version);
    copy_to_page(page, reply->data, 0);
  }
  unlock_page(page);
  if (!reply) co_return reply.error();
  co_return {};
}

Task<Result<void>> prepare_direct_io(Thread& thread, File& file, Direction direction,
                                     std::uint64_t offset, std::uint64_t length) {
  Inode& inode = *file.inode;
  const std::uint64_t first_index = offset / inode.get_page_size();
  const std::uint64_t last_index = (offset + length - 1) / inode.get_page_size();
  const bool is_coherent = file.uses_direct_io && inode.get_options().has_direct_mmap;
  if (is_coherent) {
    co_await write_and_wait(thread, inode, first_index, last_index);
    if (const auto status = take_write_back_error(inode); !status) co_return status;
  }
  const auto pending = inode.write_back_indexes.lower_bound(first_index);
  if (pending != inode.write_back_indexes.end() && *pending <= last_index) {
    if (direction == Direction::kRead) co_await inode.lock.lock(thread);
    co_await wait_for_sent_writes(thread, inode);
    if (direction == Direction::kRead) inode.lock.unlock();
  }
  if (is_coherent && direction == Direction::kWrite)
    co_await invalidate_pages(thread, inode, first_index, last_index);
  co_return {};
}

}  // namespace tetherfs::simulation::kernel
