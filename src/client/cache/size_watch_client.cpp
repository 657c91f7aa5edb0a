#include "client/cache/size_watch_client.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "base/planted_bug.h"
#include "base/probe.h"
#include "base/request_limits.h"
#include "client/session.h"
#include "rpc/routing/backoff.h"

namespace tetherfs::client {
namespace {

// The leader answers a waiting poll after 1 s, and ends a watch 3 s after its change.
constexpr std::chrono::seconds kPollTimeout{2};
constexpr std::chrono::milliseconds kMinRetryDelay{20};
constexpr std::chrono::milliseconds kMaxUrgentRetryDelay{200};
constexpr std::chrono::seconds kMaxRetryDelay{2};
// A leader that answers this fast is not overloaded, so its poll does not count against the budget.
constexpr std::chrono::milliseconds kMaxUnloadedLatency{20};
// Exceeds the time for which an `open`, a lock or a change waits for a poll.
constexpr std::chrono::seconds kUrgencyDuration{6};
constexpr std::chrono::milliseconds kEndTimeout{500};
// A refresh may wait for a change of its own mount, which may wait for another mount's refresh.
constexpr std::chrono::milliseconds kRefreshTimeout{500};
// Each poll repeats the updates that no reply has confirmed, so one with more does not wait.
constexpr std::size_t kMaxWaitingUpdateCount = 16;

}  // namespace

class SizeWatchClient::Watch final : public SizeWatch {
 public:
  Watch(SizeWatchClient& owner, EntryPointer entry) : owner_(owner), entry_(std::move(entry)) {}
  Watch(const Watch&) = delete;
  Watch& operator=(const Watch&) = delete;
  ~Watch() override {
    if (owner_.session_.get_loop().get_monotonic_time() < deferral_end_time_)
      owner_.long_watch_count_ = 0;
    owner_.remove_entry(*entry_);
  }

  void start(Options options) override {
    entry_->applied_version = options.content_version;
    entry_->detects_gaps = options.detects_gaps;
    entry_->is_idle = options.is_idle;
    if (!options.is_idle) record_use();
    if (!options.may_use_grant || !try_start_with_grant()) owner_.register_entry(entry_);
    owner_.end_prestarted_watch(entry_->file.id);
  }

  bool record_use() override {
    entry_->was_used = true;
    partition_.use_time = entry_->use_time = owner_.session_.get_loop().get_monotonic_time();
    if (entry_->is_idle && !is_planted(PlantedBug::kUpcallKeepsWatchIdle))
      owner_.activate_entry(partition_, *entry_);
    return entry_->is_started;
  }

  Task<void> wait_for_start(runtime::MonotonicTime deadline) override {
    if (!entry_->is_started) owner_.mark_urgent(partition_);
    return wait_for_entry(partition_, entry_, deadline);
  }

  [[nodiscard]] bool is_refused() const override { return entry_->state == State::kRefused; }

  Task<bool> confirm_continuity(runtime::MonotonicTime deadline) override {
    const std::uint64_t sequence = owner_.request_answer(partition_);
    owner_.mark_urgent(partition_);
    while (partition_.answered_sequence < sequence || entry_->state == State::kUnregistered ||
           (entry_->has_gap() && entry_->refresh_count > 0)) {
      if (!co_await partition_.changed.wait(deadline)) co_return false;
    }
    co_return entry_->state == State::kRegistered && !entry_->has_gap();
  }

 private:
  static Task<void> wait_for_entry(Partition& partition, EntryPointer entry,
                                   runtime::MonotonicTime deadline) {
    while (!entry->is_started && co_await partition.changed.wait(deadline)) continue;
  }

  bool try_start_with_grant() {
    const ObjectId file = entry_->file.id;
    const Credentials caller;
    const auto grant = CacheView(owner_.leases_.get_cache(), caller).find_attributes(file);
    if (!grant || grant->value.content_version != entry_->applied_version) return false;
    const runtime::MonotonicTime now = owner_.session_.get_loop().get_monotonic_time();
    deferral_end_time_ = now + kMaxDeferral;
    if (owner_.adopt_prestarted_watch(partition_, entry_)) return true;
    if (grant->expiry - kRenewalMargin <= now) return false;
    entry_->is_started = true;
    owner_.deferred_entries_.emplace(std::pair(file, entry_->id), entry_);
    deferral_timer_.start_at(std::min(deferral_end_time_, grant->expiry - kRenewalMargin), [this] {
      ++owner_.long_watch_count_;
      owner_.register_entry(entry_);
    });
    return true;
  }

  SizeWatchClient& owner_;
  const EntryPointer entry_;
  Partition& partition_ = owner_.get_partition_state(entry_->file.id);
  runtime::MonotonicTime deferral_end_time_ = runtime::MonotonicTime::min();
  runtime::Timer deferral_timer_{owner_.session_.get_loop()};
};

SizeWatchClient::SizeWatchClient(Session& session, LeaseClient& leases, HeartbeatClient& heartbeats)
    : session_(session), leases_(leases), heartbeats_(heartbeats) {
  heartbeats_.add_source(std::bind_front(&SizeWatchClient::add_state, this));
  heartbeats_.add_notification_handler(
      std::bind_front(&SizeWatchClient::handle_notification, this));
  leases_.set_grant_end_handler(std::bind_front(&SizeWatchClient::register_deferred_entries, this));
}

SizeWatchClient::~SizeWatchClient() { leases_.set_grant_end_handler(nullptr); }

std::unique_ptr<SizeWatch> SizeWatchClient::add_watch(ObjectId file, SizeWatch::Refresh refresh) {
  return std::make_unique<Watch>(
      *this, std::make_shared<Entry>(Entry{++entry_count_, {.id = file}, std::move(refresh)}));
}

Task<void> SizeWatchClient::wait_for_ended_watches() {
  while (!prestarted_watches_.empty()) end_prestarted_watch(prestarted_watches_.begin()->first);
  const runtime::MonotonicTime deadline = session_.get_loop().get_monotonic_time() + kEndTimeout;
  for (auto& [id, partition] : partitions_) {
    while (partition.entries.empty() && !partition.pending_updates.empty()) {
      if (partition.urgency_end_time < deadline) mark_urgent(partition);
      if (!co_await partition.changed.wait(deadline)) co_return;
    }
  }
}

auto SizeWatchClient::get_partition_state(GroupId id) -> Partition& {
  return partitions_.try_emplace(id, Partition{id, Notifier(session_.get_loop())}).first->second;
}

void SizeWatchClient::start_polling(Partition& partition) {
  partition.changed.notify_all();
  if (!std::exchange(partition.is_polling, true)) scope_.spawn(poll_partition(partition));
}

void SizeWatchClient::schedule_update(Partition& partition, std::uint64_t id) {
  partition.pending_updates[id] = partition.update_sequence = last_sequence_ + 1;
  start_polling(partition);
}

std::uint64_t SizeWatchClient::request_answer(Partition& partition) {
  partition.required_sequence = partition.update_sequence = last_sequence_ + 1;
  start_polling(partition);
  return partition.required_sequence;
}

void SizeWatchClient::mark_urgent(Partition& partition) {
  const runtime::MonotonicTime now = session_.get_loop().get_monotonic_time();
  if (std::exchange(partition.urgency_end_time, now + kUrgencyDuration) <= now)
    partition.changed.notify_all();
}

void SizeWatchClient::register_entry(const EntryPointer& entry) {
  Partition& partition = get_partition_state(entry->file.id);
  if (!partition.entries.emplace(entry->id, entry).second) return;
  heartbeats_.start();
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
  partition.recall_time = session_.get_loop().get_monotonic_time();
  mark_urgent(partition);
  return true;
}

void SizeWatchClient::activate_entry(Partition& partition, Entry& entry) {
  hit_probe<"session.idle_watch_activated">();
  entry.is_idle = entry.is_started = false;
  entry.start_version.reset();
  if (entry.state == State::kInherited) set_state(partition, entry, State::kUnregistered);
  schedule_update(partition, entry.id);
}

void SizeWatchClient::remove_entry(Entry& entry) {
  entry.refresh = nullptr;
  deferred_entries_.erase({entry.file.id, entry.id});
  Partition& partition = get_partition_state(entry.file.id);
  const bool is_inherited = entry.state == State::kInherited;
  set_state(partition, entry, State::kUnregistered);
  partition.gap_detector_ids.erase(entry.id);
  if (!std::exchange(entry.is_started, true)) partition.changed.notify_all();
  if (partition.entries.erase(entry.id) > 0 && !is_inherited) schedule_update(partition, entry.id);
}

void SizeWatchClient::end_unknown_watch(Partition& partition, std::uint64_t id) {
  ++partition.invalidation_count;
  schedule_update(partition, id);
}

void SizeWatchClient::set_state(Partition& partition, Entry& entry, State state) {
  if (entry.state == State::kInherited) partition.inherited_ids.erase({entry.file.id, entry.id});
  if (entry.state == State::kRefused) partition.refused_ids.erase(entry.id);
  entry.state = state;
  if (state == State::kInherited) partition.inherited_ids.emplace(entry.file.id, entry.id);
  if (state == State::kRefused) partition.refused_ids.insert(entry.id);
}

bool SizeWatchClient::needs_poll(const Partition& partition) const {
  if (!partition.pending_updates.empty()) return true;
  return !partition.entries.empty() &&
         (partition.answered_sequence < partition.required_sequence || !heartbeats_.is_enabled());
}

Task<void> SizeWatchClient::poll_partition(Partition& partition) {
  // Lets the creator of the first watch request its confirmation.
  co_await runtime::sleep_for(session_.get_loop(), {});
  rpc::Backoff backoff(kMinRetryDelay, kMaxRetryDelay);
  std::optional<runtime::MonotonicTime> first_failure_time;
  bool has_retry_token = false;
  while (needs_poll(partition)) {
    const proto::Request request = make_poll(partition);
    const proto::WatchSizesRequest& poll = request.watch_sizes();
    const runtime::MonotonicTime send_time = session_.get_loop().get_monotonic_time();
    std::optional<Result<proto::Response>> response;
    runtime::TaskScope call;
    call.spawn(send_poll(partition, request, response));
    while (!response && !(poll.waits() && partition.update_sequence > poll.sequence()))
      co_await partition.changed.wait();
    if (!response) continue;
    if (*response) apply_reply(partition, poll, (*response)->watch_sizes(), send_time);
    const runtime::MonotonicTime now = session_.get_loop().get_monotonic_time();
    // After kPollTimeout, the recalled grant has expired.
    if (poll.sequence() >= partition.recall_sequence &&
        (*response || now >= partition.recall_time + kPollTimeout)) {
      leases_.resume_acknowledgements(partition.id);
    }
    if (std::exchange(partition.has_unconfirmed_token, false) && *response &&
        now <= send_time + kMaxUnloadedLatency) {
      unconfirmed_budget_.return_token();
    }
    if (*response) {
      // The retries that have accumulated thus proceed as fast as the leaders answer.
      if (std::exchange(has_retry_token, false)) retry_budget_.return_token();
      backoff.reset();
      first_failure_time.reset();
      continue;
    }
    first_failure_time = first_failure_time.value_or(send_time);
    // The leader ends them by itself.
    if (partition.entries.empty() && now >= *first_failure_time + kPollTimeout)
      partition.pending_updates.clear();
    has_retry_token = co_await wait_for_retry(partition, backoff.draw_delay(session_.get_loop()));
  }
  leases_.resume_acknowledgements(partition.id);
  partition.urgency_end_time = runtime::MonotonicTime::min();
  partition.is_polling = false;
}

Task<bool> SizeWatchClient::wait_for_retry(Partition& partition, runtime::Duration delay) {
  runtime::EventLoop& loop = session_.get_loop();
  const runtime::MonotonicTime start_time = loop.get_monotonic_time();
  const runtime::MonotonicTime urgent_retry_time =
      start_time +
      std::min(delay, rpc::Backoff(kMaxUrgentRetryDelay, kMaxUrgentRetryDelay).draw_delay(loop));
  runtime::MonotonicTime retry_time = start_time + delay;
  rpc::Backoff budget_backoff(kMaxUrgentRetryDelay, kMaxRetryDelay);
  bool has_token = false;
  for (partition.has_failed_poll = true; partition.has_failed_poll && needs_poll(partition);) {
    const runtime::MonotonicTime now = loop.get_monotonic_time();
    const bool is_urgent = now < partition.urgency_end_time || !heartbeats_.is_enabled();
    if (const auto time = is_urgent ? urgent_retry_time : retry_time; now < time) {
      co_await partition.changed.wait(time);
      continue;
    }
    has_token = !is_urgent && retry_budget_.try_acquire_token(now);
    if (is_urgent || has_token) break;
    retry_time = now + budget_backoff.draw_delay(loop);
  }
  partition.has_failed_poll = false;
  co_return has_token;
}

proto::Request SizeWatchClient::make_poll(const Partition& partition) {
  proto::Request request;
  proto::WatchSizesRequest& poll = *request.mutable_watch_sizes();
  poll.set_client(session_.get_instance_id());
  poll.set_first_client(session_.get_client_id());
  poll.set_sequence(++last_sequence_);
  poll.set_uses_heartbeats(heartbeats_.is_enabled());
  poll.set_waits(
      !poll.uses_heartbeats() && partition.answered_sequence >= partition.required_sequence &&
      !partition.entries.empty() && partition.pending_updates.size() <= kMaxWaitingUpdateCount);
  poll.set_term(partition.term);
  poll.set_epoch(partition.epoch);
  poll.set_received_number(partition.change_number);
  if (!partition.inherited_ids.empty()) poll.set_announcement_cursor(partition.cursor);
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
    update.set_is_idle(entry->second->is_idle);
    if (entry->second->state == State::kUnregistered) poll.set_waits(false);
  }
  return request;
}

Task<void> SizeWatchClient::send_poll(Partition& partition, proto::Request request,
                                      std::optional<Result<proto::Response>>& response) {
  const runtime::MonotonicTime send_time = session_.get_loop().get_monotonic_time();
  response =
      co_await session_.send_request(partition.id, std::move(request), send_time + kPollTimeout);
  if (*response) partition.contact_time = std::max(partition.contact_time, send_time);
  partition.changed.notify_all();
}

void SizeWatchClient::apply_reply(Partition& partition, const proto::WatchSizesRequest& poll,
                                  const proto::WatchSizesReply& reply,
                                  runtime::MonotonicTime send_time) {
  if (reply.term() != partition.term || reply.epoch() != partition.epoch ||
      partition.recovery_version != session_.get_recovery_version()) {
    change_epoch(partition, reply.term(), reply.epoch(), poll.sequence());
  }
  partition.change_number = reply.change_number();
  for (const proto::SizeChange& change : reply.changes()) receive_change(partition, change);
  record_registrations(partition, poll, reply);
  if (poll.uses_heartbeats() && reply.applied_index() != 0) {
    apply_confirmation(partition, {poll.sequence(), send_time, poll.announcement_cursor() != 0,
                                   reply.applied_index(), reply.announcement()});
  } else {
    // The reply may omit that the file of a new watch is an orphan.
    partition.confirmation_time = runtime::MonotonicTime::min();
  }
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
  const auto record_state = [&](std::uint64_t id, State state, bool is_idle) {
    const auto position = partition.entries.find(id);
    if (position == partition.entries.end()) return;
    Entry& entry = *position->second;
    set_state(partition, entry, state);
    deferred_entries_.erase({entry.file.id, id});
    // The watch may have been activated since an idle update was sent.
    if (is_idle || entry.start_version) return;
    entry.start_version = entry.file.content_version;
    entry.is_started |= entry.change_count == 0;
  };
  for (const std::uint64_t id : poll.ended_watches()) confirm_update(id);
  for (const proto::SizeWatchUpdate& update : poll.updates()) {
    confirm_update(update.id());
    record_state(update.id(), State::kRegistered, update.is_idle());
  }
  for (const std::uint64_t id : reply.refused_watches())
    record_state(id, State::kRefused, /*is_idle=*/false);
}

void SizeWatchClient::receive_change(Partition& partition, const proto::SizeChange& change) {
  const auto position = partition.entries.find(change.watch());
  if (position == partition.entries.end()) return end_unknown_watch(partition, change.watch());
  const EntryPointer& entry = position->second;
  entry->is_orphan |= change.is_orphan();
  // Both a notification and a poll may deliver a change.
  if (change.content_version() == entry->file.content_version) {
    if (entry->change_count == 0 && !entry->is_idle) schedule_update(partition, entry->id);
    return;
  }
  entry->file.size = change.size();
  entry->file.content_version = change.content_version();
  scope_.spawn(apply_change(partition, entry));
}

Task<void> SizeWatchClient::apply_change(Partition& partition, EntryPointer entry) {
  const std::uint64_t version = entry->file.content_version;
  // A forced recovery can restore an earlier version.
  entry->applied_version = std::min(entry->applied_version, version);
  const bool is_unused = entry->is_started && !std::exchange(entry->was_used, false);
  const runtime::Promise<bool> finished(session_.get_loop());
  runtime::Timer timeout(session_.get_loop());
  timeout.start_after(kRefreshTimeout, [finished] { finished.set_value(false); });
  ++entry->change_count;
  scope_.spawn(run_refresh(partition, entry, finished));
  if (!co_await finished.get_future()) ++entry->gap_count;
  --entry->change_count;
  entry->applied_version = std::max(entry->applied_version, version);
  entry->is_started |=
      entry->start_version && (version >= *entry->start_version || entry->change_count == 0);
  // No change waits for an idle watch, and the next poll confirms the receipt of this one.
  if (!entry->refresh || entry->is_idle) co_return;
  if (is_unused && !entry->was_used && !entry->detects_gaps && heartbeats_.is_enabled()) {
    hit_probe<"session.watch_became_idle">();
    entry->is_idle = true;
  }
  schedule_update(partition, entry->id);
  mark_urgent(partition);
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
