#include "replication/log_compactor.h"

#include <algorithm>

namespace tetherfs::replication {

void LogCompactor::request_compaction(LogIndex index) {
  // The target stays fixed until it is reached, or the store might never catch up with it.
  if (!needs_tick()) target_index_ = std::min(index, replica_.store.get_applied_position().index);
}

void LogCompactor::enforce_retention() {
  const LogIndex applied_index = replica_.store.get_applied_position().index;
  const std::uint64_t retained_count = replica_.shard.options.retained_entry_count;
  if (applied_index - replica_.node.get_log().get_base_index() >= 2 * retained_count) {
    request_compaction(applied_index - retained_count);
  }
}

bool LogCompactor::needs_tick() const {
  return target_index_ > replica_.node.get_log().get_base_index();
}

void LogCompactor::tick() {
  if (!needs_tick()) return;
  if (replica_.store.get_durable_position().index < target_index_) {
    replica_.store.request_sync(target_index_);
    return;
  }
  if (is_needed_by_live_member(target_index_)) {
    const runtime::MonotonicTime now = replica_.shard.loop.get_monotonic_time();
    if (!postponed_since_) postponed_since_ = now;
    if (now - *postponed_since_ < replica_.shard.options.max_compaction_delay) return;
  }
  postponed_since_.reset();
  replica_.shard.log_batch.compact_log(
      replica_.group, {target_index_, replica_.node.get_log().get_term(target_index_)});
  replica_.node.compact_log(target_index_);
  ++replica_.shard.counters.log_compactions;
}

bool LogCompactor::is_needed_by_live_member(LogIndex index) const {
  const raft::Node& node = replica_.node;
  return std::ranges::any_of(
      raft::get_members(node.get_log().get_membership()), [&](ServerId member) {
        const raft::Progress* progress = node.find_progress(member);
        return progress != nullptr && node.is_reachable(member) && progress->match_index < index;
      });
}

}  // namespace tetherfs::replication
