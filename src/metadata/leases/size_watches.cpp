#include "metadata/leases/size_watches.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/request_limits.h"
#include "protocol/conversions.h"
#include "protocol/key_scope.h"

namespace tetherfs::metadata {
namespace {

constexpr std::chrono::seconds kPollTimeout{1};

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
  erase_expired_watchers();
  const auto [entry, is_new] =
      watchers_.try_emplace(poll.client(), Watcher{runtime::Notifier(loop_)});
  Watcher& watcher = entry->second;
  if (poll.sequence() < watcher.sequence) co_return Error::kOverloaded;
  if (is_new) {
    watcher.epoch = ++last_number_;
    watcher.first_client = poll.first_client();
    replace_predecessor(poll);
  }
  watcher.sequence = poll.sequence();
  watcher.expiry_time = loop_.get_monotonic_time() + kTimeout;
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
      co_return reply;
    }
    can_wait = co_await current->second.changed.wait(deadline);
  }
  co_return Error::kNotLeader;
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
  for (auto key = watches_by_file_.lower_bound({file});
       key != watches_by_file_.end() && key->file == file; ++key) {
    Watcher& watcher = watchers_.at(key->client);
    const Watch& watch = watcher.watches.at(key->id);
    if (watcher.first_client == first_client || watch.acknowledged_version >= version) continue;
    if (watch.required_version < version) record_change(watcher, key->id, version);
    keys.push_back(*key);
  }
  return keys;
}

void SizeWatches::replace_predecessor(const proto::WatchSizesRequest& poll) {
  if (const auto entry = clients_.find(poll.first_client()); entry != clients_.end())
    erase_watcher(entry->second);
  clients_.emplace(poll.first_client(), poll.client());
}

void SizeWatches::stop() {
  is_stopped_ = true;
  for (auto& [client, watcher] : watchers_) watcher.changed.notify_all();
}

bool SizeWatches::apply_update(Watcher& watcher, const proto::Request& request,
                               const proto::SizeWatchUpdate& update) {
  const std::uint64_t version = update.content_version();
  if (const auto entry = watcher.watches.find(update.id()); entry != watcher.watches.end()) {
    if (std::exchange(entry->second.acknowledged_version, version) < version)
      entry->second.deadline = loop_.get_monotonic_time() + kTimeout;
    return true;
  }
  if (watches_by_file_.size() == max_watch_count_) return false;
  const auto file = state_.objects.find(ObjectId{update.file()});
  if (!file || !protocol::is_in_scope(request.key_scope(), file->project)) return false;
  // A forced recovery can restore an earlier version.
  watcher.watches[update.id()] = {file->id, version <= file->content_version ? version : 0};
  watches_by_file_.insert({file->id, request.watch_sizes().client(), update.id()});
  if (version != file->content_version) record_change(watcher, update.id(), file->content_version);
  return true;
}

void SizeWatches::record_change(Watcher& watcher, std::uint64_t id, std::uint64_t version) {
  Watch& watch = watcher.watches.at(id);
  if (watch.acknowledged_version >= watch.required_version)
    watch.deadline = loop_.get_monotonic_time() + kTimeout;
  watch.required_version = version;
  watcher.changes.erase(std::exchange(watch.change_number, ++last_number_));
  watcher.changes.emplace(watch.change_number, id);
  watcher.changed.notify_all();
}

void SizeWatches::list_changes(const Watcher& watcher, proto::WatchSizesReply& reply) const {
  for (const auto& [number, id] : watcher.changes) {
    if (std::cmp_equal(reply.changes_size(), kMaxOpenReportBatch)) break;
    const Watch& watch = watcher.watches.at(id);
    const auto file = state_.objects.find(watch.file);
    proto::SizeChange& change = *reply.add_changes();
    change.set_watch(id);
    change.set_size(file ? file->size : 0);
    change.set_content_version(file ? file->content_version : watch.required_version);
    reply.set_change_number(number);
  }
}

std::optional<runtime::MonotonicTime> SizeWatches::find_deadline(const WatchKey& key,
                                                                 std::uint64_t version) const {
  if (is_stopped_ || !watches_by_file_.contains(key)) return std::nullopt;
  const Watcher& watcher = watchers_.at(key.client);
  const Watch& watch = watcher.watches.at(key.id);
  if (watch.acknowledged_version >= version) return std::nullopt;
  return std::min(watch.deadline, watcher.expiry_time);
}

void SizeWatches::erase_watch(std::uint64_t client, std::uint64_t id) {
  Watcher& watcher = watchers_.at(client);
  const auto watch = watcher.watches.extract(id);
  if (!watch) return;
  watcher.changes.erase(watch.mapped().change_number);
  watches_by_file_.erase({watch.mapped().file, client, id});
}

// The next epoch tells the client that it may have missed a change.
void SizeWatches::erase_watcher(std::uint64_t client) {
  const auto entry = watchers_.extract(client);
  for (const auto& [id, watch] : entry.mapped().watches)
    watches_by_file_.erase({watch.file, client, id});
  clients_.erase(entry.mapped().first_client);
  entry.mapped().changed.notify_all();
}

void SizeWatches::erase_expired_watchers() {
  const runtime::MonotonicTime now = loop_.get_monotonic_time();
  if (now < next_expiry_check_time_) return;
  next_expiry_check_time_ = now + kPollTimeout;
  for (auto entry = watchers_.begin(); entry != watchers_.end();) {
    const auto& [client, watcher] = *entry++;
    if (watcher.expiry_time <= now) erase_watcher(client);
  }
}

}  // namespace tetherfs::metadata
