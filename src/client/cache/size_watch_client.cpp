#include "client/cache/size_watch_client.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "base/request_limits.h"
#include "client/session.h"

namespace tetherfs::client {
namespace {

// The leader answers after 1 s, and ends the watch after 3 s.
constexpr std::chrono::seconds kPollTimeout{2};
constexpr std::chrono::milliseconds kRetryDelay{100};
constexpr std::chrono::milliseconds kEndTimeout{500};
// A refresh may wait for a change of its own mount, which may wait for another mount's refresh.
constexpr std::chrono::milliseconds kRefreshTimeout{500};
// For how long a grant stands in for a watch. Its lease must then have kRenewalMargin left.
constexpr std::chrono::milliseconds kMaxDeferral{20};
// Each poll repeats the updates that no reply has confirmed, so one with more does not wait.
constexpr std::size_t kMaxWaitingUpdateCount = 16;

}  // namespace

class SizeWatchClient::Watch final : public SizeWatch {
 public:
  Watch(SizeWatchClient& owner, EntryPointer entry) : owner_(owner), entry_(std::move(entry)) {}
  Watch(const Watch&) = delete;
  Watch& operator=(const Watch&) = delete;
  ~Watch() override { owner_.remove_entry(*entry_); }

  void start(Options options) override {
    entry_->applied_version = options.content_version;
    entry_->detects_gaps = options.detects_gaps;
    if (!options.may_use_grant || !try_defer()) owner_.register_entry(entry_);
  }

  Task<void> wait_for_start(runtime::MonotonicTime deadline) override {
    while (!entry_->is_started && co_await partition_.changed.wait(deadline)) continue;
  }

  Task<bool> confirm_continuity(runtime::MonotonicTime deadline) override {
    const std::uint64_t sequence = owner_.request_answer(partition_);
    while (partition_.answered_sequence < sequence || entry_->state == State::kUnregistered ||
           (entry_->has_gap() && entry_->refresh_count > 0)) {
      if (!co_await partition_.changed.wait(deadline)) co_return false;
    }
    co_return entry_->state == State::kRegistered && !entry_->has_gap();
  }

 private:
  bool try_defer() {
    const ObjectId file = entry_->file.id;
    const Credentials caller;
    const auto grant = CacheView(owner_.leases_.get_cache(), caller).find_attributes(file);
    if (!grant || grant->value.content_version != entry_->applied_version) return false;
    const runtime::MonotonicTime now = owner_.session_.get_loop().get_monotonic_time();
    if (grant->expiry - kRenewalMargin <= now) return false;
    entry_->is_started = true;
    owner_.deferred_entries_.emplace(std::pair(file, entry_->id), entry_);
    deferral_timer_.start_at(std::min(now + kMaxDeferral, grant->expiry - kRenewalMargin),
                             [this] { owner_.register_entry(entry_); });
    return true;
  }

  SizeWatchClient& owner_;
  const EntryPointer entry_;
  Partition& partition_ = owner_.get_partition_state(entry_->file.id);
  runtime::Timer deferral_timer_{owner_.session_.get_loop()};
};

SizeWatchClient::SizeWatchClient(Session& session, LeaseClient& leases)
    : session_(session), leases_(leases) {
  leases_.set_grant_end_handler(std::bind_front(&SizeWatchClient::register_deferred_entries, this));
}

SizeWatchClient::~SizeWatchClient() { leases_.set_grant_end_handler(nullptr); }

std::unique_ptr<SizeWatch> SizeWatchClient::add_watch(ObjectId file, SizeWatch::Refresh refresh) {
  return std::make_unique<Watch>(
      *this, std::make_shared<Entry>(Entry{++entry_count_, {.id = file}, std::move(refresh)}));
}

Task<void> SizeWatchClient::wait_for_ended_watches() {
  const runtime::MonotonicTime deadline = session_.get_loop().get_monotonic_time() + kEndTimeout;
  for (auto& [id, partition] : partitions_) {
    while (partition.entries.empty() && !partition.pending_updates.empty()) {
      if (!co_await partition.changed.wait(deadline)) co_return;
    }
  }
}

auto SizeWatchClient::get_partition_state(ObjectId file) -> Partition& {
  const GroupId id = get_partition(file);
  return partitions_.try_emplace(id, Partition{id, Notifier(session_.get_loop())}).first->second;
}

void SizeWatchClient::schedule_update(Partition& partition, std::uint64_t id) {
  partition.pending_updates[id] = partition.update_sequence = last_sequence_ + 1;
  partition.changed.notify_all();
  if (!std::exchange(partition.is_polling, true)) scope_.spawn(poll_partition(partition));
}

std::uint64_t SizeWatchClient::request_answer(Partition& partition) const {
  partition.required_sequence = partition.update_sequence = last_sequence_ + 1;
  partition.changed.notify_all();
  return partition.required_sequence;
}

void SizeWatchClient::register_entry(const EntryPointer& entry) {
  Partition& partition = get_partition_state(entry->file.id);
  if (!partition.entries.emplace(entry->id, entry).second) return;
  if (entry->detects_gaps) partition.gap_detector_ids.insert(entry->id);
  request_answer(partition);
  schedule_update(partition, entry->id);
}

// Returns whether the recall of `file` must wait for a poll. The change could otherwise return
// before the leader has the watch.
bool SizeWatchClient::register_deferred_entries(ObjectId file) {
  auto entry = deferred_entries_.lower_bound({file, 0});
  if (entry == deferred_entries_.end() || entry->first.first != file) return false;
  for (; entry != deferred_entries_.end() && entry->first.first == file; ++entry)
    register_entry(entry->second);
  Partition& partition = get_partition_state(file);
  partition.recall_sequence = request_answer(partition);
  return true;
}

void SizeWatchClient::remove_entry(Entry& entry) {
  entry.refresh = nullptr;
  deferred_entries_.erase({entry.file.id, entry.id});
  Partition& partition = get_partition_state(entry.file.id);
  partition.gap_detector_ids.erase(entry.id);
  if (partition.entries.erase(entry.id) > 0) schedule_update(partition, entry.id);
}

Task<void> SizeWatchClient::poll_partition(Partition& partition) {
  // Lets the creator of the first watch request its confirmation.
  co_await runtime::sleep_for(session_.get_loop(), {});
  while (!partition.entries.empty() || !partition.pending_updates.empty()) {
    const proto::Request request = make_poll(partition);
    const proto::WatchSizesRequest& poll = request.watch_sizes();
    std::optional<Result<proto::Response>> response;
    runtime::TaskScope call;
    call.spawn(send_poll(partition, request, response));
    while (!response && !(poll.waits() && partition.update_sequence > poll.sequence()))
      co_await partition.changed.wait();
    if (!response) continue;
    if (*response) apply_reply(partition, poll, (*response)->watch_sizes());
    if (poll.sequence() >= partition.recall_sequence) leases_.resume_acknowledgements(partition.id);
    if (*response) continue;
    // The leader ends them by itself.
    if (partition.entries.empty()) partition.pending_updates.clear();
    co_await runtime::sleep_for(session_.get_loop(), kRetryDelay);
  }
  leases_.resume_acknowledgements(partition.id);
  partition.is_polling = false;
}

proto::Request SizeWatchClient::make_poll(const Partition& partition) {
  proto::Request request;
  proto::WatchSizesRequest& poll = *request.mutable_watch_sizes();
  poll.set_client(session_.get_instance_id());
  poll.set_first_client(session_.get_client_id());
  poll.set_sequence(++last_sequence_);
  poll.set_waits(partition.answered_sequence >= partition.required_sequence &&
                 !partition.entries.empty() &&
                 partition.pending_updates.size() <= kMaxWaitingUpdateCount);
  poll.set_term(partition.last_reply.term());
  poll.set_epoch(partition.last_reply.epoch());
  poll.set_received_number(partition.last_reply.change_number());
  for (std::size_t count = 0; const auto& [id, sequence] : partition.pending_updates) {
    if (++count > kMaxOpenReportBatch) break;
    const auto entry = partition.entries.find(id);
    if (entry == partition.entries.end()) {
      poll.add_ended_watches(id);
      continue;
    }
    proto::SizeWatchUpdate& update = *poll.add_updates();
    update.set_id(id);
    update.set_file(to_underlying(entry->second->file.id));
    update.set_content_version(entry->second->applied_version);
    if (entry->second->state == State::kUnregistered) poll.set_waits(false);
  }
  return request;
}

Task<void> SizeWatchClient::send_poll(Partition& partition, proto::Request request,
                                      std::optional<Result<proto::Response>>& response) {
  response = co_await session_.send_request(
      partition.id, std::move(request), session_.get_loop().get_monotonic_time() + kPollTimeout);
  partition.changed.notify_all();
}

void SizeWatchClient::apply_reply(Partition& partition, const proto::WatchSizesRequest& poll,
                                  const proto::WatchSizesReply& reply) {
  if (reply.term() != poll.term() || reply.epoch() != poll.epoch()) {
    for (const auto& [id, entry] : partition.entries) {
      entry->state = State::kUnregistered;
      ++entry->gap_count;
      partition.pending_updates.try_emplace(id, poll.sequence());
    }
  }
  partition.last_reply.set_term(reply.term());
  partition.last_reply.set_epoch(reply.epoch());
  partition.last_reply.set_change_number(reply.change_number());
  for (const proto::SizeChange& change : reply.changes()) {
    const auto entry = partition.entries.find(change.watch());
    if (entry == partition.entries.end()) {
      schedule_update(partition, change.watch());
      continue;
    }
    entry->second->file.size = change.size();
    entry->second->file.content_version = change.content_version();
    scope_.spawn(apply_change(partition, entry->second));
  }
  record_registrations(partition, poll, reply);
  for (const std::uint64_t id : partition.gap_detector_ids) {
    const EntryPointer& entry = partition.entries.at(id);
    if (entry->state == State::kRegistered && entry->has_gap() && entry->refresh_count == 0)
      scope_.spawn(run_refresh(partition, entry, runtime::Promise<bool>(session_.get_loop())));
  }
  if (!poll.waits()) partition.answered_sequence = poll.sequence();
  partition.changed.notify_all();
}

void SizeWatchClient::record_registrations(Partition& partition,
                                           const proto::WatchSizesRequest& poll,
                                           const proto::WatchSizesReply& reply) {
  const auto confirm_update = [&](std::uint64_t id) {
    const auto update = partition.pending_updates.find(id);
    if (update != partition.pending_updates.end() && update->second <= poll.sequence())
      partition.pending_updates.erase(update);
  };
  const auto set_state = [&](std::uint64_t id, State state) {
    const auto position = partition.entries.find(id);
    if (position == partition.entries.end()) return;
    Entry& entry = *position->second;
    entry.state = state;
    entry.is_started |= entry.refresh_count == 0;
    deferred_entries_.erase({entry.file.id, id});
  };
  for (const std::uint64_t id : poll.ended_watches()) confirm_update(id);
  for (const proto::SizeWatchUpdate& update : poll.updates()) {
    confirm_update(update.id());
    set_state(update.id(), State::kRegistered);
  }
  for (const std::uint64_t id : reply.refused_watches()) set_state(id, State::kRefused);
}

Task<void> SizeWatchClient::apply_change(Partition& partition, EntryPointer entry) {
  const std::uint64_t version = entry->file.content_version;
  // A forced recovery can restore an earlier version.
  entry->applied_version = std::min(entry->applied_version, version);
  const runtime::Promise<bool> finished(session_.get_loop());
  runtime::Timer timeout(session_.get_loop());
  timeout.start_after(kRefreshTimeout, [finished] { finished.set_value(false); });
  scope_.spawn(run_refresh(partition, entry, finished));
  if (!co_await finished.get_future()) ++entry->gap_count;
  entry->applied_version = std::max(entry->applied_version, version);
  entry->is_started = true;
  if (entry->refresh) schedule_update(partition, entry->id);
}

Task<void> SizeWatchClient::run_refresh(Partition& partition, EntryPointer entry,
                                        runtime::Promise<bool> finished) {
  const std::uint64_t gap_count = entry->gap_count;
  ++entry->refresh_count;
  if (co_await entry->refresh(entry->file, entry->has_gap())) {
    entry->refreshed_gap_count = std::max(entry->refreshed_gap_count, gap_count);
  } else {
    ++entry->gap_count;
  }
  --entry->refresh_count;
  finished.set_value(true);
  partition.changed.notify_all();
}

}  // namespace tetherfs::client
