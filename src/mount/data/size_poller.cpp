#include "mount/data/size_poller.h"

#include <tuple>
#include <utility>
#include <vector>

#include "mount/data/inode_sizes.h"

namespace tetherfs::mount {
namespace {

constexpr std::chrono::seconds kPollInterval{1};
// A file that has not changed for kMinIdleTime is polled once in kIdleRoundCount rounds.
constexpr std::chrono::minutes kMinIdleTime{1};
constexpr int kIdleRoundCount = 10;

}  // namespace

void SizePoller::start(runtime::TaskScope& scope) {
  if (!std::exchange(is_polling_, true)) scope.spawn(poll_sizes());
}

Task<void> SizePoller::wait_for_refresh(fuse_ino_t node) {
  while (refreshing_nodes_.contains(node)) co_await refresh_finished_.wait();
}

Task<void> SizePoller::poll_sizes() {
  runtime::TaskScope refreshes;
  absl::flat_hash_set<fuse_ino_t> idle_nodes;
  for (std::uint64_t round = 1;; ++round) {
    co_await runtime::sleep_for(loop_, kPollInterval);
    if (!page_cache_.has_open_nodes() && refreshing_nodes_.empty()) break;
    std::vector<fuse_ino_t> nodes =
        page_cache_.list_nodes_opened_before(loop_.get_monotonic_time() - kPollInterval);
    if (round % kIdleRoundCount == 0) idle_nodes.clear();
    std::erase_if(nodes, [&](fuse_ino_t node) { return idle_nodes.contains(node); });
    std::vector<Handle> handles;
    handles.reserve(nodes.size());
    for (const fuse_ino_t node : nodes)
      handles.push_back(client_.get_handle(page_cache_.get_file(node)));
    const auto files =
        co_await client_.open_handles({.timeout = kPollInterval}, std::move(handles));
    for (std::size_t index = 0; index < nodes.size(); ++index) {
      const fuse_ino_t node = nodes[index];
      const Result<Attributes>& file = files[index];
      if (!file || !page_cache_.is_open(node)) continue;
      if (file->change_time < loop_.get_wall_time() - kMinIdleTime) idle_nodes.insert(node);
      // A refresh evicts all pages, including those that a read into a mapping has pinned.
      if (page_cache_.may_be_modified(node)) continue;
      if (file->size != sizes_.get_size(node) && refreshing_nodes_.insert(node).second) {
        refreshes.spawn(refresh_size(node, *file));
      }
    }
  }
  is_polling_ = false;
}

Task<void> SizePoller::refresh_size(fuse_ino_t node, Attributes file) {
  std::ignore = co_await sizes_.synchronize(node, file, /*thread=*/0);
  refreshing_nodes_.erase(node);
  refresh_finished_.notify_all();
}

}  // namespace tetherfs::mount
