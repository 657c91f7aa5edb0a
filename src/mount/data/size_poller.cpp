#include "mount/data/size_poller.h"

#include <algorithm>
#include <tuple>
#include <utility>
#include <vector>

#include "mount/data/inode_sizes.h"

namespace tetherfs::mount {
namespace {

constexpr std::chrono::seconds kPollInterval{1};
// A file that has not changed for kMinIdleTime is polled once in kIdleRoundCount rounds.
constexpr std::chrono::minutes kMinIdleTime{1};
constexpr std::size_t kIdleRoundCount = 10;
// With many open files, that interval grows so that the mean per round stays at this count.
constexpr std::size_t kMaxIdleFilesPerRound = 500;
constexpr std::chrono::milliseconds kOrphanQueryInterval{100};

}  // namespace

void SizePoller::start(runtime::TaskScope& scope) {
  if (!std::exchange(is_polling_, true)) scope.spawn(poll_sizes());
}

Task<void> SizePoller::wait_for_refresh(fuse_ino_t node) {
  while (refreshing_nodes_.contains(node)) co_await refresh_finished_.wait();
}

Task<void> SizePoller::poll_sizes() {
  runtime::TaskScope refreshes;
  runtime::TaskScope orphan_poll;
  for (std::uint64_t round = 1;; ++round) {
    co_await runtime::sleep_for(loop_, kPollInterval);
    if (!page_cache_.has_open_nodes() && refreshing_nodes_.empty()) break;
    std::vector<fuse_ino_t> nodes =
        page_cache_.list_nodes_opened_before(loop_.get_monotonic_time() - kPollInterval);
    if (round >= std::max(kIdleRoundCount, nodes.size() / kMaxIdleFilesPerRound)) {
      idle_nodes_.clear();
      round = 0;
    }
    std::erase_if(nodes, [&](fuse_ino_t node) { return idle_nodes_.contains(node); });
    std::vector<Handle> handles;
    handles.reserve(nodes.size());
    for (const fuse_ino_t node : nodes)
      handles.push_back(client_.get_handle(page_cache_.get_file(node)));
    const auto files =
        co_await client_.open_handles({.timeout = kPollInterval}, std::move(handles));
    std::vector<fuse_ino_t> orphans;
    for (std::size_t index = 0; index < nodes.size(); ++index) {
      if (files[index].has_error(Error::kStale)) orphans.push_back(nodes[index]);
      compare_size(nodes[index], files[index], refreshes);
    }
    if (orphan_poll.get_task_count() == 0)
      orphan_poll.spawn(poll_orphans(std::move(orphans), refreshes));
  }
  idle_nodes_.clear();
  is_polling_ = false;
}

// A batch of handles omits the files that have no name.
Task<void> SizePoller::poll_orphans(std::vector<fuse_ino_t> nodes, runtime::TaskScope& refreshes) {
  for (const fuse_ino_t node : nodes) {
    if (!page_cache_.is_open(node)) continue;
    const auto file = co_await client_.get_attributes({.timeout = kPollInterval},
                                                      page_cache_.get_file(node), Via::kDescriptor);
    compare_size(node, file, refreshes);
    co_await runtime::sleep_for(loop_, kOrphanQueryInterval);
  }
}

void SizePoller::compare_size(fuse_ino_t node, const Result<Attributes>& file,
                              runtime::TaskScope& refreshes) {
  if (!file || !page_cache_.is_open(node)) return;
  if (file->change_time < loop_.get_wall_time() - kMinIdleTime) idle_nodes_.insert(node);
  if (file->size != sizes_.get_size(node) && refreshing_nodes_.insert(node).second) {
    refreshes.spawn(refresh_size(node, *file));
  }
}

Task<void> SizePoller::refresh_size(fuse_ino_t node, Attributes file) {
  // An eviction would discard the bytes of an unidentified read that has pinned mapped pages.
  std::ignore = co_await sizes_.synchronize(node, file, /*thread=*/0, runtime::kNoDeadline,
                                            /*keeps_pages=*/page_cache_.may_be_modified(node));
  refreshing_nodes_.erase(node);
  refresh_finished_.notify_all();
}

}  // namespace tetherfs::mount
