#include "client/data/callback_poller.h"

#include <algorithm>

#include <absl/cleanup/cleanup.h>

#include "base/planted_bug.h"
#include "base/probe.h"
#include "runtime/timer.h"

namespace tetherfs::client {
namespace {

// The leader answers after 3 s. Two attempts fit into the 10 s after which it may revoke.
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
  Partition& state =
      partitions_.try_emplace(partition, Partition{Notifier(session_.get_loop())}).first->second;
  ++state.registration_count;
  if (!std::exchange(state.is_polling, true)) scope_.spawn(poll_partition(partition, state));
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
  for (const GroupId partition : suspended_partitions_) add_registration(partition);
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

Task<void> CallbackPoller::poll_partition(GroupId id, Partition& partition) {
  while (partition.registration_count > 0) {
    const std::size_t finished_count = partition.finished_callbacks.size();
    const Callbacks acknowledged = partition.finished_callbacks;
    std::optional<Result<proto::Response>> response;
    runtime::TaskScope poll;
    poll.spawn(send_poll(id, partition, response));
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
      co_await runtime::sleep_for(session_.get_loop(), kRetryDelay);
      continue;
    }
    for (const auto& entry : acknowledged) partition.finished_callbacks.erase(entry.first);
    for (const auto& callback : (*response)->poll_writer_callbacks().callbacks()) {
      const CallbackId callback_id{callback.term(), callback.number()};
      if (partition.running_callbacks.emplace(callback_id, callback).second)
        scope_.spawn(run_callback(partition, callback_id, callback));
    }
  }
  partition.is_polling = false;
}

Task<void> CallbackPoller::send_poll(GroupId id, Partition& partition,
                                     std::optional<Result<proto::Response>>& response) {
  proto::Request request;
  proto::PollWriterCallbacksRequest& poll = *request.mutable_poll_writer_callbacks();
  poll.set_session(get_session_id());
  // A wait for another partition, which must renew a lock or resolve a commit, is no stall.
  if (session_.get_lock_fence().has_waiters() || !suspended_partitions_.empty()) record_progress();
  poll.set_progress(progress_);
  for (const auto& entry : partition.running_callbacks)
    *poll.add_running_callbacks() = entry.second;
  for (const auto& entry : partition.finished_callbacks)
    *poll.add_finished_callbacks() = entry.second;
  const runtime::MonotonicTime start_time = session_.get_loop().get_monotonic_time();
  response = co_await session_.send_request(id, std::move(request), start_time + kPollTimeout);
  if (*response) {
    const runtime::MonotonicTime now = session_.get_loop().get_monotonic_time();
    if (now > partition.contact_time + kMaxSilence) partition.first_contact_time = now;
    partition.contact_time = start_time;
  }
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
  partition.changed.notify_all();
}

}  // namespace tetherfs::client
