#include "replication/log/log_compactor.h"

#include <algorithm>
#include <chrono>

namespace tetherfs::replication {
namespace {

// Replaces ReplicationOptions::max_compaction_delay while the log uses the disk's reserve.
constexpr runtime::Duration kMaxFullDiskDelay = std::chrono::seconds(1);

}  // namespace

void LogCompactor::request_compaction(LogIndex index) {
  // The target stays fixed until it is reached, or the store might never catch up with it.
  if (needs_tick()) return;
  target_index_ = std::min(index, replica_.store.get_applied_position().index);
  // Without a leader, the remaining entries would retain the later segments of all groups.
  if (!needs_tick() && index > target_index_)
    replica_.shard.log.request_relocation(replica_.group, target_index_);
}

void LogCompactor::enforce_retention() {
  const LogIndex applied_index = replica_.store.get_applied_position().index;
  const std::uint64_t retained_count = replica_.shard.options.retained_entry_count;
  if (applied_index - replica_.node.get_log().get_base_index() >= 2 * retained_count) {
    request_compaction(applied_index - retained_count);
  }
}

void LogCompactor::record_reachability_change() {
  retention_end_time_ =
      replica_.shard.loop.get_monotonic_time() + replica_.shard.options.absent_member_retention;
}

// Followers keep the entries too, because one of them may lead when the member returns.
bool LogCompactor::is_needed_by_absent_member(runtime::MonotonicTime now) const {
  const auto is_absent = [&](ServerId member) { return !replica_.node.is_reachable(member); };
  return now < retention_end_time_ && replica_.shard.log.can_retain_entries() &&
         std::ranges::any_of(raft::get_members(replica_.node.get_log().get_membership()),
                             is_absent) &&
         replica_.shard.has_spare_disk_space();
}

bool LogCompactor::needs_tick() const {
  return target_index_ > replica_.node.get_log().get_base_index();
}

void LogCompactor::tick() {
  const runtime::MonotonicTime now = replica_.shard.loop.get_monotonic_time();
  extend_catch_up_period(now);
  if (!needs_tick()) return;
  if (replica_.store.get_durable_position().index < target_index_) {
    replica_.store.request_sync(target_index_);
    return;
  }
  if (is_needed_by_absent_member(now)) {
    postponed_since_.reset();
    return;
  }
  // Reading a corrupt segment for that member would restart this server.
  if (!replica_.shard.log.has_corrupt_segment() && is_needed_by_live_member(target_index_)) {
    if (!postponed_since_) postponed_since_ = now;
    runtime::Duration max_delay = replica_.shard.options.max_compaction_delay;
    if (replica_.shard.log.is_disk_full()) max_delay = std::min(max_delay, kMaxFullDiskDelay);
    if (now - std::max(*postponed_since_, catch_up_end_time_) < max_delay) return;
  }
  postponed_since_.reset();
  replica_.shard.log_batch.compact_log(
      replica_.group, {target_index_, replica_.node.get_log().get_term(target_index_)});
  replica_.node.compact_log(target_index_);
  ++replica_.shard.counters.log_compactions;
}

void LogCompactor::extend_catch_up_period(runtime::MonotonicTime now) {
  // On a full disk, a snapshot holds back only a short log, and none that would take the reserve.
  const storage::WriteAheadLog& log = replica_.shard.log;
  if (log.is_disk_full() && (!log.can_retain_entries() || replica_.shard.is_reserve_in_use())) {
    catch_up_end_time_ = runtime::MonotonicTime::min();
    return;
  }
  const bool is_sending = std::ranges::any_of(snapshot_senders_, [](const auto& sender) {
    return sender.second.find_accepted_index() && !sender.second.is_stalled();
  });
  if (!is_sending) return;
  catch_up_end_time_ = std::max(catch_up_end_time_, now) + 2 * replica_.shard.options.tick_interval;
}

// Returns the index after which a live `member` needs entries. One that waits for a snapshot needs
// none yet.
std::optional<LogIndex> LogCompactor::find_resume_index(ServerId member) const {
  if (const auto sender = snapshot_senders_.find(member); sender != snapshot_senders_.end()) {
    return sender->second.find_accepted_index();
  }
  const raft::Progress* progress = replica_.node.find_progress(member);
  if (progress == nullptr || !replica_.node.is_reachable(member)) return std::nullopt;
  return progress->match_index;
}

bool LogCompactor::is_needed_by_live_member(LogIndex index) const {
  return std::ranges::any_of(
      raft::get_members(replica_.node.get_log().get_membership()),
      [&](ServerId member) { return find_resume_index(member).value_or(index) < index; });
}

}  // namespace tetherfs::replication
