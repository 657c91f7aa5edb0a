#include "mount/data/mapping_poller.h"

#include <algorithm>
#include <utility>
#include <vector>

#include <absl/cleanup/cleanup.h>

#include "client/data/file_table.h"
#include "mount/data/page_cache.h"

namespace tetherfs::mount {
namespace {

constexpr std::chrono::seconds kPollInterval{1};

}  // namespace

void MappingPoller::start_polling(runtime::TaskScope& scope) {
  if (!std::exchange(is_polling_, true)) scope.spawn(poll_files());
}

Task<void> MappingPoller::poll_files() {
  runtime::TaskScope recoveries;
  for (runtime::MonotonicTime query_time = loop_.get_monotonic_time();;) {
    const runtime::Duration delay = query_time + kPollInterval - loop_.get_monotonic_time();
    co_await runtime::sleep_for(loop_, std::max(delay, runtime::Duration::zero()));
    if (!page_cache_.has_open_nodes() && recovering_files_.empty()) break;
    query_time = loop_.get_monotonic_time();
    if (!page_cache_.may_have_modified_pages()) continue;
    std::vector<Handle> handles;
    for (const fuse_ino_t node : page_cache_.list_nodes_opened_before(runtime::kNoDeadline)) {
      if (page_cache_.may_be_modified(node))
        handles.push_back(client_.get_handle(page_cache_.get_file(node)));
    }
    const auto files = co_await client_.open_handles({.timeout = kPollInterval}, handles);
    for (std::size_t index = 0; index < handles.size(); ++index) {
      if (files[index] || files[index].has_error(Error::kStale))
        recoveries.spawn(finish_outage(handles[index].id, files[index], query_time));
    }
  }
  is_polling_ = false;
}

Task<void> MappingPoller::finish_outage(ObjectId id, Result<Attributes> file,
                                        runtime::MonotonicTime query_time) {
  client::FileTable& files = client_.get_file_table();
  const auto state = files.find(id);
  if (!state) co_return;
  client::OutageTracker& tracker = state->outage_tracker;
  if (!file) {
    // A file without a name cannot be published.
    tracker.restart_tracking(state->committed.attributes.change_time, query_time);
    co_return;
  }
  const std::optional<Timestamp> change_time = tracker.get_change_time_before_outage();
  if (!change_time || !recovering_files_.insert(id).second) co_return;
  const absl::Cleanup finish_recovery = [this, id] { recovering_files_.erase(id); };
  if (file->change_time != *change_time) {
    const auto is_truncated = co_await files.check_truncated(id, *change_time);
    if (!is_truncated) co_return;
    // An eviction of the older pages could discard a direct read into newer ones.
    if (*is_truncated) tracker.record_truncation(*change_time, file->change_time);
  }
  tracker.restart_tracking(file->change_time, query_time);
}

}  // namespace tetherfs::mount
