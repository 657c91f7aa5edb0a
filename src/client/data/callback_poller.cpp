#include "client/data/callback_poller.h"

#include <algorithm>

#include <absl/cleanup/cleanup.h>

#include "base/planted_bug.h"
#include "base/probe.h"
#include "protocol/session.h"
#include "runtime/timer.h"

namespace tetherfs::client {
namespace {

// The leader answers a waiting poll after 3 s. Two attempts fit into the 10 s after which it may
// revoke.
constexpr std::chrono::milliseconds kPollTimeout{4500};
constexpr std::chrono::milliseconds kRetryDelay{100};
// Those 10 s, less a margin for the drift of clocks.
constexpr std::chrono::seconds kMaxSilence{9};
// The leader waits 60 s, which include the delivery of the callback.
constexpr std::chrono::seconds kCallbackTimeout{30};
// A pending change may itself wait for the truncation that has caused the callback.
constexpr std::chrono::seconds kPendingChangeTimeout{5};
// Per partition. Each sends mutations, behind which those of the applications wait.
constexpr int kMaxRecoveryCallbackCount = 64;

}  // namespace

CallbackPoller::CallbackPoller(Session& session, Handler handler)
    : session_(session), handler_(std::move(handler)) {
  session_.get_heartbeats().add_source([this](proto::SessionHeartbeatRequest& request) {
    add_state(request);
    return std::bind_front(&CallbackPoller::apply_heartbeat, this);
  });
  session_.get_heartbeats().add_notification_handler(
      std::bind_front(&CallbackPoller::handle_notification, this));
}

proto::WriterUpdate CallbackPoller::make_registration() {
  proto::WriterUpdate update;
  update.set_action(proto::WriterUpdate::REGISTER);
  update.set_session(get_session_id());
  update.set_registration(++last_number_);
  *update.mutable_host() = session_.get_host();
  return update;
}

proto::WriterFence CallbackPoller::make_fence(std::uint64_t number,
                                              proto::WriterFence::Action action) {
  proto::WriterFence fence;
  fence.set_action(action);
  fence.set_session(get_session_id());
  fence.set_number(number);
  return fence;
}

proto::FlushWritersRequest CallbackPoller::make_open_barrier(ObjectId file) {
  proto::FlushWritersRequest request;
  request.set_file(to_underlying(file));
  proto::WriterBarrier& barrier = *request.mutable_barrier();
  // The client id would collide with the request ids that name the barriers of mutations.
  barrier.set_client(get_session_id());
  barrier.set_sequence(++last_number_);
  barrier.set_skipped_session(get_session_id());
  return request;
}

runtime::MonotonicTime CallbackPoller::get_expiry_time(GroupId partition,
                                                       Confirmation confirmation) const {
  if (confirmation.recovery_version != session_.get_recovery_version()) return confirmation.time;
  const runtime::MonotonicTime expiry_time = confirmation.time + kMaxSilence;
  const auto state = partitions_.find(partition);
  if (state == partitions_.end() || state->second.first_contact_time > expiry_time)
    return expiry_time;
  return std::max(expiry_time, state->second.contact_time + kMaxSilence);
}

void CallbackPoller::add_registration(GroupId partition) {
  Partition& state = get_partition_state(partition);
  if (state.registration_count++ > 0) return;
  state.registration_time = session_.get_loop().get_monotonic_time();
  session_.get_heartbeats().start();
  if (needs_poll(state)) request_poll(state);
}

void CallbackPoller::remove_registration(GroupId partition) {
  --partitions_.at(partition).registration_count;
}

void CallbackPoller::add_fence(ObjectId file) {
  add_registration(get_partition(file));
  partitions_.at(get_partition(file)).fenced_files.insert(file);
}

void CallbackPoller::remove_fence(ObjectId file) {
  partitions_.at(get_partition(file)).fenced_files.erase(file);
  remove_registration(get_partition(file));
}

void CallbackPoller::suspend_callbacks(std::set<GroupId> partitions) {
  suspended_partitions_ = std::move(partitions);
  for (const GroupId partition : suspended_partitions_) {
    // The leader has the predecessor's address.
    get_partition_state(partition).needs_poll = true;
    add_registration(partition);
  }
}

void CallbackPoller::resume_callbacks() {
  for (const GroupId partition : std::exchange(suspended_partitions_, {}))
    remove_registration(partition);
  resumed_.notify_all();
}

void CallbackPoller::set_pending_changes(bool has_pending_changes) {
  pending_change_deadline_.reset();
  if (has_pending_changes) pending_change_deadline_ = runtime::kNoDeadline;
  resumed_.notify_all();
}

std::uint64_t CallbackPoller::get_session_id() {
  while (session_id_ == 0) session_id_ = session_.get_loop().generate_random();
  return session_id_;
}

CallbackPoller::Partition& CallbackPoller::get_partition_state(GroupId id) {
  return partitions_.try_emplace(id, Partition{id, Notifier(session_.get_loop())}).first->second;
}

std::uint64_t CallbackPoller::get_progress() {
  // A wait for another partition, which must renew a lock or resolve a commit, is no stall.
  if (session_.get_lock_fence().has_waiters() || !suspended_partitions_.empty()) record_progress();
  return progress_;
}

void CallbackPoller::add_state(proto::SessionHeartbeatRequest& request) {
  const runtime::MonotonicTime min_contact_time =
      session_.get_loop().get_monotonic_time() -
      HeartbeatClient::kMaxUnconfirmedIntervals * protocol::kHeartbeatInterval;
  for (auto& [id, partition] : partitions_) {
    if (partition.registration_count == 0) continue;
    request.add_writer_partitions(to_underlying(id));
    if (std::max(partition.contact_time, partition.registration_time) <= min_contact_time &&
        !partition.is_polling) {
      hit_probe<"session.unconfirmed_writer_polled">();
      request_poll(partition);
    }
  }
  if (request.writer_partitions().empty()) return;
  request.set_writer_session(get_session_id());
  request.set_writer_progress(get_progress());
}

void CallbackPoller::apply_heartbeat(const HeartbeatClient::Exchange& exchange) {
  for (int index = 0; index < exchange.reply.writer_statuses_size(); ++index) {
    Partition& partition = partitions_.at(GroupId{exchange.request.writer_partitions(index)});
    const proto::SessionStatus status = exchange.reply.writer_statuses(index);
    if (status == proto::CONFIRMED) record_contact(partition, exchange.send_time);
    // This is no contact: a callback that the client never receives gets it revoked as stalled.
    if (status == proto::NEEDS_POLL && !partition.is_polling) {
      hit_probe<"session.flagged_writer_polled">();
      request_poll(partition);
    }
    report_recovery(partition);
  }
}

void CallbackPoller::handle_notification(const proto::SessionNotification& notification) {
  const GroupId id{notification.partition()};
  if (notification.callbacks().empty() || !is_partition(id)) return;
  Partition& partition = get_partition_state(id);
  // The notification may have overtaken the reply that registers the client.
  if (partition.registration_count == 0) return request_poll(partition);
  for (const proto::WriterCallback& callback : notification.callbacks())
    start_callback(partition, callback);
}

void CallbackPoller::record_contact(Partition& partition, runtime::MonotonicTime send_time) const {
  const runtime::MonotonicTime now = session_.get_loop().get_monotonic_time();
  if (now > partition.contact_time + kMaxSilence) partition.first_contact_time = now;
  partition.contact_time = std::max(partition.contact_time, send_time);
}

void CallbackPoller::request_poll(Partition& partition) {
  partition.needs_poll = true;
  partition.changed.notify_all();
  if (!std::exchange(partition.is_polling, true)) scope_.spawn(poll_partition(partition));
}

bool CallbackPoller::needs_poll(const Partition& partition) const {
  return partition.registration_count > 0 &&
         (partition.needs_poll || !session_.get_heartbeats().is_enabled());
}

Task<void> CallbackPoller::poll_partition(Partition& partition) {
  while (needs_poll(partition)) {
    partition.needs_poll = false;
    const std::size_t finished_count = partition.finished_callbacks.size();
    const Callbacks acknowledged = partition.finished_callbacks;
    std::optional<Result<proto::Response>> response;
    runtime::TaskScope poll;
    poll.spawn(send_poll(partition, response));
    // A callback that finishes is acknowledged at once, by a poll that replaces this one.
    while (!response && partition.finished_callbacks.size() == finished_count)
      co_await partition.changed.wait();
    // A repeated acknowledgement could overtake a change that has begun since the callback ended.
    // If the leader has missed this one, it sends the callback again.
    for (const auto& [callback_id, callback] : acknowledged) {
      if (callback.awaits_changes()) partition.finished_callbacks.erase(callback_id);
    }
    report_recovery(partition);
    if (!response) continue;
    if (!*response) {
      partition.needs_poll = true;
      co_await runtime::sleep_for(session_.get_loop(), kRetryDelay);
      continue;
    }
    for (const auto& entry : acknowledged) partition.finished_callbacks.erase(entry.first);
    for (const auto& callback : (*response)->poll_writer_callbacks().callbacks())
      start_callback(partition, callback);
  }
  partition.is_polling = false;
}

Task<void> CallbackPoller::send_poll(Partition& partition,
                                     std::optional<Result<proto::Response>>& response) {
  proto::Request request;
  proto::PollWriterCallbacksRequest& poll = *request.mutable_poll_writer_callbacks();
  poll.set_session(get_session_id());
  poll.set_progress(get_progress());
  poll.set_skips_wait(session_.get_heartbeats().is_enabled());
  for (const auto& entry : partition.running_callbacks)
    *poll.add_running_callbacks() = entry.second;
  for (const auto& entry : partition.finished_callbacks)
    *poll.add_finished_callbacks() = entry.second;
  const runtime::MonotonicTime start_time = session_.get_loop().get_monotonic_time();
  response =
      co_await session_.send_request(partition.id, std::move(request), start_time + kPollTimeout);
  if (*response) record_contact(partition, start_time);
  partition.changed.notify_all();
}

// The recovered log may lack a fence, and then only its holder can mark the file.
void CallbackPoller::report_recovery(Partition& partition) {
  const std::uint64_t version = session_.get_recovery_version();
  if (!suspended_partitions_.empty() ||
      std::exchange(partition.reported_recovery_version, version) == version)
    return;
  partition.unreported_files.assign(partition.fenced_files.begin(), partition.fenced_files.end());
  for (int count = 0; count < kMaxRecoveryCallbackCount; ++count)
    scope_.spawn(run_recovery_callbacks(partition));
}

Task<void> CallbackPoller::run_recovery_callbacks(Partition& partition) {
  while (!partition.unreported_files.empty()) {
    proto::WriterCallback callback;
    callback.set_file(to_underlying(partition.unreported_files.back()));
    partition.unreported_files.pop_back();
    co_await handler_(std::move(callback));
  }
}

// Both a notification and a poll may deliver a callback.
void CallbackPoller::start_callback(Partition& partition, const proto::WriterCallback& callback) {
  const CallbackId id{callback.term(), callback.number()};
  if (!partition.finished_callbacks.contains(id) &&
      partition.running_callbacks.emplace(id, callback).second) {
    scope_.spawn(run_callback(partition, id, callback));
  }
}

Task<void> CallbackPoller::run_callback(Partition& partition, CallbackId id,
                                        proto::WriterCallback callback) {
  hit_probe<"client.writer_called_back">();
  const ObjectId file{callback.file()};
  auto overdue_entry = overdue_files_.end();
  runtime::Timer timeout(session_.get_loop());
  timeout.start_after(kCallbackTimeout, [&] { overdue_entry = overdue_files_.insert(file); });
  const absl::Cleanup remove_entry = [&] {
    if (overdue_entry != overdue_files_.end()) overdue_files_.erase(overdue_entry);
  };
  while (!suspended_partitions_.empty()) co_await resumed_.wait();
  while (callback.awaits_changes() && pending_change_deadline_) {
    pending_change_deadline_ =
        std::min(*pending_change_deadline_,
                 session_.get_loop().get_monotonic_time() + kPendingChangeTimeout);
    if (!co_await resumed_.wait(*pending_change_deadline_)) break;
  }
  if (is_planted(PlantedBug::kCallbackSkipsPages)) callback.set_includes_pages(false);
  if (!is_planted(PlantedBug::kCallbackStoresNothing)) co_await handler_(callback);
  partition.finished_callbacks.insert(partition.running_callbacks.extract(id));
  request_poll(partition);
}

}  // namespace tetherfs::client
