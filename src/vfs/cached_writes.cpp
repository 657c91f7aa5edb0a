#include "vfs/cached_writes.h"

#include <algorithm>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include <absl/cleanup/cleanup.h>

#include "base/planted_bug.h"
#include "runtime/when_all.h"
#include "vfs/padding.h"
#include "vfs/page_cache.h"
#include "vfs/reply_barrier.h"
#include "vfs/saved_inodes.h"

namespace tetherfs::vfs {
namespace {

constexpr std::chrono::milliseconds kLockPollInterval{1};
// For a kernel whose FUSE_NOTIFY_RETRIEVE also returns the page that the writer keeps locked.
constexpr std::chrono::seconds kLockedPageTimeout{1};
// No upcall follows the GETXATTR of a getxattr(2), or of a write from an unreadable buffer.
// The writer may also wait for the READ, so this must end before a GETATTR's wait for the lock.
constexpr std::chrono::milliseconds kAnnouncedWriteTimeout{80};
// A writer that has waited for such a READ copies its bytes only then, so later READs wait too.
constexpr std::chrono::seconds kMaxAnnouncementAge{1};
// The lowering may wait for a READ, and that for the inode's lock, which the writer holds. Such a
// READ fails after about 500 ms, and the kernel repeats it once, so this timeout outlasts both.
constexpr std::chrono::seconds kLoweringTimeout{5};

bool can_write_through_pages(const Services& services, const Inode& inode) {
  return !services.has_direct_mmap() && inode.mappable_descriptor_count > 0;
}

bool has_announced_write(const Services& services, const Inode& inode, runtime::Duration max_age) {
  return can_write_through_pages(services, inode) && inode.has_capability_read &&
         services.get_time() < inode.capability_read_time + max_age;
}

Task<void> detach_inner_page(Services& services, InodePointer inode, std::uint64_t index) {
  co_await detach_page(services, std::move(inode), index);
}

Task<void> detach_and_notify(Services& services, InodePointer inode, std::uint64_t index,
                             runtime::Notifier& finished) {
  co_await detach_page(services, std::move(inode), index);
  finished.notify_all();
}

// The writer keeps a partial last page locked until the reply, unless it is up to date. A page that
// is not up to date after every READ has been applied has no stale bytes.
Task<void> detach_last_page(Services& services, InodePointer inode, std::uint64_t index,
                            runtime::MonotonicTime unlock_time) {
  const runtime::MonotonicTime deadline = services.get_time() + kLockedPageTimeout;
  runtime::Notifier finished(services.loop);
  runtime::TaskScope eviction;
  eviction.spawn(detach_and_notify(services, inode, index, finished));
  while (eviction.get_task_count() > 0 &&
         (services.get_time() < deadline || !inode->running_write_backs.empty())) {
    if (co_await finished.wait(services.get_time() + kLockPollInterval)) break;
    if (services.get_time() < unlock_time) continue;
    co_await wait_for_readers(services, inode);
    const std::uint64_t offset = index * services.get_page_bytes();
    if (!co_await services.kernel.is_page_up_to_date(inode->node, offset)) break;
  }
}

// Records the content of the pages that are known to have `data`, and returns the indexes of the
// others. Those keep their baselines, so that a write-back of the old bytes changes nothing.
std::set<std::uint64_t> update_baselines(Services& services, Inode& inode, std::uint64_t offset,
                                         std::string_view data) {
  const std::uint64_t page_bytes = services.get_page_bytes();
  const std::uint64_t truncation_offset = inode.size.take_truncation_offset();
  std::set<std::uint64_t> stale_pages;
  while (!data.empty()) {
    const std::string_view part = data.substr(0, page_bytes - offset % page_bytes);
    // A page that is overwritten whole enters the cache without a READ.
    const bool is_whole = part.size() == page_bytes;
    const bool may_be_zeroed =
        offset + part.size() > truncation_offset && (is_whole || inode.baselines.contains(offset));
    if (may_be_zeroed || inode.refills.contains(offset / page_bytes)) {
      stale_pages.insert(offset / page_bytes);
    } else if (is_whole) {
      record_page_content(services, inode, offset, page_bytes, part);
    } else {
      inode.baselines.exchange(offset, part);
      save_baselines(services, inode, offset, part.size());
    }
    offset += part.size();
    data.remove_prefix(part.size());
  }
  return stale_pages;
}

// A reader can keep a padded page while it sleeps on a page beyond the end of the write.
Task<void> wait_for_readers_of_padding(Services& services, InodePointer inode) {
  co_await wait_for_readers(services, inode);
  const auto has_later_read = [&] {
    return inode->size.is_exact() && std::ranges::any_of(inode->page_reads, [&](const auto& read) {
             return read.pages.begin * services.get_page_bytes() >= inode->extension_end_offset;
           });
  };
  if (!has_later_read()) co_return;
  const runtime::MonotonicTime deadline = services.get_time() + kLockedPageTimeout;
  while (has_later_read() && services.get_time() < deadline) co_await inode->changed.wait(deadline);
  co_await wait_for_readers(services, inode);
}

// After an error the kernel marks each page of the write as not up to date, even a modified one.
Task<void> evict_stale_pages(Services& services, OpenFile& descriptor, std::uint64_t offset,
                             std::string_view data, bool has_failed) {
  const InodePointer inode = descriptor.get_inode();
  const std::uint64_t page_bytes = services.get_page_bytes();
  const std::uint64_t last_index = (offset + data.size() - 1) / page_bytes;
  const bool is_last_page_partial =
      (offset + data.size()) % page_bytes != 0 || data.size() < page_bytes;
  for (PendingRead& read : inode->page_reads)
    read.is_outdated |= read.pages.overlaps(services.get_pages(offset, data.size()));
  std::set<std::uint64_t> stale_pages = update_baselines(services, *inode, offset, data);
  descriptor.finish_cached_write();
  if (is_planted(PlantedBug::kCachedWriteKeepsStalePages)) stale_pages.clear();
  for (std::uint64_t index = offset / page_bytes; has_failed && index <= last_index; ++index) {
    if (inode->baselines.contains(index * page_bytes)) stale_pages.insert(index);
  }
  const runtime::MonotonicTime unlock_time = inode->refills[last_index].unlock_time;
  // Another client may have written to the range that this write skips.
  for (const std::uint64_t index : inode->padded_pages) {
    if (offset > inode->size.get_recorded() && index * page_bytes < offset)
      stale_pages.insert(index);
  }
  // Each eviction takes an iteration of the event loop, which other writers can make slow.
  std::vector<Task<void>> evictions;
  std::erase_if(stale_pages, [&](std::uint64_t index) {
    if (index == last_index || inode->padded_pages.contains(index)) return false;
    evictions.push_back(detach_inner_page(services, inode, index));
    return true;
  });
  co_await runtime::when_all(services.loop, std::move(evictions));
  for (const std::uint64_t index : stale_pages) {
    if (inode->padded_pages.contains(index)) {
      if (co_await evict_unreferenced_page(services, inode, index)) continue;
    }
    if (index == last_index && is_last_page_partial) {
      co_await detach_last_page(services, inode, index, unlock_time);
    } else {
      co_await detach_page(services, inode, index);
    }
  }
  // A reader may have a page that was evicted, and whose zeros this write did not replace.
  if (inode->is_extending_through_pages && !(inode->padded_pages.empty() && stale_pages.empty()))
    co_await wait_for_readers_of_padding(services, inode);
  inode->refills.clear();
}

}  // namespace

void record_refill(const Services& services, Inode& inode, PageRange pages, ThreadId thread) {
  if (!can_write_through_pages(services, inode)) return;
  Refill refill{.fill_count = inode.fill_count};
  // The kernel unlocks the pages of a read-ahead during the reply.
  if (pages.end == pages.begin + 1 && !services.kernel.can_observe(thread))
    refill.unlock_time = services.get_time() + kMaxReaderPreemption;
  for (std::uint64_t index = pages.begin; index < pages.end; ++index) inode.refills[index] = refill;
}

Task<void> wait_for_announced_write(Services& services, InodePointer inode) {
  if (is_planted(PlantedBug::kReadIgnoresAnnouncedWrite)) co_return;
  const runtime::MonotonicTime deadline = services.get_time() + kAnnouncedWriteTimeout;
  while (has_announced_write(services, *inode, kMaxAnnouncementAge)) {
    if (!co_await inode->changed.wait(deadline)) break;
  }
}

// Read-ahead skips cached pages, so only the READ of a single page can be of a modified one.
Task<bool> would_overwrite_stores(Services& services, InodePointer inode, PageRange pages) {
  const std::uint64_t offset = pages.begin * services.get_page_bytes();
  if (!can_write_through_pages(services, *inode) || pages.end != pages.begin + 1 ||
      !inode->baselines.contains(offset)) {
    co_return false;
  }
  if (!co_await services.kernel.is_locked_page_modified(inode->node, offset)) co_return false;
  services.background.spawn(force_eviction(services, inode, offset, /*length=*/1));
  co_return true;
}

bool may_have_cached_write(const Services& services, const Inode& inode) {
  if (is_planted(PlantedBug::kLoweringOverlapsCachedWrite)) return false;
  return inode.is_writing_through_pages ||
         has_announced_write(services, inode, kAnnouncedWriteTimeout);
}

Task<void> prepare_announced_write(Services& services, InodePointer inode) {
  if (!can_write_through_pages(services, *inode) ||
      is_planted(PlantedBug::kLoweringOverlapsCachedWrite))
    co_return;
  const runtime::MonotonicTime deadline = services.get_time() + kLoweringTimeout;
  // The writer would wait for the page of such a READ, and the READ for the write.
  while (inode->has_page_read(inode->size.get_recorded() / services.get_page_bytes())) {
    if (!co_await inode->changed.wait(deadline)) break;
  }
  co_await wait_for_unlocked_replies(services, inode, deadline);
}

Task<Result<void>> write_through_pages(Services& services, Context context, OpenFile& descriptor,
                                       WriteRequest request, WritePosition position) {
  const InodePointer inode = descriptor.get_inode();
  record_fill(*inode);
  // With O_APPEND from fcntl(2) or with RWF_APPEND, this may be a fragment of the write(2), and the
  // kernel would cache it at `offset`.
  Result<void> prepared = Error::kUnsupported;
  if (position != WritePosition::kEnd)
    prepared = co_await descriptor.get_file().prepare_page_fill(context);
  if (!prepared) {
    co_await evict_stale_pages(services, descriptor, request.offset, request.data,
                               /*has_failed=*/true);
    co_return prepared;
  }
  const std::uint64_t end_offset = request.offset + request.data.size();
  inode->extension_end_offset = end_offset;
  inode->is_extending_through_pages = end_offset > inode->size.get_recorded();
  const absl::Cleanup finish_extension = [&] {
    inode->is_extending_through_pages = false;
    inode->changed.notify_all();
  };
  const auto status =
      co_await store_write(services, std::move(context), descriptor, request, position);
  inode->is_extending_through_pages = end_offset > inode->size.get_recorded();
  // A resize whose query has preceded the write must not remove it.
  inode->cached_write_end_offset =
      std::max(inode->cached_write_end_offset,
               status ? std::min(end_offset, inode->size.get_recorded()) : 0);
  co_await evict_stale_pages(services, descriptor, request.offset, request.data,
                             /*has_failed=*/!status);
  if (!status) co_return status;
  inode->cached_write_end_offset = std::max(inode->cached_write_end_offset, end_offset);
  if (end_offset <= inode->size.get_recorded()) co_return {};
  inode->size.set_recorded(end_offset);
  start_confirmation(services, inode, end_offset, request.thread);
  std::set<std::uint64_t>& padded_pages = inode->padded_pages;
  padded_pages.erase(padded_pages.begin(),
                     padded_pages.lower_bound(end_offset / services.get_page_bytes()));
  co_return {};
}

}  // namespace tetherfs::vfs
