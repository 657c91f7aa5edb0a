#include <algorithm>
#include <tuple>
#include <utility>

#include "base/logger.h"
#include "base/planted_bug.h"
#include "base/probe.h"
#include "client/data/file_writer.h"
#include "client/data/writer_requests.h"

namespace tetherfs::client {
namespace {

using Update = proto::WriterUpdate;

// After a refused update.
constexpr std::chrono::seconds kRetryDelay{1};
// While polls succeed, the expiry of a registration is at least 3 s away.
constexpr std::chrono::seconds kWriteBackMargin{2};
constexpr std::size_t kMaxFenceCountWithoutExtension = 100;
constexpr runtime::Duration kIdleExtensionPerFence = std::chrono::milliseconds(10);
constexpr runtime::Duration kMaxIdleExtension = std::chrono::seconds(60);

}  // namespace

Task<void> FileWriter::run() {
  // A restored writer may start before any request has shown the recovery version.
  if (services_.store != nullptr)
    std::ignore = co_await session_.load_cluster_map(runtime::kNoDeadline);
  runtime::TaskScope write_backs;
  while (has_work()) {
    if (external_caches_.needs_registration() && write_backs.get_task_count() == 0)
      write_backs.spawn(write_back_before_expiry());
    if (update_error_ && loop_.get_monotonic_time() >= retry_time_) update_error_.reset();
    if (std::optional<Task<void>> step = select_step()) {
      co_await *step;
      mark_changed();
      changed_.notify_all();
    } else {
      co_await wait_for_event();
    }
  }
  is_running_ = is_release_requested_ = has_writes_ = false;
  wake_timer_.cancel();
  changed_.notify_all();
}

void FileWriter::wake() {
  mark_changed();
  if (restored_) return;
  if (is_running_) return changed_.notify_all();
  if (!has_work()) return;
  is_running_ = true;
  update_error_.reset();
  start_();
}

bool FileWriter::has_work() const {
  return !buffer_.is_empty() || unreported_loss_ || !registration_.is_absent() ||
         needs_registration() || evictions_.get_task_count() > 0;
}

bool FileWriter::needs_registration() const {
  return waiter_count_ > 0 || external_caches_.needs_registration();
}

bool FileWriter::can_release() const {
  if (unreported_loss_ || evictions_.get_task_count() > 0) return false;
  if (needs_registration() &&
      (waiter_count_ > 0 || !is_planted(PlantedBug::kReleaseWithCachedPages))) {
    return false;
  }
  return is_release_requested_ || loop_.get_monotonic_time() >= get_release_time();
}

// A pass over many outputs takes longer than kIdleTimeout. Each write would then wait for a new
// registration, which makes the next pass as slow.
runtime::MonotonicTime FileWriter::get_release_time() const {
  const auto extra_count = static_cast<std::int64_t>(
      services_.fence_count - std::min(services_.fence_count, kMaxFenceCountWithoutExtension));
  return release_time_ + std::min(extra_count * kIdleExtensionPerFence, kMaxIdleExtension);
}

std::optional<Task<void>> FileWriter::select_step() {
  const State state = registration_.get_state();
  if (state == State::kChanging) return std::nullopt;
  // Without a valid registration no later write is accepted, so the open block is complete.
  if (unreported_loss_ || state == State::kRevoked ||
      (!buffer_.has_sealed_blocks() && !buffer_.has_removed(requested_block_number_))) {
    buffer_.seal();
  }
  if (buffer_.has_batch()) return commit_batch();
  if (update_error_) return std::nullopt;
  if (buffer_.is_empty()) {
    if (unreported_loss_) return report_loss();
    // A RELEASE would not tell a revocation from a truncation that has called this client back.
    if (state == State::kHeld && registration_.is_expired() && !fence_.is_held())
      return confirm_registration();
    if (state == State::kHeld ? can_release()
                              : state != State::kAbsent && evictions_.get_task_count() == 0) {
      return release_registration();
    }
  }
  if (state == State::kAbsent && needs_registration()) return register_writer();
  if (state == State::kHeld && registration_.is_expired()) return confirm_registration();
  return std::nullopt;
}

Task<void> FileWriter::wait_for_event() {
  if (is_release_requested_ && buffer_.is_empty()) {
    is_release_requested_ = false;
    changed_.notify_all();
  }
  const runtime::MonotonicTime now = loop_.get_monotonic_time();
  runtime::MonotonicTime wake_time =
      registration_.is_held() ? registration_.get_expiry_time() : now + kRetryDelay;
  // The client may learn of a forced recovery at any time.
  if (external_caches_.needs_registration()) wake_time = std::min(wake_time, now + kRetryDelay);
  if (get_release_time() > now) wake_time = std::min(wake_time, get_release_time());
  if (update_error_) wake_time = retry_time_;
  wake_timer_.start_at(wake_time, [this] { changed_.notify_all(); });
  co_await changed_.wait();
}

Task<void> FileWriter::commit_batch() {
  co_await services_.inputs.drain_inputs(runtime::kNoDeadline, file_);
  std::optional<Update> update;
  WriteTarget target{.file = file_};
  if (!registration_.is_absent()) {
    const bool is_last = buffer_.is_last_batch() && can_release();
    update = registration_.start_update(is_last ? Update::RELEASE : Update::KEEP);
    target.writer = &*update;
  }
  const std::uint64_t start_sequence = services_.history.get_sequence();
  running_commit_ = RunningCommit{cache_.get_attributes().change_time,
                                  update && update->action() == Update::RELEASE};
  const auto change = co_await buffer_.commit_batch(target);
  running_commit_.reset();
  if (update) registration_.finish_update(*update, change);
  if (change) {
    cache_.record_change(*change, start_sequence);
    services_.history.record_commit(change->attributes);
    if (registration_.is_absent()) has_writes_ = false;
    if (!needs_drain()) has_unordered_bytes_ = false;
  } else {
    hit_probe<"client.buffered_writes_discarded">();
    record_loss(change.error(), buffer_.discard_blocks());
  }
  if (buffer_.is_empty()) {
    services_.inputs.record_empty_buffer(file_);
    lease_pin_.reset();
  }
}

Task<Result<FileChange>> FileWriter::send_update(Update::Action action) {
  const bool follows_revocation = action == Update::REPORT_LOSS && unreported_loss_ &&
                                  registration_.follows_revocation(*unreported_loss_);
  Update update = registration_.start_update(action);
  update.set_follows_revocation(follows_revocation);
  const std::uint64_t start_sequence = services_.history.get_sequence();
  // The writes that wait for the registration may be older than a revocation of the fence.
  const std::uint64_t fence_number =
      action == Update::REGISTER && fence_.is_held() ? fence_.get_number() : 0;
  std::optional<proto::WriterFence> fence;
  // A report that names a fence, here none in particular, leaves a failure mark.
  const bool requests_failure_mark = action == Update::REPORT_LOSS;
  if (fence_number != 0 || requests_failure_mark) fence = services_.poller.make_fence(fence_number);
  const auto result =
      co_await send_writer_update(session_, get_credentials(), file_, update, std::move(fence));
  // A RELEASE succeeds after a revocation too. Without a fence, only a truncation shows that one.
  if (action == Update::RELEASE && result && !fence_.is_held() && registration_.is_expired() &&
      result->truncation_time > registration_.get_truncation_time()) {
    revoke_descriptors(registration_.get_truncation_time(), /*is_local=*/true);
  }
  registration_.finish_update(update, result);
  if (fence_number != 0 && result.has_error(Error::kWriterRevoked))
    fence_.record_revocation(fence_number);
  if (result) {
    cache_.update_attributes(result->attributes, start_sequence);
  } else if (result.error() != Error::kWriterRevoked && result.error() != Error::kOutcomeUnknown) {
    // An unknown outcome is no refusal: the loop repeats the update, and no write fails for it.
    record_refusal(result.error());
  }
  if (registration_.is_absent()) has_writes_ = false;
  if (action == Update::KEEP && result.has_error(Error::kWriterRevoked)) {
    revoke_descriptors(registration_.get_truncation_time());
    is_revoked_without_loss_ = !unreported_loss_;
  }
  co_return result;
}

Task<void> FileWriter::register_writer() {
  is_revoked_without_loss_ = false;  // A report would end the new registration.
  reregistration_count_ =
      loop_.get_monotonic_time() < release_time_ ? reregistration_count_ + 1 : 0;
  std::ignore = co_await send_update(Update::REGISTER);
  release_time_ = loop_.get_monotonic_time() + kIdleTimeout;
}

// A store to a mapping has no known time. Those that are written back before the expiry precede
// any revocation, so a later truncation supersedes their loss.
Task<void> FileWriter::write_back_before_expiry() {
  while (external_caches_.needs_registration()) {
    co_await runtime::sleep_for(loop_, kWriteBackMargin / 2);
    const runtime::Duration remaining_time =
        registration_.get_expiry_time() - loop_.get_monotonic_time();
    if (registration_.is_held() && !registration_.is_expired() &&
        remaining_time <= kWriteBackMargin)
      co_await external_caches_.run_action(ExternalCaches::Action::kWriteBack,
                                           runtime::kNoDeadline);
  }
}

void FileWriter::record_refusal(Error error) {
  update_error_ = error;
  retry_time_ = loop_.get_monotonic_time() + kRetryDelay;
}

Task<void> FileWriter::confirm_registration() {
  hit_probe<"client.registration_confirmed_after_silence">();
  std::ignore = co_await send_update(Update::KEEP);
}

Task<void> FileWriter::release_registration() {
  // A delayed REGISTER must not follow the RELEASE.
  if (registration_.get_state() == State::kUnknown)
    co_await session_.wait_for_cancelled_mutations();
  if (unreported_loss_) co_return;
  if (!has_writes_) ++services_.unused_registration_count;
  std::ignore = co_await send_update(Update::RELEASE);
}

Task<void> FileWriter::report_loss() {
  const std::uint64_t error_count = errors_.get_count();
  const auto status = co_await send_report();
  if (status.has_error(Error::kOutcomeUnknown)) co_return;
  // Nobody can publish a freed file, or truncate a sealed one.
  if (!status && status.error() != Error::kStale && status.error() != Error::kSealed) {
    record_refusal(status.error());
    co_return;
  }
  // The registration has ended before a loss that happened meanwhile.
  if (errors_.get_count() != error_count) co_return;
  services_.lost_writes.record_report(file_, registration_.get_truncation_time(),
                                      /*has_failure_mark=*/true);
  unreported_loss_.reset();
  has_unordered_bytes_ = false;
}

Task<Result<void>> FileWriter::send_report() {
  // The next holder of an expired lock may have begun a rerun, which the refusal must not mark.
  // So may any client while this one's key was refused or its host was evicted.
  const bool may_follow_rerun =
      registration_.is_absent() && fence_.get_number() != 0 &&
      (unreported_loss_ == Error::kLockLost || unreported_loss_ == Error::kIncompatible ||
       unreported_loss_ == Error::kHostEvicted);
  if (may_follow_rerun && !has_unordered_bytes_) {
    registration_.set_truncation_time(get_seen_truncation_time());
  } else if (has_unordered_bytes_ ||
             (registration_.is_absent() && unreported_loss_ != Error::kWriterRevoked)) {
    // Only the bytes of a revoked writer may be older than a truncation that it has not seen.
    const Call call{.credentials = get_credentials()};
    const auto state = co_await read_writer_state(session_, services_.poller, call, file_);
    if (!state) co_return state.error();
    registration_.set_truncation_time(state->truncation_time);
  }
  const auto result = co_await send_update(Update::REPORT_LOSS);
  if (!result) co_return result.error();
  co_return {};
}

void FileWriter::record_loss(Error error, std::span<const WriteBlock::Range> ranges) {
  if (!unreported_loss_) {
    get_logger().warn("writes to object {} were lost: {}", to_underlying(file_),
                      get_message(error));
    update_error_.reset();
  }
  unreported_loss_ = error;
  is_revoked_without_loss_ = false;
  services_.lost_writes.record_loss(file_, error, ranges);
  cache_.record_loss();
  if (error == Error::kWriterRevoked) {
    revoke_descriptors(registration_.get_truncation_time());
  } else {
    errors_.record_error(error);
  }
  wake();
}

void FileWriter::record_refused_write(Error error) {
  unreported_loss_ = error;
  services_.lost_writes.record_loss(file_, error, {});
  wake();
}

Timestamp FileWriter::get_seen_truncation_time() const {
  return std::max({registration_.get_truncation_time(), unbuffered_truncation_time_,
                   fence_.get_last_reply().truncation_time});
}

// The truncation that has revoked the fence may never be applied, so a failed write is a loss.
void FileWriter::handle_fence_revocation(bool is_local) {
  registration_.set_truncation_time(get_seen_truncation_time());
  is_revoked_without_loss_ = !unreported_loss_;
  revoke_descriptors(registration_.get_truncation_time(), is_local);
  wake();
}

void FileWriter::revoke_descriptors(Timestamp change_time, bool is_local) {
  services_.lost_writes.record_revocation(file_, change_time,
                                          !is_local && fence_.get_number() != 0);
  hit_probe<"client.writer_revoked">();
  errors_.record_error(Error::kWriterRevoked);
  const bool has_writable_bytes = external_caches_.needs_registration();
  external_caches_.revoke_caches();
  if (has_writable_bytes) evictions_.spawn(evict_revoked_caches());
  mark_changed();
}

// The caches' modified bytes arrive as write-backs, each of which is a loss. If there is none, the
// release removes the abandoned mark.
Task<void> FileWriter::evict_revoked_caches() {
  // The caller may be one of those write-backs, or a fill for whose page the eviction waits.
  co_await runtime::sleep_for(loop_, {});
  co_await external_caches_.run_action(ExternalCaches::Action::kEvictWritable,
                                       runtime::kNoDeadline);
  changed_.notify_all();
}

}  // namespace tetherfs::client
