#include "simulation/kernel/write_back.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace tetherfs::simulation::kernel {

namespace {

// fuse_writepage_finish.
void finish_write(Inode& inode, const WriteBack& write) {
  for (std::uint64_t count = 0; count * inode.get_page_size() < write.data.size(); ++count) {
    inode.write_back_indexes.erase(write.first_index + count);
  }
  for (const PagePointer& page : write.pages) {
    page->is_under_write_back = false;
    page->queue.wake_all();
  }
  inode.write_queue.wake_all();
}

// fuse_send_writepage and fuse_writepage_end. Bytes beyond the kernel's size are dropped.
void send_write(Inode& inode, WriteBack write) {
  const std::uint64_t offset = write.first_index * inode.get_page_size();
  if (offset >= inode.size) return finish_write(inode, write);
  Request request = write.file->make_request(Opcode::kWrite);
  request.flags = 0;
  request.is_write_back = true;
  request.offset = offset;
  request.data = write.data.substr(0, inode.size - offset);
  request.length = request.data.size();
  ++inode.sent_write_count;
  auto on_reply = [&inode, write = std::move(write)](const Result<Reply>& reply) {
    if (!reply) {
      inode.write_back_error = reply.error();
      ++inode.write_back_error_count;
    }
    --inode.sent_write_count;
    finish_write(inode, write);
  };
  inode.connection.send_in_background(nullptr, std::move(request), std::move(on_reply));
}

// fuse_flush_writepages.
void send_queued_writes(Inode& inode) {
  if (inode.are_writes_blocked) return;
  for (WriteBack& write : std::exchange(inode.queued_writes, {})) {
    send_write(inode, std::move(write));
  }
}

// fuse_writepages_send.
void queue_write(Inode& inode, WriteBack& write) {
  if (write.data.empty()) return;
  inode.queued_writes.push_back(std::exchange(write, {}));
  send_queued_writes(inode);
}

// fuse_write_file_get. The descriptor need not be that of the modified mapping.
std::shared_ptr<File> get_write_file(Inode& inode) {
  std::erase_if(inode.mapped_writable_files, [](const auto& file) { return file.expired(); });
  check(!inode.mapped_writable_files.empty(), "a dirty page has a writable file");
  return inode.mapped_writable_files.back().lock();
}

// folio_clear_dirty_for_io and fuse_writepage_args_page_fill. The next store causes a fault.
void add_to_write(Inode& inode, const PagePointer& page, WriteBack& write) {
  page->is_dirty = false;
  page->writable_mappings.clear();
  if (write.data.empty()) write = {get_write_file(inode), page->index, {}, {}};
  write.data += page->bytes;
  inode.write_back_indexes.insert(page->index);
  if (inode.get_options().copies_pages_for_write_back) return;
  page->is_under_write_back = true;
  write.pages.push_back(page);
}

}  // namespace

// The model sends a batch before it sleeps or is preempted, since that only changes its length.
Task<void> start_write_back(Thread& thread, Inode& inode, std::uint64_t first_index,
                            std::uint64_t last_index) {
  for (PagePointer page = inode.find_next_page(first_index, last_index); page;
       page = inode.find_next_page(page->index + 1, last_index)) {
    if (!page->is_dirty) continue;
    co_await thread.allow_preemption(PreemptionPoint::kEvictionStep);
    co_await lock_page(thread, *page);
    WriteBack write;
    for (PagePointer next = page; next && next->is_dirty && (next == page || !next->is_locked);
         next = inode.find_next_page(next->index + 1, std::min(next->index + 1, last_index))) {
      add_to_write(inode, next, write);
    }
    unlock_page(*page);
    queue_write(inode, write);
  }
}

Task<void> write_and_wait(Thread& thread, Inode& inode, std::uint64_t first_index,
                          std::uint64_t last_index) {
  co_await start_write_back(thread, inode, first_index, last_index);
  for (PagePointer page = inode.find_next_page(first_index, last_index); page;
       page = inode.find_next_page(page->index + 1, last_index)) {
    co_await wait_for_page_write_back(thread, *page);
  }
}

Result<void> take_write_back_error(Inode& inode) {
  if (const auto error = std::exchange(inode.write_back_error, std::nullopt)) return *error;
  return {};
}

Task<void> launder_page(Thread& thread, Inode& inode, PagePointer page) {
  if (!page->is_dirty) co_return;
  WriteBack write;
  add_to_write(inode, page, write);
  queue_write(inode, write);
  co_await wait_for_write_reply(thread, inode, *page);
}

Task<void> wait_for_page_write_back(Thread& thread, Page& page) {
  while (page.is_under_write_back) co_await page.queue.wait(thread);
}

Task<void> wait_for_write_reply(Thread& thread, Inode& inode, Page& page) {
  co_await wait_for_page_write_back(thread, page);
  while (inode.write_back_indexes.contains(page.index)) co_await inode.write_queue.wait(thread);
}

Task<void> block_writes(Thread& thread, Inode& inode) {
  inode.are_writes_blocked = true;
  while (inode.sent_write_count > 0) co_await inode.write_queue.wait(thread);
}

void unblock_writes(Inode& inode) {
  inode.are_writes_blocked = false;
  send_queued_writes(inode);
}

Task<void> wait_for_sent_writes(Thread& thread, Inode& inode) {
  co_await block_writes(thread, inode);
  unblock_writes(inode);
}

}  // namespace tetherfs::simulation::kernel
