#include "client/data/writer_fence.h"

#include <algorithm>
#include <chrono>
#include <tuple>

#include <absl/cleanup/cleanup.h>

#include "base/planted_bug.h"
#include "base/probe.h"
#include "client/data/writer_requests.h"

namespace tetherfs::client {
namespace {

using Fence = proto::WriterFence;
using ReleaseState = FenceReleaseQueue::Release::State;

// A callback waits for a truncation for this fraction of its age. The leader repeats a slow round
// about four times.
constexpr int kTruncationWaitDivisor = 8;
// The longest outage that revokes nobody.
constexpr std::chrono::seconds kMaxTruncationAge{14};

}  // namespace

WriterFence::Change::Change(WriterFence& fence, bool may_await_truncation)
    : fence_(fence), may_await_truncation_(may_await_truncation) {
  fence_.running_changes_.emplace(index_, this);
  if (fence_.is_enabled_ && fence_.state_ == State::kAbsent && fence_.user_count_ > 0) {
    fence_.is_requested_ = true;
    fence_.wake();
  }
}

WriterFence::Change::~Change() {
  fence_.running_changes_.erase(index_);
  fence_.changed_.notify_all();
}

Task<void> WriterFence::run() {
  while (is_requested_ || needs_release()) {
    if (is_requested_) {
      const bool is_accepted = co_await (is_held() ? send_confirmation() : send_acquisition());
      if (!is_accepted || is_confirmed()) is_requested_ = false;
      changed_.notify_all();
      continue;
    }
    co_await runtime::sleep_for(loop_, {});
    if (is_requested_ || !needs_release()) continue;
    co_await release();
  }
  is_running_ = is_release_urgent_ = false;
  changed_.notify_all();
}

// Only a release of its own reports a revocation, so a fence that may be revoked needs one. A
// library process can be killed at any time, and its fence would then delay the next truncation.
Task<void> WriterFence::release() {
  const bool may_be_carried =
      services_.is_mount && is_confirmed() && !is_release_urgent_ &&
      services_.session.is_feature_active(protocol::Feature::kCarriedFenceReleases);
  const runtime::MonotonicTime expiry_time =
      services_.poller.get_expiry_time(get_partition(file_), confirmation_);
  set_state(State::kUnknown);
  if (may_be_carried) {
    co_await wait_for_carrier();
    // The acquisition carries a release that is still queued, and replaces the fence anyway.
    if (is_requested_) co_return;
    const bool is_applied =
        std::exchange(queued_release_, nullptr)->state == ReleaseState::kApplied;
    if (is_applied && loop_.get_monotonic_time() < expiry_time) co_return set_state(State::kAbsent);
  }
  const auto reply = co_await send_action(Fence::RELEASE);
  if (!reply.has_error(Error::kOutcomeUnknown)) set_state(State::kAbsent);
  if (reply.has_error(Error::kWriterRevoked)) {
    services_.lost_writes.record_revocation(file_, last_reply_.truncation_time,
                                            /*has_failure_mark=*/true);
  }
}

Task<void> WriterFence::wait_for_carrier() {
  FenceReleaseQueue& queue = services_.session.get_fence_releases();
  queued_release_ = queue.add_release(file_, services_.poller.make_fence(number_));
  while (!is_requested_ && !is_release_urgent_) {
    const ReleaseState state = queued_release_->state;
    const runtime::MonotonicTime deadline = queue.get_deadline(*queued_release_);
    if (state == ReleaseState::kApplied || state == ReleaseState::kFailed ||
        loop_.get_monotonic_time() >= deadline) {
      break;
    }
    co_await queued_release_->changed.wait(deadline);
  }
}

void WriterFence::hasten_release() {
  is_release_urgent_ = is_running_;
  if (queued_release_) queued_release_->changed.notify_all();
}

void WriterFence::remove_user() {
  --user_count_;
  wake();
}

void WriterFence::enable(const Credentials& credentials) {
  is_enabled_ = true;
  credentials_ = credentials;
}

Task<Result<void>> WriterFence::acquire(const Call& call) {
  if (is_confirmed()) co_return {};
  credentials_ = call.credentials;
  is_requested_ = true;
  wake();
  while (is_requested_) {
    if (!co_await changed_.wait(call.deadline)) co_return Error::kUnavailable;
  }
  if (is_host_evicted_) co_return Error::kHostEvicted;
  co_return {};
}

void WriterFence::adopt(std::uint64_t number, CallbackPoller::Confirmation confirmation) {
  // A later fence of this client has replaced it.
  if (number_ != 0) return;
  number_ = number;
  confirmation_ = confirmation;
  set_state(State::kHeld);
  wake();
}

void WriterFence::record_revocation(std::uint64_t number) {
  if (number != number_ || !is_held()) return;
  hit_probe<"client.fence_revoked">();
  set_state(State::kRevoked);
  on_revocation_();
}

bool WriterFence::has_ordinary_changes() const {
  return std::ranges::any_of(
      running_changes_, [](const auto& entry) { return !entry.second->may_await_truncation_; });
}

// Two truncations to zero each wait for the other's callback. The older one waits longer here, and
// so takes effect first. An ordinary change has no limit, unless it may wait for the registration
// that such a truncation carries.
Task<void> WriterFence::wait_for_changes() {
  hasten_release();
  const runtime::MonotonicTime callback_time = loop_.get_monotonic_time();
  const std::uint64_t last_index = change_count_;
  while (!running_changes_.empty() && running_changes_.begin()->first <= last_index) {
    runtime::MonotonicTime deadline = callback_time;
    for (const auto& [index, change] : running_changes_) {
      if (index > last_index) break;
      if (!change->may_await_truncation_ && !is_registration_in_truncation_) {
        deadline = runtime::kNoDeadline;
        break;
      }
      const runtime::Duration age =
          std::min<runtime::Duration>(callback_time - change->start_time_, kMaxTruncationAge);
      deadline = std::max(deadline, callback_time + age / kTruncationWaitDivisor);
    }
    hit_probe<"client.callback_awaits_change">();
    if (!co_await changed_.wait(deadline)) co_return;
  }
}

Task<Result<void>> WriterFence::detect_revocation(runtime::MonotonicTime deadline) {
  const Call call{.credentials = credentials_, .deadline = deadline};
  if (is_held()) co_return co_await acquire(call);
  co_return co_await wait_for_release(deadline);
}

Task<Result<void>> WriterFence::wait_for_release(runtime::MonotonicTime deadline) {
  hasten_release();
  while (is_running_) {
    if (!co_await changed_.wait(deadline)) co_return Error::kUnavailable;
  }
  co_return {};
}

Task<Result<void>> WriterFence::shut_down(runtime::MonotonicTime deadline) {
  is_shut_down_ = true;
  const absl::Cleanup permit_fences = [this] { is_shut_down_ = false; };
  wake();
  co_return co_await wait_for_release(deadline);
}

void WriterFence::wake() {
  if (queued_release_) queued_release_->changed.notify_all();
  if (is_restoring_ || is_running_ || (!is_requested_ && !needs_release())) return;
  is_running_ = true;
  start_();
}

bool WriterFence::is_confirmed() const {
  return is_held() && loop_.get_monotonic_time() <
                          services_.poller.get_expiry_time(get_partition(file_), confirmation_);
}

bool WriterFence::needs_release() const {
  if (state_ == State::kUnknown) return true;
  return is_held() && (user_count_ == 0 || (is_shut_down_ && running_changes_.empty()));
}

Task<Result<FileChange>> WriterFence::send_action(Fence::Action action) {
  const CallbackPoller::Confirmation confirmation = services_.poller.start_confirmation();
  const auto reply = co_await send_fence_action(services_.session, credentials_, file_,
                                                services_.poller.make_fence(number_, action));
  if (reply && action != Fence::RELEASE) {
    confirmation_ = confirmation;
    last_reply_ = *reply;
  }
  co_return reply;
}

Task<bool> WriterFence::send_acquisition() {
  number_ = services_.poller.allocate_number();
  set_state(State::kUnknown);
  const auto reply = co_await send_action(Fence::ACQUIRE);
  const auto release = std::exchange(queued_release_, nullptr);
  is_host_evicted_ = reply.has_error(Error::kHostEvicted);
  if (reply.has_error(Error::kOutcomeUnknown)) co_return true;
  // After a refusal, the previous fence may still need its release.
  if (reply || !release || release->state == ReleaseState::kApplied)
    set_state(reply ? State::kHeld : State::kAbsent);
  // Each later change would repeat a refused request.
  if (!reply) is_enabled_ = false;
  co_return reply.has_value();
}

Task<bool> WriterFence::send_confirmation() {
  const auto reply = co_await send_action(Fence::CHECK);
  // A forced recovery may have lost the file, or the fence that would have refused its seal.
  const bool is_lost =
      predates_recovery() && (reply.has_error(Error::kStale) || reply.has_error(Error::kSealed));
  if (is_lost || reply.has_error(Error::kWriterRevoked)) record_revocation(number_);
  co_return reply || reply.error() == Error::kWriterRevoked ||
      reply.error() == Error::kOutcomeUnknown;
}

void WriterFence::set_state(State state) {
  state_ = state;
  services_.saved_files.mark_changed(to_underlying(file_));
  set_polled((state == State::kHeld || state == State::kUnknown) &&
             !is_planted(PlantedBug::kWriterNeverPolls));
}

void WriterFence::set_polled(bool is_polled) {
  if (std::exchange(is_polled_, is_polled) == is_polled) return;
  if (is_polled) {
    ++services_.fence_count;
    services_.poller.add_fence(file_);
  } else {
    --services_.fence_count;
    services_.poller.remove_fence(file_);
  }
}

}  // namespace tetherfs::client
