#include "metadata/leader/inherited_orphans.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/probe.h"
#include "runtime/timer.h"

namespace tetherfs::metadata {
namespace {

using std::chrono::milliseconds;

// Bounds the memory of a leader. Later orphans wait for the next cohort, or for a lasting leader.
constexpr std::size_t kMaxCohortSize = std::size_t{1} << 19;
constexpr std::size_t kPageSize = 1024;
constexpr runtime::Duration kPagePause = milliseconds(1);
constexpr int kMinEntriesPerTimeout = 16;

}  // namespace

Task<void> InheritedOrphans::load_cohort() {
  const OrphanQueue& queue = term_.state.orphans;
  cohort_ = term_.state.header->orphan_cohort();
  const bool is_new = queue.list({}, cohort_.max_queue_index(), 1).empty();
  if (is_new) {
    cohort_.set_max_queue_index(term_.get_applied_index());
    cohort_.clear_waited_milliseconds();
  }
  is_loading_ = true;
  for (OrphanQueue::Item last_item;;) {
    const auto items = queue.list(last_item, cohort_.max_queue_index(), kPageSize);
    for (const OrphanQueue::Item& item : items)
      queue_indexes_[to_underlying(item.object)] = item.index;
    if (items.size() < kPageSize) break;
    last_item = items.back();
    if (is_new && queue_indexes_.size() >= kMaxCohortSize)
      cohort_.set_max_queue_index(last_item.index);
    co_await runtime::sleep_for(term_.shard.loop, kPagePause);
  }
  is_loading_ = false;
}

Task<Result<void>> InheritedOrphans::requeue_reported(const proto::ReportOpenRequest& report) {
  for (auto object = report.objects().begin(); object != report.objects().end();) {
    proto::PartitionCommand command;
    auto& orphans = *command.mutable_collect_orphans()->mutable_orphans();
    for (; object != report.objects().end() && std::cmp_less(orphans.size(), kMaxOrphansPerCommand);
         ++object) {
      const auto member = queue_indexes_.find(*object);
      if (member == queue_indexes_.end()) continue;
      auto& orphan = *orphans.Add();
      orphan.set_queue_index(member->second);
      orphan.set_object(*object);
      orphan.set_is_open(true);
    }
    if (orphans.empty()) break;
    hit_probe<"orphan.inherited_orphan_reported">();
    if (const auto applied = co_await term_.propose(command); !applied) co_return applied.error();
    for (const auto& orphan : orphans) queue_indexes_.erase(orphan.object());
  }
  co_return {};
}

// The time between entries doubles, so a short term loses at most half of its time, and a long one
// adds few entries.
Task<std::optional<LogIndex>> InheritedOrphans::add_waited_time(runtime::Duration interval,
                                                                runtime::Duration timeout) {
  if (is_loading_ || queue_indexes_.empty()) co_return std::nullopt;
  waited_time_ += interval;
  const runtime::Duration total_time = milliseconds(cohort_.waited_milliseconds()) + waited_time_;
  if (total_time >= timeout) {
    hit_probe<"orphan.cohort_expired">();
    co_return cohort_.max_queue_index();
  }
  if (waited_time_ - logged_time_ >= std::min(logged_time_, timeout / kMinEntriesPerTimeout)) {
    proto::PartitionCommand command;
    proto::OrphanCohort& cohort = *command.mutable_collect_orphans()->mutable_cohort() = cohort_;
    cohort.set_waited_milliseconds(total_time / milliseconds(1));
    if (co_await term_.propose(command)) logged_time_ = waited_time_;
  }
  co_return std::nullopt;
}

}  // namespace tetherfs::metadata
