#include "vfs/size_poller.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "vfs/page_cache.h"
#include "vfs/reply_barrier.h"
#include "vfs/resize.h"
#include "vfs/revalidation.h"
#include "vfs/size_watching.h"

namespace tetherfs::vfs {
namespace {

constexpr std::chrono::seconds kPollInterval{1};
// A file that has not changed for kMinIdleTime is polled once in kIdleRoundCount rounds.
constexpr std::chrono::minutes kMinIdleTime{1};
constexpr std::size_t kIdleRoundCount = 10;
// With many open files, that interval grows so that the mean per round stays at this count.
constexpr std::size_t kMaxIdleFilesPerRound = 500;
constexpr std::chrono::milliseconds kOrphanQueryInterval{100};
// Outlasts the registration of a watch, and the application of a change.
constexpr std::chrono::seconds kCandidateDuration{10};
constexpr std::size_t kSweptFilesPerRound = 1000;

// The caller of a pending reply may have restored an old size.
bool is_current(const Inode& inode, const Attributes& file) {
  const KernelSize& sizes = inode.size;
  return file.size == sizes.get_recorded() && !sizes.has_conflict(file.size) &&
         !sizes.has_replaced_sizes() && !has_outdated_pages(inode, file);
}

bool is_watch_sufficient(const Inode& inode) {
  return inode.reader_watch && !inode.reader_watch->is_refused() && !inode.needs_size_poll &&
         !inode.evicted_fill_count &&
         is_current(inode,
                    {.size = inode.size.get_recorded(), .content_version = inode.watched_version});
}

}  // namespace

void SizePoller::start_polling() {
  if (!std::exchange(is_polling_, true)) services_.background.spawn(poll_sizes());
}

Task<void> SizePoller::poll_sizes() {
  runtime::TaskScope refreshes;
  runtime::TaskScope orphan_poll;
  for (std::uint64_t round = 1;; ++round) {
    co_await runtime::sleep_for(services_.loop, kPollInterval);
    if (services_.inodes.get_open_inodes().empty() && refreshing_nodes_.empty()) break;
    const std::vector<InodePointer> inodes = list_polled_inodes(round);
    if (inodes.empty()) continue;
    std::vector<Handle> handles;
    handles.reserve(inodes.size());
    for (const InodePointer& inode : inodes)
      handles.push_back(services_.client.get_handle(inode->file));
    const auto files =
        co_await services_.client.open_handles({.timeout = kPollInterval}, std::move(handles));
    std::vector<InodePointer> orphans;
    for (std::size_t index = 0; index < inodes.size(); ++index) {
      if (files[index].has_error(Error::kStale)) orphans.push_back(inodes[index]);
      compare_size(inodes[index], files[index], refreshes);
    }
    if (orphan_poll.get_task_count() == 0)
      orphan_poll.spawn(poll_orphans(std::move(orphans), refreshes));
  }
  candidates_.clear();
  idle_nodes_.clear();
  is_polling_ = false;
}

void SizePoller::add_candidates() {
  const runtime::MonotonicTime now = services_.get_time();
  for (const NodeId node : services_.inodes.take_touched_nodes())
    candidates_[node] = now + kCandidateDuration;
  const auto& open_inodes = services_.inodes.get_open_inodes();
  auto entry = open_inodes.upper_bound(last_swept_node_);
  for (std::size_t count = std::min(open_inodes.size(), kSweptFilesPerRound); count > 0; --count) {
    if (entry == open_inodes.end()) entry = open_inodes.begin();
    last_swept_node_ = (entry++)->first;
    candidates_.try_emplace(last_swept_node_, now);
  }
}

// Resets `round` when the idle files are included.
std::vector<InodePointer> SizePoller::list_polled_inodes(std::uint64_t& round) {
  std::vector<InodePointer> inodes;
  const bool has_heartbeats = services_.client.is_feature_active(protocol::Feature::kHeartbeats);
  const runtime::MonotonicTime max_open_time = services_.get_time() - kPollInterval;
  add_candidates();
  absl::erase_if(candidates_, [&, now = services_.get_time()](const auto& candidate) {
    const InodePointer inode = services_.inodes.find_inode(candidate.first);
    if (!inode || inode->unsealed_descriptor_count == 0) return true;
    if (inode->open_time >= max_open_time) return false;
    if (inode->readable_descriptor_count == 0) start_idle_watch(services_, inode);
    if (has_heartbeats && is_watch_sufficient(*inode))
      return inode->writable_descriptor_count == 0 && candidate.second <= now;
    inodes.push_back(inode);
    return false;
  });
  if (round >= std::max(kIdleRoundCount, inodes.size() / kMaxIdleFilesPerRound)) {
    idle_nodes_.clear();
    round = 0;
  }
  std::erase_if(inodes, [&](const auto& inode) { return idle_nodes_.contains(inode->node); });
  // A change that is recorded from now on may be later than the query.
  for (const InodePointer& inode : inodes) inode->needs_size_poll = false;
  return inodes;
}

// A batch of handles omits the files that have no name.
Task<void> SizePoller::poll_orphans(std::vector<InodePointer> inodes,
                                    runtime::TaskScope& refreshes) {
  for (const InodePointer& inode : inodes) {
    if (inode->descriptor_count == 0) continue;
    const auto file = co_await services_.client.get_attributes({.timeout = kPollInterval},
                                                               inode->file, Via::kDescriptor);
    compare_size(inode, file, refreshes);
    co_await runtime::sleep_for(services_.loop, kOrphanQueryInterval);
  }
}

void SizePoller::compare_size(const InodePointer& inode, const Result<Attributes>& file,
                              runtime::TaskScope& refreshes) {
  if (inode->descriptor_count == 0) return;
  if (!file) {
    // poll_orphans queries a file without a name.
    inode->needs_size_poll |= !file.has_error(Error::kStale);
    return;
  }
  inode->evicted_fill_count.reset();  // The outage has ended.
  // For a descriptor from before the feature's activation.
  start_reader_watch(services_, inode, /*content_version=*/0);
  if (file->change_time < services_.loop.get_wall_time() - kMinIdleTime)
    idle_nodes_.insert(inode->node);
  if (is_current(*inode, *file)) return;
  record_unapplied_change(services_, *inode);
  if (refreshing_nodes_.insert(inode->node).second) refreshes.spawn(refresh_inode(inode, *file));
}

Task<void> SizePoller::refresh_inode(InodePointer inode, Attributes file) {
  std::ignore = co_await synchronize_size(services_, inode, file.size, /*caller=*/0);
  co_await prepare_later_writes(services_, inode, /*caller=*/0);
  if (has_outdated_pages(*inode, file))
    co_await refresh_pages(services_, inode, file.content_version);
  refreshing_nodes_.erase(inode->node);
}

}  // namespace tetherfs::vfs
