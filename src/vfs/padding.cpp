#include "vfs/padding.h"

#include <algorithm>
#include <memory>
#include <tuple>
#include <utility>

#include <absl/cleanup/cleanup.h>

#include "base/planted_bug.h"
#include "vfs/open_file.h"

namespace tetherfs::vfs {
namespace {

// A mapping or a pipe keeps its reference for any time, and looks like a preempted reader.
constexpr std::chrono::milliseconds kReferenceTimeout{2};
// Applies if a forced eviction would be followed by a wait of kMaxReaderPreemption.
constexpr std::chrono::milliseconds kUnobservableReferenceTimeout{20};
// The least recent thread is forgotten.
constexpr std::size_t kMaxReaderCount = 256;

bool is_eviction_blocked(const Services& services, const Inode& inode, std::uint64_t index) {
  return inode.is_truncating && inode.baselines.contains(index * services.get_page_bytes());
}

Task<void> evict_and_notify(Services& services, InodePointer inode, std::uint64_t index,
                            std::shared_ptr<bool> is_evicted) {
  co_await force_eviction(services, inode, index * services.get_page_bytes(), 1);
  *is_evicted = true;
  inode->changed.notify_all();
}

bool has_padding(const Inode& inode, PageRange pages) {
  const auto page = inode.padded_pages.lower_bound(pages.begin);
  return page != inode.padded_pages.end() && *page < pages.end;
}

// A page beyond the end can be left without data, as by Kernel::raise_size before a truncation.
// A READ below the end may wait for Inode::size_mutex, and a cached write moves the end without it.
bool has_answerable_read_after(const Services& services, const Inode& inode, std::uint64_t index) {
  index = std::max(index, inode.size.get_recorded() / services.get_page_bytes());
  return inode.size.is_exact() && !inode.is_extending_through_pages &&
         std::ranges::any_of(inode.page_reads,
                             [=](const PendingRead& read) { return read.pages.begin > index; });
}

Task<void> wait_for_unobservable_readers(Services& services, InodePointer inode) {
  if (!inode->has_unobservable_reader) co_return;
  const runtime::MonotonicTime now = services.get_time();
  for (const PageRange pages : inode->forced_evictions) {
    if (has_padding(*inode, pages)) inode->padding_detach_time = now;
  }
  if (const auto time = inode->padding_detach_time; time && now < *time + kMaxReaderPreemption)
    co_await runtime::sleep_for(services.loop, *time + kMaxReaderPreemption - now);
}

}  // namespace

void record_forced_eviction(const Services& services, Inode& inode, PageRange pages) {
  if (has_padding(inode, pages)) inode.padding_detach_time = services.get_time();
}

Task<void> force_eviction(Services& services, InodePointer inode, std::uint64_t offset,
                          std::uint64_t length) {
  PageRange pages = services.get_pages(offset, length);
  if (length == 0) pages.end = UINT64_MAX;
  const auto position = inode->forced_evictions.insert(inode->forced_evictions.end(), pages);
  const absl::Cleanup finish_eviction = [&] {
    inode->forced_evictions.erase(position);
    record_forced_eviction(services, *inode, pages);
  };
  co_await services.kernel.evict_pages(inode->node, offset, length);
}

// Without cachestat(2), the presence is unknown until the caller of a READ has applied its reply.
Task<bool> evict_unreferenced_page(Services& services, InodePointer inode, std::uint64_t index) {
  const std::uint64_t offset = index * services.get_page_bytes();
  const bool is_likely_mapped = inode->baselines.contains(offset);
  const runtime::MonotonicTime start_time = services.get_time();
  while (!is_likely_mapped || inode->has_unobservable_reader) {
    if (inode->has_page_read(index) || is_eviction_blocked(services, *inode, index)) break;
    const PagePresence presence = co_await services.kernel.try_evict_page(inode->node, offset);
    if (presence == PagePresence::kAbsent || is_planted(PlantedBug::kReferencedPageStays))
      co_return true;
    const runtime::Duration elapsed = services.get_time() - start_time;
    if (inode->has_unobservable_reader
            ? elapsed >= kUnobservableReferenceTimeout
            : elapsed >= kReferenceTimeout || presence == PagePresence::kUnknown) {
      break;
    }
    co_await runtime::sleep_for(services.loop, kRetryInterval);
  }
  co_return false;
}

Task<void> wait_for_readers(Services& services, InodePointer inode) {
  if (!is_planted(PlantedBug::kNoUnobservableReaderWait))
    co_await wait_for_unobservable_readers(services, inode);
  if (inode->readers.empty() || is_planted(PlantedBug::kNoReaderWait)) co_return;
  co_await services.kernel.wait_for_threads(list_readers(*inode));
  co_await wait_for_sent_upcalls(services, inode);
}

// An offset beyond i_size makes the kernel take no reference to a page.
Task<void> wait_for_sent_upcalls(Services& services, InodePointer inode) {
  std::ignore = co_await services.kernel.is_page_up_to_date(inode->node, inode->size.get_max());
}

void record_reader(Services& services, const OpenFile& descriptor, ThreadId thread,
                   bool reaches_end) {
  Inode& inode = *descriptor.get_inode();
  if (!services.kernel.can_observe(thread)) {
    if (reaches_end) inode.has_unobservable_reader = true;
    return;
  }
  inode.readers[{thread, &descriptor}] = ++inode.reader_count;
  if (inode.readers.size() <= kMaxReaderCount) return;
  inode.readers.erase(
      std::ranges::min_element(inode.readers, {}, [](const auto& entry) { return entry.second; }));
}

std::vector<ThreadId> list_readers(const Inode& inode, std::uint64_t min_count) {
  std::vector<ThreadId> threads;
  for (const auto& [reader, count] : inode.readers) {
    if (count < min_count) continue;
    if (threads.empty() || threads.back() != reader.first) threads.push_back(reader.first);
  }
  return threads;
}

// A reader may keep a padded page while it waits for a later one. So the pages are drained in
// ascending order, and READs of later pages are answered meanwhile.
Task<bool> drain_padding(Services& services, InodePointer inode) {
  const absl::Cleanup release_reads = [&] {
    inode->held_page_count = 0;
    ++inode->drain_count;
    inode->changed.notify_all();
  };
  std::set<std::uint64_t>& pages = inode->padded_pages;
  for (auto page = pages.begin(); page != pages.end();) {
    const std::uint64_t index = *page;
    inode->held_page_count = index + 1;
    bool is_evicted = co_await evict_unreferenced_page(services, inode, index);
    if (!is_evicted) is_evicted = co_await detach_page(services, inode, index);
    if (!is_evicted) co_return false;
    const std::uint64_t last_index = inode->size.get_recorded() / services.get_page_bytes();
    if (index == last_index || pages.upper_bound(index) == pages.end()) {
      co_await wait_for_readers(services, inode);
      while (has_answerable_read_after(services, *inode, index)) co_await inode->changed.wait();
    }
    page = pages.upper_bound(index);
  }
  pages.clear();
  co_return true;
}

Task<bool> detach_page(Services& services, InodePointer inode, std::uint64_t index) {
  if (inode->has_page_read(index)) co_return true;
  if (is_eviction_blocked(services, *inode, index)) co_return false;
  const auto is_evicted = std::make_shared<bool>(false);
  services.background.spawn(evict_and_notify(services, inode, index, is_evicted));
  while (!*is_evicted && !inode->has_page_read(index)) {
    if (is_eviction_blocked(services, *inode, index)) co_return false;
    co_await inode->changed.wait();
  }
  co_return true;
}

}  // namespace tetherfs::vfs
