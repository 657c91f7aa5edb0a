#include "simulation/kernel/mappings.h"

#include <fcntl.h>

#include "simulation/kernel/eviction.h"
#include "simulation/kernel/reads.h"
#include "simulation/kernel/write_back.h"

namespace tetherfs::simulation::kernel {

namespace {

bool is_beyond_size(const Inode& inode, std::uint64_t index) {
  return index * inode.get_page_size() >= inode.size;
}

// filemap_fault. Returns a locked page with data.
Task<Result<PagePointer>> find_fault_page(Thread& thread, File& file, std::uint64_t index) {
  Inode& inode = *file.inode;
  if (is_beyond_size(inode, index)) co_return Error::kInvalidArgument;
  if (!inode.find_page(index))
    co_await start_readahead(thread, file, index, inode.get_options().readahead_page_count);
  while (true) {
    PagePointer page = co_await lock_or_create_page(thread, inode, index);
    if (!page->is_uptodate) {
      const auto status = co_await fill_page(thread, file, *page);
      if (!status) co_return status.error();
      continue;
    }
    if (!is_beyond_size(inode, index)) co_return page;
    unlock_page(*page);
    co_return Error::kInvalidArgument;
  }
}

// do_read_fault, or do_shared_fault with fuse_page_mkwrite and fault_dirty_shared_page.
Task<Result<void>> handle_fault(Thread& thread, const Mapping& mapping, std::uint64_t index,
                                Direction direction) {
  Inode& inode = *mapping.file->inode;
  PagePointer page = inode.find_page(index);
  // wp_page_shared does not check the size.
  if (page && page->mappings.contains(mapping.id)) {
    co_await lock_page(thread, *page);
  } else {
    auto found = co_await find_fault_page(thread, *mapping.file, index);
    if (!found) co_return found.error();
    page = std::move(*found);
  }
  co_await thread.allow_preemption(PreemptionPoint::kSizeCheck);
  if (page->is_attached) {
    if (direction == Direction::kWrite) {
      co_await wait_for_write_reply(thread, inode, *page);
      page->is_dirty = true;
      page->writable_mappings.insert(mapping.id);
    }
    page->mappings.insert(mapping.id);
  }
  unlock_page(*page);
  co_return {};
}

// Repeats the instruction until the page table permits it.
Task<Result<PagePointer>> access_page(Thread& thread, const Mapping& mapping, std::uint64_t offset,
                                      Direction direction) {
  const Inode& inode = *mapping.file->inode;
  const std::uint64_t index = offset / inode.get_page_size();
  while (true) {
    if (PagePointer page = inode.find_page(index)) {
      const auto& entries =
          direction == Direction::kWrite ? page->writable_mappings : page->mappings;
      if (entries.contains(mapping.id)) co_return page;
    }
    thread.enter_call({.kind = SystemCall::Kind::kPageFault});
    const auto status = co_await handle_fault(thread, mapping, index, direction);
    thread.leave_call();
    if (!status) co_return status.error();
    co_await thread.allow_preemption(PreemptionPoint::kCopy);
  }
}

}  // namespace

Task<Result<Mapping>> map_file(Thread& thread, File& file) {
  if (file.backing_file) co_return co_await map_file(thread, *file.backing_file);
  Inode& inode = *file.inode;
  if (file.uses_direct_io) {
    if (!inode.get_options().has_direct_mmap) co_return Error::kUnsupported;
    co_await invalidate_pages(thread, inode);
  }
  if ((file.flags & O_ACCMODE) == O_RDWR)
    inode.mapped_writable_files.push_back(file.weak_from_this());
  co_return Mapping{file.shared_from_this(), ++inode.mapping_count};
}

Task<void> unmap_file(Thread& thread, const Mapping& mapping) {
  Inode& inode = *mapping.file->inode;
  for (const auto& [index, page] : inode.pages) {
    page->mappings.erase(mapping.id);
    page->writable_mappings.erase(mapping.id);
  }
  co_await write_and_wait(thread, inode);
}

Task<Result<std::string>> load_bytes(Thread& thread, const Mapping& mapping, std::uint64_t offset,
                                     std::uint64_t length) {
  const auto page = co_await access_page(thread, mapping, offset, Direction::kRead);
  if (!page) co_return page.error();
  co_return (*page)->bytes.substr(offset % (*page)->bytes.size(), length);
}

Task<Result<void>> store_bytes(Thread& thread, const Mapping& mapping, std::uint64_t offset,
                               std::string data) {
  const auto page = co_await access_page(thread, mapping, offset, Direction::kWrite);
  if (!page) co_return page.error();
  (*page)->bytes.replace(offset % (*page)->bytes.size(), data.size(), data);
  co_return {};
}

}  // namespace tetherfs::simulation::kernel
