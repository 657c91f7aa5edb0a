#include "simulation/kernel/inode.h"

#include <fcntl.h>

#include <spdlog/spdlog.h>

namespace tetherfs::simulation::kernel {

void Inode::set_size(std::uint64_t new_size) {
  if (new_size != size) {
    spdlog::debug("{} node {:x}: i_size {} becomes {}", connection.get_host_name(), node, size,
                  new_size);
  }
  size = new_size;
}

PagePointer Inode::find_page(std::uint64_t index) const { return find_next_page(index, index); }

PagePointer Inode::find_next_page(std::uint64_t first_index, std::uint64_t last_index) const {
  const auto entry = pages.lower_bound(first_index);
  return entry != pages.end() && entry->first <= last_index ? entry->second : nullptr;
}

PagePointer Inode::add_page(std::uint64_t index) {
  auto page = std::make_shared<Page>(index, get_page_size());
  page->is_locked = true;
  pages.emplace(index, page);
  return page;
}

void Inode::remove_page(Page& page) {
  spdlog::debug("{} node {:x}: page {} is removed{}", connection.get_host_name(), node, page.index,
                page.is_dirty ? " while dirty" : "");
  unmap_page(page);
  page.is_attached = false;
  page.is_dirty = false;
  pages.erase(page.index);
}

File::File(std::shared_ptr<Inode> file_inode, int open_flags, const Reply& reply)
    : inode(std::move(file_inode)),
      flags(open_flags),
      descriptor(reply.descriptor),
      uses_direct_io(reply.uses_direct_io),
      skips_flush(reply.skips_flush),
      seen_write_back_error_count(inode->write_back_error_count) {}

// The request keeps a reference to the inode, so FORGET follows its reply.
File::~File() {
  if (backing_file) {
    if (--inode->passthrough_file_count == 0) inode->backing_inode = nullptr;
  } else if (!uses_direct_io) {
    --inode->cached_file_count;
  }
  inode->connection.send_in_background(nullptr, make_request(Opcode::kRelease),
                                       [reference = inode](const Result<Reply>&) {});
}

Request File::make_request(Opcode opcode) const {
  return {.opcode = opcode, .node = inode->node, .descriptor = descriptor, .flags = flags};
}

Task<void> lock_page(Thread& thread, Page& page) {
  while (page.is_locked) co_await page.queue.wait(thread);
  page.is_locked = true;
}

void unlock_page(Page& page) {
  page.is_locked = false;
  page.queue.wake_all();
}

void unmap_page(Page& page) {
  page.mappings.clear();
  page.writable_mappings.clear();
}

Task<PagePointer> lock_or_create_page(Thread& thread, Inode& inode, std::uint64_t index) {
  while (true) {
    PagePointer page = inode.find_page(index);
    if (!page) co_return inode.add_page(index);
    co_await lock_page(thread, *page);
    if (page->is_attached) co_return page;
    unlock_page(*page);
  }
}

}  // namespace tetherfs::simulation::kernel
