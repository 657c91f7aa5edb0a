#include "vfs/revalidation.h"

#include <algorithm>
#include <tuple>
#include <utility>
#include <vector>

#include "base/planted_bug.h"
#include "base/probe.h"
#include "runtime/when_all.h"
#include "vfs/padding.h"
#include "vfs/page_cache.h"
#include "vfs/pages/page_updates.h"
#include "vfs/reply_barrier.h"
#include "vfs/resize.h"

namespace tetherfs::vfs {
namespace {

// Outlasts a failover.
constexpr std::chrono::seconds kQueryTimeout{2};

bool has_older_pages(const Inode& inode, const Attributes& file) {
  if (inode.page_inode && inode.page_inode->version < file.content_version) return true;
  return inode.may_have_pages && inode.page_version < file.content_version;
}

// Skips the pages of unanswered READs, which may wait for a down partition. Those are read again.
Task<void> evict_filled_pages(Services& services, InodePointer inode) {
  const std::uint64_t fill_count = inode->fill_count;
  const std::uint64_t page_bytes = services.get_page_bytes();
  std::vector<PageRange> locked_ranges;
  for (PendingRead& read : inode->page_reads) {
    read.is_outdated = true;
    locked_ranges.push_back(read.pages);
  }
  std::ranges::sort(locked_ranges, {}, &PageRange::begin);
  std::uint64_t index = 0;
  for (const PageRange pages : locked_ranges) {
    if (index < pages.begin)
      co_await force_eviction(services, inode, index * page_bytes,
                              (pages.begin - index) * page_bytes);
    index = std::max(index, pages.end);
  }
  co_await force_eviction(services, inode, index * page_bytes, /*length=*/0);
  inode->evicted_fill_count = fill_count;
  services.inodes.mark_as_touched(*inode);
  co_await evict_filled_mapped_pages(services, inode->file);
}

Task<void> revalidate_inode(Services& services, InodePointer inode) {
  const std::uint64_t grant_count = services.lock_grant_count;
  const std::uint64_t change_count = inode->change_count;
  const auto file = co_await services.client.get_attributes({.timeout = kQueryTimeout}, inode->file,
                                                            Via::kDescriptor);
  if (!file) co_return co_await evict_filled_pages(services, inode);
  if (file->size != inode->size.get_recorded() || !inode->size.is_exact()) {
    std::ignore = co_await synchronize_size(services, inode, file->size, /*caller=*/0);
    co_await prepare_later_writes(services, inode, /*caller=*/0);
  }
  inode->lock_grant_count = std::max(inode->lock_grant_count, grant_count);
  if (has_older_pages(*inode, *file))
    co_await refresh_pages(services, inode, file->content_version);
  inode->revalidated_change_count = std::max(inode->revalidated_change_count, change_count);
}

// Returns whether `inode` is current if its watch has reported every change.
bool is_covered_by_watch(const Inode& inode) {
  return inode.reader_watch && inode.revalidated_change_count == inode.change_count &&
         inode.size.is_exact() &&
         !has_older_pages(inode, {.content_version = inode.watched_version});
}

Task<std::vector<InodePointer>> list_unconfirmed_inodes(Services& services) {
  std::vector<InodePointer> inodes;
  if (services.inodes.get_open_inodes().size() <= services.max_queried_inode_count ||
      !services.client.is_feature_active(protocol::Feature::kHeartbeats)) {
    for (const auto& [node, inode] : services.inodes.get_open_inodes()) inodes.push_back(inode);
    co_return inodes;
  }
  hit_probe<"session.lock_confirmed_watches">();
  for (const ObjectId file :
       co_await services.client.confirm_size_watches(services.get_time() + kQueryTimeout)) {
    for (const InodePointer& inode : services.inodes.list_open_inodes(file))
      record_file_change(services, *inode);
  }
  absl::erase_if(services.lock_candidates, [&](NodeId node) {
    const InodePointer inode = services.inodes.find_inode(node);
    if (inode->unsealed_descriptor_count == 0) return true;
    if (!is_covered_by_watch(*inode)) {
      inodes.push_back(inode);
      return false;
    }
    // A failed write invalidates the pages without a change that the watch would report.
    return inode->writable_descriptor_count == 0;
  });
  co_return inodes;
}

}  // namespace

// An eviction would discard the bytes of an unidentified read that has pinned mapped pages, and the
// only copy of an overwritten program.
bool has_outdated_pages(const Inode& inode, const Attributes& file) {
  return has_older_pages(inode, file) && !may_be_modified(inode) && !inode.program_version;
}

void record_file_change(Services& services, Inode& inode) {
  if (inode.descriptor_count == 0) return;
  ++inode.change_count;
  services.lock_candidates.insert(inode.node);
  services.inodes.mark_as_touched(inode);
}

void record_unapplied_change(Services& services, Inode& inode) {
  record_file_change(services, inode);
  inode.needs_size_poll = true;
}

Task<void> revalidate_open_files(Services& services) {
  if (is_planted(PlantedBug::kLockKeepsPagesOfOtherFiles)) co_return;
  ++services.lock_grant_count;
  std::vector<Task<void>> revalidations;
  for (const InodePointer& inode : co_await list_unconfirmed_inodes(services)) {
    // Also without pages: sendfile(2) and a fault beyond i_size send no upcall.
    if (!inode->is_forgotten && inode->unsealed_descriptor_count > 0 && !inode->program_version &&
        inode->evicted_fill_count != inode->fill_count) {
      revalidations.push_back(revalidate_inode(services, inode));
    }
  }
  co_await runtime::when_all(services.loop, std::move(revalidations));
}

}  // namespace tetherfs::vfs
