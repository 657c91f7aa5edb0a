// The parts of SizeWatchClient that follow heartbeats, notifications and leader changes.
#include <algorithm>
#include <utility>
#include <vector>

#include "base/probe.h"
#include "client/cache/size_watch_client.h"
#include "client/session.h"
#include "protocol/session.h"

namespace tetherfs::client {
namespace {

// After a leader change, a watch that was used within this time is registered again at once.
constexpr std::chrono::seconds kRecentUseDuration{10};
// Limits the partitions in which one heartbeat makes the client register all its watches again.
constexpr int kMaxGapsPerHeartbeat = 8;
// Limits the failed polls that one heartbeat repeats, because their leaders have answered it.
constexpr int kMaxRetriesPerHeartbeat = 8;
// A partition whose poll is in progress is unreachable after this long without contact.
constexpr std::chrono::seconds kMaxContactInterval{5};
// After this many announced files, a registration of the inherited watches is cheaper than more.
constexpr std::size_t kMaxAnnouncedCount = 65536;

}  // namespace

HeartbeatClient::ReplyHandler SizeWatchClient::add_state(proto::SessionHeartbeatRequest& request) {
  request.set_client(session_.get_instance_id());
  for (auto& [id, partition] : partitions_) {
    if (partition.entries.empty() || (request.is_urgent() && is_unreachable(partition))) continue;
    request.add_watch_partitions(to_underlying(id));
    request.add_announcement_cursors(partition.inherited_ids.empty() ? 0 : partition.cursor);
  }
  poll_unconfirmed_partitions();
  return [this, sequence = ++last_sequence_](const HeartbeatClient::Exchange& exchange) {
    apply_heartbeat(exchange, sequence);
  };
}

void SizeWatchClient::poll_unconfirmed_partitions() {
  const runtime::MonotonicTime now = session_.get_loop().get_monotonic_time();
  const runtime::MonotonicTime min_contact_time =
      now - HeartbeatClient::kMaxUnconfirmedIntervals * protocol::kHeartbeatInterval;
  std::vector<std::pair<runtime::MonotonicTime, GroupId>> candidates;
  for (const auto& [id, partition] : partitions_) {
    if (!partition.entries.empty() && !partition.is_polling &&
        partition.contact_time <= min_contact_time) {
      candidates.emplace_back(partition.contact_time, id);
    }
  }
  std::ranges::sort(candidates);
  for (const auto& [contact_time, id] : candidates) {
    if (!unconfirmed_budget_.try_acquire_token(now)) return;
    hit_probe<"session.unconfirmed_watches_polled">();
    Partition& partition = partitions_.at(id);
    partition.has_unconfirmed_token = true;
    request_answer(partition);
  }
}

void SizeWatchClient::apply_heartbeat(const HeartbeatClient::Exchange& exchange,
                                      std::uint64_t sequence) {
  const proto::SessionHeartbeatReply& reply = exchange.reply;
  int gap_count = 0;
  int retry_count = 0;
  for (int index = 0; index < reply.watch_statuses_size(); ++index) {
    Partition& partition = partitions_.at(GroupId{exchange.request.watch_partitions(index)});
    const Term term = reply.watch_terms(index);
    if (reply.watch_statuses(index) != proto::UNCONFIRMED && partition.has_failed_poll &&
        ++retry_count <= kMaxRetriesPerHeartbeat) {
      partition.has_failed_poll = false;
      partition.changed.notify_all();
    }
    // The first poll is still in progress if the partition has no term.
    if (reply.watch_statuses(index) == proto::UNCONFIRMED || partition.term == 0 ||
        term < partition.term) {
      continue;
    }
    partition.contact_time = std::max(partition.contact_time, exchange.send_time);
    if (term > partition.term || partition.recovery_version != session_.get_recovery_version())
      change_epoch(partition, term, /*epoch=*/0, last_sequence_ + 1);
    const auto entry = reply.announcements().find(to_underlying(partition.id));
    const proto::ChangeAnnouncement& announcement =
        entry != reply.announcements().end() ? entry->second
                                             : proto::ChangeAnnouncement::default_instance();
    if (reply.watch_epochs(index) != partition.epoch || announcement.is_incomplete()) {
      if (++gap_count <= kMaxGapsPerHeartbeat) request_answer(partition);
    } else if (reply.watch_statuses(index) != proto::CONFIRMED) {
      hit_probe<"session.flagged_watches_polled">();
      request_answer(partition);
    } else {
      apply_confirmation(partition, {sequence, exchange.send_time,
                                     exchange.request.announcement_cursors(index) != 0,
                                     reply.applied_indexes(index), announcement});
    }
  }
}

void SizeWatchClient::handle_notification(const proto::SessionNotification& notification) {
  const auto position = partitions_.find(GroupId{notification.partition()});
  if (!notification.has_watches() || notification.watch_client() != session_.get_instance_id() ||
      position == partitions_.end()) {
    return;
  }
  Partition& partition = position->second;
  const proto::WatchSizesReply& watches = notification.watches();
  if (watches.changes().empty()) {
    ++partition.invalidation_count;
    if (is_recent_use(partition.use_time) || !partition.gap_detector_ids.empty())
      request_answer(partition);
  } else if (watches.term() != partition.term || watches.epoch() != partition.epoch) {
    for (const proto::SizeChange& change : watches.changes()) {
      if (!partition.entries.contains(change.watch())) end_unknown_watch(partition, change.watch());
    }
    request_answer(partition);
  } else {
    for (const proto::SizeChange& change : watches.changes()) {
      // A notification may be overtaken by a later change.
      const auto entry = partition.entries.find(change.watch());
      if (entry == partition.entries.end() ||
          change.content_version() >= entry->second->file.content_version) {
        receive_change(partition, change);
      }
    }
  }
}

void SizeWatchClient::change_epoch(Partition& partition, Term term, std::uint64_t epoch,
                                   std::uint64_t sequence) {
  // A forced recovery may have replaced the log to which the cursor refers.
  const std::uint64_t recovery_version = session_.get_recovery_version();
  if (std::exchange(partition.recovery_version, recovery_version) != recovery_version ||
      term < partition.term) {
    partition.cursor = 0;
  }
  const bool can_inherit = partition.cursor != 0 && term > partition.term;
  partition.term = term;
  partition.epoch = epoch;
  partition.change_number = 0;
  partition.announced_count = 0;
  for (const auto& [id, entry] : partition.entries) {
    if (entry->state == State::kInherited && partition.cursor != 0) continue;
    if (can_inherit && entry->state == State::kRegistered && !entry->detects_gaps &&
        !is_recent_use(entry->use_time)) {
      hit_probe<"session.watch_inherited">();
      entry->is_idle = true;
      set_state(partition, *entry, State::kInherited);
      continue;
    }
    set_state(partition, *entry, State::kUnregistered);
    ++entry->gap_count;
    partition.pending_updates.try_emplace(id, sequence);
  }
  if (!partition.pending_updates.empty()) start_polling(partition);
}

void SizeWatchClient::apply_confirmation(Partition& partition, const Confirmation& confirmation) {
  auto& inherited_ids = partition.inherited_ids;
  if (!inherited_ids.empty() && !confirmation.has_requested_announcement) return;
  const auto register_again = [&](std::uint64_t id) {
    set_state(partition, *partition.entries.at(id), State::kUnregistered);
    schedule_update(partition, id);
  };
  partition.announced_count += confirmation.announcement.files_size();
  if (confirmation.announcement.is_incomplete() || partition.announced_count > kMaxAnnouncedCount) {
    while (!inherited_ids.empty()) register_again(inherited_ids.begin()->second);
  }
  for (const std::uint64_t file : confirmation.announcement.files()) {
    while (true) {
      const auto entry = inherited_ids.lower_bound({ObjectId{file}, 0});
      if (entry == inherited_ids.end() || entry->first != ObjectId{file}) break;
      hit_probe<"session.watched_file_announced">();
      register_again(entry->second);
    }
  }
  partition.cursor = std::max(partition.cursor, confirmation.applied_index);
  partition.confirmed_sequence = std::max(partition.confirmed_sequence, confirmation.sequence);
  partition.confirmation_time = std::max(partition.confirmation_time, confirmation.send_time);
  partition.changed.notify_all();
}

absl::flat_hash_set<ObjectId> SizeWatchClient::list_named_files(
    runtime::MonotonicTime min_time) const {
  absl::flat_hash_set<ObjectId> files;
  for (const auto& [partition_id, partition] : partitions_) {
    if (partition.confirmation_time < min_time) continue;
    for (const auto& [id, entry] : partition.entries) {
      if ((entry->state == State::kRegistered || entry->state == State::kInherited) &&
          !entry->is_orphan) {
        files.insert(entry->file.id);
      }
    }
  }
  return files;
}

bool SizeWatchClient::is_recent_use(runtime::MonotonicTime use_time) const {
  return use_time > session_.get_loop().get_monotonic_time() - kRecentUseDuration;
}

bool SizeWatchClient::is_unreachable(const Partition& partition) const {
  return partition.is_polling && partition.term != 0 &&
         partition.contact_time + kMaxContactInterval <= session_.get_loop().get_monotonic_time();
}

Task<std::vector<ObjectId>> SizeWatchClient::confirm_watches(runtime::MonotonicTime deadline) {
  const std::uint64_t start_sequence = last_sequence_;
  proto::SessionHeartbeatRequest request;
  request.set_is_urgent(true);
  HeartbeatClient::ReplyHandler handler = add_state(request);
  // The poll of a single partition is faster.
  if (request.watch_partitions_size() > 1)
    co_await heartbeats_.send_heartbeat(std::move(request), std::move(handler));
  const auto is_confirmed = [&](const Partition& partition) {
    return partition.entries.empty() || partition.confirmed_sequence > start_sequence;
  };
  for (auto& [id, partition] : partitions_) {
    if (!is_confirmed(partition) && !partition.is_polling) request_answer(partition);
  }
  std::vector<ObjectId> files;
  for (auto& [partition_id, partition] : partitions_) {
    while (!is_confirmed(partition) && !is_unreachable(partition)) {
      if (!needs_poll(partition)) request_answer(partition);
      mark_urgent(partition);
      if (!co_await partition.changed.wait(deadline)) break;
    }
  }
  for (const auto& [partition_id, partition] : partitions_) {
    if (!is_confirmed(partition)) {
      for (const auto& [id, entry] : partition.entries) files.push_back(entry->file.id);
      continue;
    }
    for (const auto& [id, sequence] : partition.pending_updates) {
      const auto entry = partition.entries.find(id);
      if (entry != partition.entries.end() && entry->second->state == State::kUnregistered)
        files.push_back(entry->second->file.id);
    }
    for (const std::uint64_t id : partition.refused_ids)
      files.push_back(partition.entries.at(id)->file.id);
  }
  for (const auto& [key, entry] : deferred_entries_) files.push_back(key.first);
  co_return files;
}

}  // namespace tetherfs::client
