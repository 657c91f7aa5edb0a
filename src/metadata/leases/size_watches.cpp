#include "metadata/leases/size_watches.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/planted_bug.h"
#include "base/request_limits.h"
#include "protocol/conversions.h"
#include "protocol/key_scope.h"
#include "rpc/client_address.h"

namespace tetherfs::metadata {
namespace {

constexpr std::chrono::seconds kPollTimeout{1};
// A RequestId.client is the id of its client plus a small session index.
constexpr std::uint64_t kMaxSessionIndex = std::uint64_t{1} << 32;
// Set in each id that the leader chooses. Clients count theirs from 1.
constexpr std::uint64_t kLeaderWatchIdFlag = std::uint64_t{1} << 63;

// Returns 0 unless `mutation` may change the size of a file.
std::uint64_t get_resized_file(const proto::Mutation& mutation) {
  if (mutation.set_attributes().has_size()) return mutation.set_attributes().object();
  const proto::WriteRequest& write = mutation.write();
  if (write.attribute_changes().has_size()) return write.object();
  return write.extents().empty() || write.keeps_size() ? 0 : write.object();
}

}  // namespace

Task<Result<proto::WatchSizesReply>> SizeWatches::handle_poll(const proto::Request& request) {
  if (is_stopped_) co_return Error::kNotLeader;
  const proto::WatchSizesRequest& poll = request.watch_sizes();
  Watcher* const polling_watcher = record_poll(request);
  if (polling_watcher == nullptr) co_return Error::kOverloaded;
  Watcher& watcher = *polling_watcher;
  const bool is_known = poll.term() == term_ && poll.epoch() == watcher.epoch;
  if (is_known) {
    watcher.changes.erase(watcher.changes.begin(),
                          watcher.changes.upper_bound(poll.received_number()));
  }
  proto::WatchSizesReply reply;
  reply.set_term(term_);
  reply.set_epoch(watcher.epoch);
  for (const std::uint64_t id : poll.ended_watches()) erase_watch(poll.client(), id);
  for (const proto::SizeWatchUpdate& update : poll.updates()) {
    if (!apply_update(watcher, request, update)) reply.add_refused_watches(update.id());
  }
  watcher.changed.notify_all();

  const runtime::MonotonicTime deadline = loop_.get_monotonic_time() + kPollTimeout;
  for (bool can_wait = poll.waits() && is_known; !is_stopped_;) {
    const auto current = watchers_.find(poll.client());
    if (current == watchers_.end() || current->second.epoch != reply.epoch())
      co_return Error::kOverloaded;
    if (!can_wait || !current->second.changes.empty() ||
        current->second.sequence != poll.sequence()) {
      list_changes(current->second, reply);
      add_announcement(request, reply);
      co_return reply;
    }
    can_wait = co_await current->second.changed.wait(deadline);
  }
  co_return Error::kNotLeader;
}

auto SizeWatches::record_poll(const proto::Request& request) -> Watcher* {
  const proto::WatchSizesRequest& poll = request.watch_sizes();
  erase_expired_watchers();
  // Only the changes of the size were queued for its watches, so the client must register them
  // again.
  if (const auto known = watchers_.find(poll.client());
      known != watchers_.end() && !known->second.uses_heartbeats && poll.uses_heartbeats()) {
    erase_watcher(poll.client());
  }
  Watcher& watcher = get_or_add_watcher(poll.client(), poll.first_client());
  if (poll.sequence() < watcher.sequence) return nullptr;
  watcher.sequence = poll.sequence();
  watcher.uses_heartbeats = poll.uses_heartbeats();
  watcher.address = rpc::get_client_address(request);
  watcher.expiry_time =
      loop_.get_monotonic_time() + (poll.uses_heartbeats() ? kSilenceTimeout : kTimeout);
  return &watcher;
}

void SizeWatches::start_watch(const proto::Request& request, proto::Response& response) {
  const proto::StartWatchRequest& start = request.start_watch();
  const proto::Attributes& found = response.query().lookup().attributes();
  if (is_stopped_ || found.type() != to_underlying(ObjectType::kFile)) return;
  const auto file = state_.objects.find(ObjectId{found.id()});
  if (!file || file->is_sealed || file->is_orphan() ||
      file->content_version != protocol::decode(found).content_version) {
    return;
  }
  erase_expired_watchers();
  if (const auto known = watchers_.find(start.client());
      known != watchers_.end() && !known->second.uses_heartbeats) {
    return;
  }
  Watcher& watcher = get_or_add_watcher(start.client(), start.first_client());
  watcher.uses_heartbeats = true;
  watcher.address = rpc::get_client_address(request);
  watcher.expiry_time = loop_.get_monotonic_time() + kSilenceTimeout;
  proto::SizeWatchUpdate update;
  update.set_id(loop_.generate_random() | kLeaderWatchIdFlag);
  update.set_file(found.id());
  update.set_content_version(file->content_version);
  if (!apply_update(watcher, request, update)) return;
  proto::StartWatchReply& reply = *response.mutable_start_watch();
  reply.set_token(start.token());
  reply.set_watch(update.id());
  reply.set_term(term_);
  reply.set_epoch(watcher.epoch);
  reply.set_applied_index(replica_.get_applied_index());
}

void SizeWatches::record_heartbeat(std::uint64_t client, rpc::ClientAddress address) {
  if (const auto entry = watchers_.find(client);
      entry != watchers_.end() && entry->second.uses_heartbeats) {
    entry->second.address = address;
    entry->second.expiry_time = loop_.get_monotonic_time() + kSilenceTimeout;
  }
  erase_expired_watchers();
}

void SizeWatches::add_statuses(const proto::ConfirmSessionsRequest& request,
                               proto::ConfirmSessionsReply& reply) const {
  for (const std::uint64_t client : request.watch_clients()) {
    const auto entry = watchers_.find(client);
    const Watcher* watcher = entry != watchers_.end() ? &entry->second : nullptr;
    const bool needs_poll =
        watcher != nullptr &&
        (!watcher->uses_heartbeats ||
         (!watcher->changes.empty() && !is_planted(PlantedBug::kConfirmationPassesChange)));
    reply.add_watch_statuses(needs_poll ? proto::NEEDS_POLL : proto::CONFIRMED);
    reply.add_watch_epochs(watcher != nullptr ? watcher->epoch : 0);
  }
  LogIndex min_cursor = replica_.get_applied_index();
  for (const LogIndex cursor : request.announcement_cursors()) {
    if (cursor >= announcer_.get_min_cursor()) min_cursor = std::min(min_cursor, cursor);
  }
  const ChangeAnnouncer::Announcement announcement = announcer_.make_announcement(min_cursor);
  reply.set_min_cursor(announcement.min_cursor);
  for (const RecentChanges::Change& change : announcement.changes) {
    reply.add_announced_files(to_underlying(change.file));
    reply.add_announced_indexes(change.index);
  }
}

void SizeWatches::add_announcement(const proto::Request& request,
                                   proto::WatchSizesReply& reply) const {
  const LogIndex cursor = request.watch_sizes().announcement_cursor();
  if (cursor == 0) return;
  const ChangeAnnouncer::Announcement announcement = announcer_.make_announcement(cursor);
  // The files may belong to projects outside the scope of the client's key.
  if (cursor < announcement.min_cursor || cursor > replica_.get_applied_index() ||
      request.has_key_scope()) {
    return reply.mutable_announcement()->set_is_incomplete(true);
  }
  for (const RecentChanges::Change& change : announcement.changes)
    reply.mutable_announcement()->add_files(to_underlying(change.file));
}

void SizeWatches::record_change(RecentChanges::Change change, std::uint64_t request_client) {
  announcer_.record_change(change);
  auto key = armed_watches_.lower_bound({change.file});
  if (key == armed_watches_.end() || key->file != change.file) return;
  const auto file = state_.objects.find(change.file);
  while (file && key != armed_watches_.end() && key->file == change.file) {
    Watcher& watcher = watchers_.at(key->client);
    const Watch& watch = watcher.watches.at(key->id);
    const bool is_queued = watcher.uses_heartbeats &&
                           request_client - watcher.first_client > kMaxSessionIndex &&
                           watch.acknowledged_version != file->content_version;
    if (is_queued) queue_change(watcher, key->id);
    key = is_queued && watch.is_idle ? armed_watches_.erase(key) : std::next(key);
  }
}

// An unarmed watch already has a change that no reply has listed.
void SizeWatches::record_orphan(RecentChanges::Change change) {
  announcer_.record_change(change);
  for (auto key = armed_watches_.lower_bound({change.file});
       key != armed_watches_.end() && key->file == change.file; ++key) {
    Watcher& watcher = watchers_.at(key->client);
    if (watcher.uses_heartbeats) queue_change(watcher, key->id);
  }
}

Task<void> SizeWatches::notify_watchers(const proto::Request& request,
                                        const proto::MutationReply& reply) {
  const ObjectId file{get_resized_file(request.mutation())};
  if (file == ObjectId{}) co_return;
  const std::uint64_t version = protocol::decode(reply.attributes()).content_version;
  const std::uint64_t first_client = request.size_lease().first_client();
  const runtime::MonotonicTime max_deadline = loop_.get_monotonic_time() + kTimeout;
  // A later round finds the watches with which a successor has replaced those of an earlier one.
  while (!is_stopped_) {
    const std::vector<WatchKey> keys = report_change(file, version, first_client);
    if (keys.empty()) co_return;
    for (const WatchKey& key : keys) {
      while (const auto deadline = find_deadline(key, version)) {
        if (loop_.get_monotonic_time() >= *deadline) {
          erase_watcher(key.client);
        } else if (loop_.get_monotonic_time() >= max_deadline) {
          co_return;
        } else {
          co_await watchers_.at(key.client).changed.wait(std::min(*deadline, max_deadline));
        }
      }
    }
  }
}

auto SizeWatches::report_change(ObjectId file, std::uint64_t version, std::uint64_t first_client)
    -> std::vector<WatchKey> {
  std::vector<WatchKey> keys;
  for (auto key = armed_watches_.lower_bound({file});
       key != armed_watches_.end() && key->file == file; ++key) {
    Watcher& watcher = watchers_.at(key->client);
    const Watch& watch = watcher.watches.at(key->id);
    if (watcher.first_client == first_client || watch.is_idle ||
        watch.acknowledged_version >= version) {
      continue;
    }
    if (watch.required_version < version) {
      require_acknowledgement(watcher, key->id, version);
      send_notification(watcher, key->id);
    }
    keys.push_back(*key);
  }
  return keys;
}

auto SizeWatches::get_or_add_watcher(std::uint64_t client, std::uint64_t first_client) -> Watcher& {
  if (const auto known = watchers_.find(client); known != watchers_.end()) return known->second;
  if (const auto predecessor = clients_.find(first_client); predecessor != clients_.end())
    erase_watcher(predecessor->second);
  clients_.emplace(first_client, client);
  return watchers_
      .emplace(client, Watcher{runtime::Notifier(loop_), client, ++last_number_, first_client})
      .first->second;
}

void SizeWatches::stop() {
  is_stopped_ = true;
  for (auto& [client, watcher] : watchers_) {
    watcher.changed.notify_all();
    send_notification(watcher, std::nullopt);
  }
}

bool SizeWatches::apply_update(Watcher& watcher, const proto::Request& request,
                               const proto::SizeWatchUpdate& update) {
  const std::uint64_t version = update.content_version();
  const bool is_idle = update.is_idle() && watcher.uses_heartbeats;
  if (const auto entry = watcher.watches.find(update.id()); entry != watcher.watches.end()) {
    Watch& watch = entry->second;
    if (std::exchange(watch.acknowledged_version, version) < version ||
        (watch.is_idle && !is_idle)) {
      watch.deadline = loop_.get_monotonic_time() + kTimeout;
    }
    watch.is_idle = is_idle;
    armed_watches_.insert({watch.file, watcher.client, update.id()});
    if (!watcher.changes.contains(watch.change_number)) return true;
    // A notification has delivered the change.
    if (const auto file = state_.objects.find(watch.file);
        file && file->content_version == version && !file->is_orphan()) {
      watcher.changes.erase(watch.change_number);
    }
    return true;
  }
  if (watch_count_ == shard_.options.max_size_watch_count) return false;
  const auto file = state_.objects.find(ObjectId{update.file()});
  if (!file || !protocol::is_in_scope(request.key_scope(), file->project)) return false;
  // A forced recovery can restore an earlier version.
  watcher.watches[update.id()] = {
      .file = file->id,
      .acknowledged_version = version <= file->content_version ? version : 0,
      .is_idle = is_idle};
  ++watch_count_;
  armed_watches_.insert({file->id, watcher.client, update.id()});
  if (version != file->content_version) {
    require_acknowledgement(watcher, update.id(), file->content_version);
  } else if (file->is_orphan() && watcher.uses_heartbeats) {
    queue_change(watcher, update.id());
  }
  return true;
}

void SizeWatches::queue_change(Watcher& watcher, std::uint64_t id) {
  Watch& watch = watcher.watches.at(id);
  watcher.changes.erase(std::exchange(watch.change_number, ++last_number_));
  watcher.changes.emplace(watch.change_number, id);
  watcher.changed.notify_all();
}

void SizeWatches::require_acknowledgement(Watcher& watcher, std::uint64_t id,
                                          std::uint64_t version) {
  Watch& watch = watcher.watches.at(id);
  if (watch.acknowledged_version >= watch.required_version)
    watch.deadline = loop_.get_monotonic_time() + kTimeout;
  watch.required_version = version;
  queue_change(watcher, id);
}

void SizeWatches::encode_change(const Watcher& watcher, std::uint64_t id,
                                proto::SizeChange& change) const {
  const Watch& watch = watcher.watches.at(id);
  const auto file = state_.objects.find(watch.file);
  change.set_watch(id);
  change.set_size(file ? file->size : 0);
  change.set_is_orphan(!file || file->is_orphan());
  change.set_content_version(file ? file->content_version
                                  : std::max(watch.required_version, watch.acknowledged_version));
}

void SizeWatches::list_changes(Watcher& watcher, proto::WatchSizesReply& reply) {
  for (const auto& [number, id] : watcher.changes) {
    if (std::cmp_equal(reply.changes_size(), kMaxOpenReportBatch)) return;
    encode_change(watcher, id, *reply.add_changes());
    reply.set_change_number(number);
    armed_watches_.insert({watcher.watches.at(id).file, watcher.client, id});
  }
  reply.set_applied_index(replica_.get_applied_index());
}

void SizeWatches::send_notification(const Watcher& watcher, std::optional<std::uint64_t> id) const {
  if (!watcher.uses_heartbeats || watcher.watches.empty()) return;
  proto::SessionNotification notification;
  notification.set_partition(to_underlying(state_.partition));
  notification.set_watch_client(watcher.client);
  proto::WatchSizesReply& watches = *notification.mutable_watches();
  watches.set_term(term_);
  watches.set_epoch(watcher.epoch);
  if (id) encode_change(watcher, *id, *watches.add_changes());
  shard_.notification_sender.send_notification(watcher.address, notification.SerializeAsString());
}

std::optional<runtime::MonotonicTime> SizeWatches::find_deadline(const WatchKey& key,
                                                                 std::uint64_t version) const {
  if (is_stopped_ || !armed_watches_.contains(key)) return std::nullopt;
  const Watcher& watcher = watchers_.at(key.client);
  const Watch& watch = watcher.watches.at(key.id);
  if (watch.is_idle || watch.acknowledged_version >= version) return std::nullopt;
  return std::min(watch.deadline, watcher.expiry_time);
}

void SizeWatches::erase_watch(std::uint64_t client, std::uint64_t id) {
  Watcher& watcher = watchers_.at(client);
  const auto watch = watcher.watches.extract(id);
  if (!watch) return;
  --watch_count_;
  watcher.changes.erase(watch.mapped().change_number);
  armed_watches_.erase({watch.mapped().file, client, id});
}

// The next epoch tells the client that it may have missed a change.
void SizeWatches::erase_watcher(std::uint64_t client) {
  const auto entry = watchers_.extract(client);
  watch_count_ -= entry.mapped().watches.size();
  for (const auto& [id, watch] : entry.mapped().watches)
    armed_watches_.erase({watch.file, client, id});
  clients_.erase(entry.mapped().first_client);
  entry.mapped().changed.notify_all();
}

void SizeWatches::erase_expired_watchers() {
  const runtime::MonotonicTime now = loop_.get_monotonic_time();
  if (now < next_expiry_check_time_) return;
  next_expiry_check_time_ = now + kPollTimeout;
  for (auto entry = watchers_.begin(); entry != watchers_.end();) {
    const auto& [client, watcher] = *entry++;
    const bool is_retained = watcher.uses_heartbeats && !watcher.watches.empty();
    if (watcher.expiry_time <= (is_retained ? now - kSilentRetention : now)) erase_watcher(client);
  }
}

}  // namespace tetherfs::metadata
