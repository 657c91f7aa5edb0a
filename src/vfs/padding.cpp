#include "vfs/padding.h"

#include <algorithm>
#include <memory>
#include <utility>

#include <absl/cleanup/cleanup.h>

#include "base/planted_bug.h"

namespace tetherfs::vfs {
namespace {

// A mapping or a pipe keeps its reference for any time, and looks like a preempted reader.
constexpr std::chrono::milliseconds kReferenceTimeout{2};
// Applies if a reader exists for which Kernel::wait_for_threads cannot wait.
constexpr std::chrono::milliseconds kUnobservableReferenceTimeout{200};
// The least recent thread is forgotten.
constexpr std::size_t kMaxReaderCount = 256;

void add_reader(Inode& inode, ThreadId thread) {
  inode.readers[thread] = ++inode.reader_count;
  if (inode.readers.size() <= kMaxReaderCount) return;
  inode.readers.erase(
      std::ranges::min_element(inode.readers, {}, [](const auto& entry) { return entry.second; }));
}

bool is_eviction_blocked(const Services& services, const Inode& inode, std::uint64_t index) {
  return inode.is_truncating && inode.baselines.contains(index * services.get_page_bytes());
}

Task<void> evict_and_notify(Services& services, InodePointer inode, std::uint64_t index,
                            std::shared_ptr<bool> is_evicted) {
  co_await services.kernel.evict_pages(inode->node, index * services.get_page_bytes(), 1);
  *is_evicted = true;
  inode->changed.notify_all();
}

// Prefers to evict the page at a moment at which nothing has a reference to it.
Task<bool> drain_page(Services& services, InodePointer inode, std::uint64_t index) {
  const std::uint64_t offset = index * services.get_page_bytes();
  const bool is_likely_mapped = inode->baselines.contains(offset);
  const runtime::MonotonicTime deadline =
      services.get_time() +
      (inode->has_unobservable_reader ? kUnobservableReferenceTimeout : kReferenceTimeout);
  while (!is_likely_mapped || inode->has_unobservable_reader) {
    if (inode->has_page_read(index) || is_eviction_blocked(services, *inode, index)) break;
    const PagePresence presence = co_await services.kernel.try_evict_page(inode->node, offset);
    if (presence == PagePresence::kAbsent) co_return true;
    if (presence == PagePresence::kUnknown || services.get_time() >= deadline) break;
    co_await runtime::sleep_for(services.loop, kRetryInterval);
  }
  co_return co_await detach_page(services, inode, index);
}

}  // namespace

// A reader that slept may be yet to reach the last page.
Task<void> wait_for_readers(Services& services, InodePointer inode) {
  if (inode->readers.empty() || is_planted(PlantedBug::kNoReaderWait)) co_return;
  const std::uint64_t reader_count = inode->reader_count;
  std::vector<ThreadId> readers;
  readers.reserve(inode->readers.size());
  for (const auto& [thread, count] : inode->readers) readers.push_back(thread);
  const std::vector<ThreadId> sleeping_readers =
      co_await services.kernel.wait_for_threads(std::move(readers));
  std::erase_if(inode->readers, [&](const auto& entry) {
    return entry.second <= reader_count && std::ranges::count(sleeping_readers, entry.first) == 0;
  });
}

void record_reader(Services& services, Inode& inode, ThreadId thread, bool reaches_end) {
  if (services.kernel.can_observe(thread)) {
    add_reader(inode, thread);
  } else if (reaches_end) {
    inode.has_unobservable_reader = true;
  }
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
    if (!co_await drain_page(services, inode, index)) co_return false;
    page = pages.upper_bound(index);
  }
  inode->held_page_count = UINT64_MAX;
  co_await wait_for_readers(services, inode);
  pages.clear();
  co_return true;
}

Task<bool> detach_page(Services& services, InodePointer inode, std::uint64_t index,
                       runtime::MonotonicTime deadline) {
  if (inode->has_page_read(index)) co_return true;
  if (is_eviction_blocked(services, *inode, index)) co_return false;
  const auto is_evicted = std::make_shared<bool>(false);
  services.background.spawn(evict_and_notify(services, inode, index, is_evicted));
  while (!*is_evicted && !inode->has_page_read(index)) {
    if (is_eviction_blocked(services, *inode, index)) co_return false;
    if (!co_await inode->changed.wait(deadline)) co_return false;
  }
  co_return true;
}

}  // namespace tetherfs::vfs
