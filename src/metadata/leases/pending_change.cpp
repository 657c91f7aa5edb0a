#include "metadata/leases/pending_change.h"

#include <span>
#include <utility>

#include <absl/algorithm/container.h>

#include "base/planted_bug.h"
#include "base/probe.h"

namespace tetherfs::metadata {

PendingChange::~PendingChange() {
  set_untracked(false);
  for (const LeaseItem item : items_) issuer_.changes_.end_change(item);
}

void PendingChange::set_untracked(bool is_untracked) {
  if (std::exchange(is_untracked_, is_untracked)) issuer_.changes_.end_untracked_change();
  if (is_untracked) issuer_.changes_.begin_untracked_change();
}

void PendingChange::add_items(const LeaseItems& items) {
  const std::size_t old_item_count = items_.size();
  for (const LeaseItem item : items) {
    if (absl::c_linear_search(items_, item)) continue;
    items_.push_back(item);
    issuer_.changes_.begin_change(item);
  }
  if (is_planted(PlantedBug::kNoRecall)) return;

  const auto new_items = std::span(items_).subspan(old_item_count);
  const LeaseItems held_items = issuer_.grants_.recall_items(new_items);
  held_items_.insert(held_items_.end(), held_items.begin(), held_items.end());
  const runtime::MonotonicTime now = issuer_.shard_.loop.get_monotonic_time();
  for (const LeaseItem item : new_items) {
    issuer_.changes_.record_change(item, absl::c_linear_search(held_items, item), now);
  }
}

Task<Result<void>> PendingChange::wait_until_ready() {
  if (!held_items_.empty()) ++issuer_.shard_.counters.recall_waits;
  for (const LeaseItem item : held_items_) co_await issuer_.grants_.wait_for_recall(item);
  held_items_.clear();
  co_await issuer_.earlier_leases_.wait_until_ended();
  if (issuer_.is_stopped_) co_return Error::kNotLeader;
  co_return {};
}

}  // namespace tetherfs::metadata
