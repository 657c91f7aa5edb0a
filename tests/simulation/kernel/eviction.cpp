#include "simulation/kernel/eviction.h"

#include <algorithm>

#include "simulation/kernel/write_back.h"

namespace tetherfs::simulation::kernel {

namespace {

// truncate_inode_partial_folio. `page` must be locked.
void truncate_page(Inode& inode, Page& page, std::uint64_t begin, std::uint64_t end) {
  const std::uint64_t page_offset = page.index * inode.get_page_size();
  const std::uint64_t first = std::max(begin, page_offset) - page_offset;
  const std::uint64_t length = std::min(end - page_offset, inode.get_page_size()) - first;
  if (length < inode.get_page_size()) {
    page.bytes.replace(first, length, length, '\0');
    return;
  }
  if (end == kEndOfFile) page.size_at_truncation = begin;
  inode.remove_page(page);
}

// Does nothing if the page has been removed meanwhile.
Task<void> lock_and_truncate_page(Thread& thread, Inode& inode, PagePointer page,
                                  std::uint64_t begin, std::uint64_t end) {
  co_await lock_page(thread, *page);
  co_await wait_for_page_write_back(thread, *page);
  if (page->is_attached) truncate_page(inode, *page, begin, end);
  unlock_page(*page);
}

std::uint64_t get_last_index(const Inode& inode, std::uint64_t offset, std::uint64_t length) {
  return length == 0 ? kEndOfFile : (offset + length - 1) / inode.get_page_size();
}

}  // namespace

// As truncate_inode_pages_range: first the whole pages that need no wait, then the partial pages,
// then whole pages until none is left.
Task<void> truncate_pages(Thread& thread, Inode& inode, std::uint64_t begin, std::uint64_t end) {
  const std::uint64_t page_size = inode.get_page_size();
  const std::uint64_t first_whole = (begin + page_size - 1) / page_size;
  const std::uint64_t end_whole = end / page_size;
  const auto find_whole_page = [&](std::uint64_t index) {
    return end_whole == 0 ? nullptr : inode.find_next_page(index, end_whole - 1);
  };
  for (PagePointer page = find_whole_page(first_whole); page;
       page = find_whole_page(page->index + 1)) {
    co_await thread.allow_preemption(PreemptionPoint::kEvictionStep);
    if (page->is_attached && !page->is_locked && !page->is_under_write_back)
      truncate_page(inode, *page, begin, end);
  }
  for (const std::uint64_t offset : {begin, end}) {
    if (offset == kEndOfFile || offset % page_size == 0) continue;
    co_await thread.allow_preemption(PreemptionPoint::kEvictionStep);
    const PagePointer page = inode.find_page(offset / page_size);
    if (page) co_await lock_and_truncate_page(thread, inode, page, begin, end);
  }
  for (PagePointer page = find_whole_page(first_whole); page; page = find_whole_page(first_whole)) {
    co_await lock_and_truncate_page(thread, inode, page, begin, end);
  }
}

Task<void> invalidate_pages(Thread& thread, Inode& inode, std::uint64_t first_index,
                            std::uint64_t last_index) {
  // The kernel takes references to a batch of pages, and misses those that are added later.
  std::vector<PagePointer> batch;
  for (const auto& [index, page] : inode.pages) {
    if (index >= first_index && index <= last_index) batch.push_back(page);
  }
  for (const PagePointer& page : batch) {
    co_await thread.allow_preemption(PreemptionPoint::kEvictionStep);
    co_await lock_page(thread, *page);
    if (page->is_attached) {
      co_await wait_for_page_write_back(thread, *page);
      unmap_page(*page);
      co_await launder_page(thread, inode, page);
      inode.remove_page(*page);
    }
    unlock_page(*page);
  }
}

Task<void> evict_unused_pages(Thread& thread, Inode& inode, std::uint64_t first_index,
                              std::uint64_t last_index) {
  constexpr long kOwnReferenceCount = 2;  // The cache's and this function's.
  for (PagePointer page = inode.find_next_page(first_index, last_index); page;
       page = inode.find_next_page(page->index + 1, last_index)) {
    co_await thread.allow_preemption(PreemptionPoint::kEvictionStep);
    if (page->is_attached && !page->is_locked && !page->is_dirty && !page->is_under_write_back &&
        page->mappings.empty() && page.use_count() == kOwnReferenceCount) {
      inode.remove_page(*page);
    }
  }
}

// Partial pages stay, except the last page of the file.
Task<void> advise_dont_need(Thread& thread, Inode& inode, std::uint64_t offset,
                            std::uint64_t length) {
  const std::uint64_t page_size = inode.get_page_size();
  std::uint64_t last_index = get_last_index(inode, offset, length);
  co_await start_write_back(thread, inode, offset / page_size, last_index);
  if (length != 0 && (offset + length) % page_size != 0 && offset + length != inode.size) {
    if (last_index == 0) co_return;
    --last_index;
  }
  co_await evict_unused_pages(thread, inode, (offset + page_size - 1) / page_size, last_index);
}

Task<void> notify_invalidation(Thread& thread, Inode& inode, std::uint64_t offset,
                               std::uint64_t length) {
  inode.attribute_version = inode.connection.advance_attribute_version();
  co_await thread.allow_preemption(PreemptionPoint::kEvictionStep);
  co_await invalidate_pages(thread, inode, offset / inode.get_page_size(),
                            get_last_index(inode, offset, length));
}

}  // namespace tetherfs::simulation::kernel
