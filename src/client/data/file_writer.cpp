#include "client/data/file_writer.h"

#include <array>
#include <tuple>
#include <utility>

#include <absl/cleanup/cleanup.h>

#include "base/planted_bug.h"
#include "base/probe.h"
#include "client/operations/queries.h"
#include "client/sessions/lapse_guard.h"

namespace tetherfs::client {
namespace {

// A repeated mutation permits truncations for this long, so that a loop of them cannot starve it.
constexpr std::chrono::seconds kTruncationTolerance{1};

// Returns whether a lapse guards a change that began at `start_time` against a truncation of
// `file` at `time`. This client's own truncation may have begun before `file` had a FileWriter.
bool is_during_lapse(Session& session, ObjectId file, runtime::MonotonicTime start_time,
                     Timestamp time) {
  const LapseGuard& guard = session.get_lapse_guard();
  const auto lapse = guard.find_lapse(start_time);
  return lapse && time > guard.exclude_own_truncation(file, lapse->truncation_limit);
}

}  // namespace

Task<Result<void>> FileWriter::write(const Call& call, Descriptor descriptor, std::uint64_t offset,
                                     std::string_view data, std::string_view baseline) {
  const auto status =
      co_await buffer_write(call, descriptor, offset, data, baseline, /*is_write_back=*/false);
  if (!status) co_await handle_failed_write(call, descriptor, status.error());
  co_return status;
}

Task<void> FileWriter::handle_failed_write(const Call& call, Descriptor descriptor, Error error) {
  // Without a fence, the servers would refuse the report for the same reason as the write. With a
  // deadline, an unknown outcome is the timeout of a library's caller, which may repeat the write.
  // After the refusal of a key, the report is repeated until the client has a new one.
  const bool is_unknown = error == Error::kOutcomeUnknown && call.deadline == runtime::kNoDeadline;
  const bool is_loss = error == Error::kNoSpace || error == Error::kQuotaExceeded ||
                       error == Error::kTooManyWriters || error == Error::kIncompatible ||
                       (fence_.is_held() && (error == Error::kAccessDenied ||
                                             error == Error::kHostEvicted || is_unknown));
  if (is_loss && errors_.get_status(descriptor.error_count_at_open)) record_loss(error, {});
  // Unlike record_loss, this must not revoke the descriptors that were opened since.
  if (error == Error::kWriterRevoked && std::exchange(is_revoked_without_loss_, false))
    record_refused_write(error);
  // The File can write again after the unlock.
  if (error == Error::kLockLost && errors_.get_status(descriptor.error_count_at_open))
    record_refused_write(error);
  if (!errors_.get_status(descriptor.error_count_at_open))
    services_.lost_writes.record_failed_write(file_);
  // Under a refused key only a registration keeps another client from publishing the file. Without
  // one the write waits for a new key, as it would for the end of an outage.
  const auto needs_new_key = [&] {
    return update_error_ == Error::kIncompatible && !registration_.is_held() &&
           call.deadline == runtime::kNoDeadline;
  };
  while (unreported_loss_ && (!update_error_ || needs_new_key())) {
    if (!co_await changed_.wait(call.deadline)) break;
  }
}

Task<Result<void>> FileWriter::write_back(const Call& call, Descriptor descriptor,
                                          std::uint64_t offset, std::string_view data,
                                          std::string_view baseline) {
  if (data.empty()) co_return {};
  const auto status =
      co_await buffer_write(call, descriptor, offset, data, baseline, /*is_write_back=*/true);
  if (status) co_return status;
  record_arrival();
  // From a flush, Error::kUnavailable would mean that the bytes are still buffered.
  record_loss(status.has_error(Error::kUnavailable) ? Error::kOutcomeUnknown : status.error(),
              std::array{WriteBlock::Range{offset, static_cast<std::uint32_t>(data.size())}});
  co_return status;
}

Task<Result<void>> FileWriter::prepare_fill(runtime::MonotonicTime deadline) {
  // Until this returns the fill adds no bytes, so locks need not wait for this file's partition.
  const absl::Cleanup record_fill = [this] { external_caches_.record_fill(); };
  external_caches_.record_fill_request();
  if (!external_caches_.needs_registration()) co_return {};
  mark_changed();
  const WriterFence::Change change(fence_);
  if (const auto loaded = co_await session_.load_cluster_map(deadline); !loaded) co_return loaded;
  if (!is_running_) wake();
  if (is_planted(PlantedBug::kFillBeforeRegistration)) co_return {};
  const auto status = co_await wait_for_registration(deadline, change, /*is_write_back=*/false);
  mark_changed();
  co_return status;
}

Task<Result<void>> FileWriter::drain(runtime::MonotonicTime deadline, Release release) {
  const bool awaits_release =
      release == Release::kAlways || (release == Release::kAfterWrites && has_writes_);
  if (awaits_release) request_release();
  buffer_.seal();
  return wait_for_blocks(deadline, awaits_release);
}

Task<Result<void>> FileWriter::drain_with_later_writes(runtime::MonotonicTime deadline) {
  requested_block_number_ = buffer_.get_last_block_number();
  wake();
  return wait_for_blocks(deadline, /*awaits_release=*/false);
}

Task<void> FileWriter::drain_for_callback() {
  std::ignore = co_await drain(runtime::kNoDeadline);
  while (unreported_loss_) co_await changed_.wait();
}

bool FileWriter::is_unconfirmed() const {
  return evictions_.get_task_count() > 0 || registration_.get_state() == State::kRevoked ||
         registration_.is_expired();
}

// While the registration lasts, a truncation waits until this client has the reply to its commit.
bool FileWriter::may_be_truncated_after_commit(const Attributes& file) const {
  return running_commit_ && running_commit_->releases_registration &&
         file.change_time > running_commit_->earlier_change_time &&
         file.size < buffer_.get_end_offset();
}

Task<Result<void>> FileWriter::wait_until_confirmed(runtime::MonotonicTime deadline) {
  while ((is_unconfirmed() || unreported_loss_) && !update_error_) {
    if (!co_await changed_.wait(deadline)) co_return Error::kUnavailable;
  }
  co_return {};
}

void FileWriter::request_release() {
  if (!is_running_) return;
  is_release_requested_ = true;
  buffer_.seal();
  wake();
}

std::optional<proto::WriterUpdate> FileWriter::start_registration() {
  if (is_running_ || fence_.has_ordinary_changes()) return std::nullopt;
  fence_.set_registration_in_truncation(true);
  proto::WriterUpdate update = registration_.start_update(proto::WriterUpdate::REGISTER);
  wake();
  return update;
}

void FileWriter::finish_registration(const proto::WriterUpdate& update,
                                     const Result<FileChange>& result) {
  fence_.set_registration_in_truncation(false);
  registration_.finish_update(update, result);
  release_time_ = loop_.get_monotonic_time() + kIdleTimeout;
  wake();
}

void FileWriter::adopt_registration(const proto::WriterUpdate& update, const FileChange& creation,
                                    CallbackPoller::Confirmation confirmation) {
  // A later registration of this client has replaced it, or is about to.
  if (!is_running_ && !registration_.has_number()) {
    registration_.adopt_update(confirmation);
    finish_registration(update, creation);
  }
  if (update.includes_fence()) fence_.adopt(update.registration(), confirmation);
}

void FileWriter::record_truncation(const FileChange& change, std::uint64_t error_count) {
  own_truncation_time_ = change.attributes.change_time;
  is_revoked_without_loss_ = false;
  registration_.set_truncation_time(own_truncation_time_);
  mark_changed();
  // A write that was lost meanwhile may have followed the truncation.
  if (errors_.get_count() != error_count) return;
  errors_.record_truncation();
  services_.lost_writes.record_truncation(file_, 0);
  if (buffer_.is_empty()) has_unordered_bytes_ = false;
  if (std::exchange(unreported_loss_, std::nullopt)) wake();
}

Task<Result<void>> FileWriter::buffer_write(const Call& call, Descriptor descriptor,
                                            std::uint64_t offset, std::string_view data,
                                            std::string_view baseline, bool is_write_back) {
  const WriterFence::Change change(fence_);
  if (const auto loaded = co_await session_.load_cluster_map(call.deadline); !loaded)
    co_return loaded;
  record_credentials(call.credentials);
  // The bytes of an external cache may be older than an unlock request.
  LockLeases& leases = session_.get_lock_leases();
  const WriteSource source{
      .descriptor = descriptor.id,
      .credentials = call.credentials,
      .lease = is_write_back ? leases.get_lease(file_) : leases.get_write_lease(file_),
      .sequence =
          is_write_back ? session_.get_lock_fence().get_write_back_sequence() : call.sequence,
      .is_synchronous = descriptor.is_synchronous};
  const LockLeases::Pin lease_pin = leases.pin_lease(file_);
  if (source.lease == kExpiredLease && !is_planted(PlantedBug::kNoLockFence))
    co_return Error::kLockLost;
  while (!data.empty()) {
    const auto status =
        co_await wait_for_admission(call, change, descriptor, source.sequence, is_write_back);
    if (!status) co_return status;
    const std::size_t byte_count = buffer_.write(source, offset, data, baseline);
    record_arrival();
    session_.get_operations().record_accepted_bytes(call.operation_id, byte_count);
    services_.inputs.record_write(file_);
    services_.unused_registration_count = 0;
    if (lease_pin) lease_pin_ = LockLeases::copy_pin(lease_pin);
    has_writes_ = true;
    release_time_ = loop_.get_monotonic_time() + kIdleTimeout;
    if (std::exchange(is_release_requested_, false) || !is_running_) wake();
    offset += byte_count;
    data.remove_prefix(byte_count);
    if (!baseline.empty()) baseline.remove_prefix(byte_count);
  }
  co_return {};
}

// Each wait may invalidate what an earlier one has established, so all repeat until none suspends.
Task<Result<void>> FileWriter::wait_for_admission(const Call& call,
                                                  const WriterFence::Change& change,
                                                  Descriptor descriptor, std::uint64_t sequence,
                                                  bool is_write_back) {
  LockFence& fence = session_.get_lock_fence();
  while (true) {
    if (const auto status = co_await fence.confirm_locks(sequence, call.deadline); !status)
      co_return status;
    // No byte may be stored behind the gap that discarded writes have left.
    if (const auto status = errors_.get_status(descriptor.error_count_at_open);
        !status && (!descriptor.shares_pages || status.error() == Error::kWriterRevoked) &&
        !is_planted(PlantedBug::kWriteAfterLoss)) {
      co_return status;
    }
    // The page may hold stores from before the revocation, whichever File the kernel has chosen.
    if (evictions_.get_task_count() > 0) co_return Error::kWriterRevoked;
    if (!buffer_.has_space()) {
      if (!co_await buffer_.wait_for_space(call.deadline)) co_return Error::kUnavailable;
    } else if (!can_accept_bytes(is_write_back)) {
      if (const auto status = co_await wait_for_registration(call.deadline, change, is_write_back);
          !status)
        co_return status;
    } else {
      co_return {};
    }
  }
}

void FileWriter::record_arrival() {
  if (is_planted(PlantedBug::kTruncationSupersedesLaterLoss)) return;
  const bool is_stalled = services_.poller.has_overdue_callback(file_);
  if (is_stalled) registration_.record_uncovered_write();
  has_unordered_bytes_ |= !registration_.is_held() || registration_.is_expired() || is_stalled;
  if (has_unordered_bytes_) mark_changed();
}

// A write-back needs no confirmation, because its bytes were accepted long before.
bool FileWriter::can_accept_bytes(bool is_write_back) const {
  if (unreported_loss_) return false;
  if (is_planted(PlantedBug::kWriteBeforeRegistration) && registration_.is_absent()) return true;
  return registration_.is_held() && (is_write_back || !registration_.is_expired());
}

Task<Result<void>> FileWriter::wait_for_registration(runtime::MonotonicTime deadline,
                                                     const WriterFence::Change& change,
                                                     bool is_write_back) {
  if (can_accept_bytes(is_write_back)) co_return {};
  const Timestamp change_time = change.get_change_time();
  const std::uint64_t error_count = errors_.get_count();
  ++waiter_count_;
  // The loop resumes only after the caller has used the registration.
  const absl::Cleanup finish_wait = [this] {
    --waiter_count_;
    changed_.notify_all();
  };
  wake();
  while (!can_accept_bytes(is_write_back)) {
    if (errors_.is_revoked(error_count) || evictions_.get_task_count() > 0)
      co_return Error::kWriterRevoked;
    if (update_error_) co_return *update_error_;
    if (!co_await changed_.wait(deadline)) co_return Error::kUnavailable;
  }
  // Had the client been registered during the outage, that truncation would have revoked it.
  if (!change.is_fenced() && !has_writes_ &&
      registration_.get_truncation_time() > std::max(change_time, own_truncation_time_) &&
      is_during_lapse(session_, file_, change.get_start_time(),
                      registration_.get_truncation_time()) &&
      !errors_.is_revoked(error_count)) {
    hit_probe<"client.file_truncated_during_registration">();
    revoke_descriptors(change_time, /*is_local=*/true);
  }
  if (errors_.is_revoked(error_count)) co_return Error::kWriterRevoked;
  co_return {};
}

Task<Result<FileChange>> FileWriter::commit_fenced(const WriterFence::Change& change,
                                                   UnbufferedMutation mutation) {
  if (!change.is_fenced()) co_return co_await mutation({});
  const proto::WriterFence fence = services_.poller.make_fence(change.get_fence_number());
  const auto result = co_await mutation({.fence = &fence});
  if (result) unbuffered_truncation_time_ = result->truncation_time;
  if (result.has_error(Error::kWriterRevoked)) fence_.record_revocation(fence.number());
  co_return result;
}

Task<Result<void>> FileWriter::acquire_fence(const Call& call, runtime::MonotonicTime start_time) {
  const bool was_held = fence_.is_held();
  const Timestamp change_time = std::max(cache_.get_attributes().change_time, own_truncation_time_);
  if (const auto status = co_await fence_.acquire(call); !status) co_return status;
  const auto lapse = co_await session_.get_lapse_guard().wait_for_lapse(start_time, call.deadline);
  if (!lapse) co_return lapse.error();
  // This client may have truncated the file during the wait.
  if (!was_held && fence_.is_held() &&
      fence_.get_last_reply().truncation_time > std::max(change_time, own_truncation_time_) &&
      is_during_lapse(session_, file_, start_time, fence_.get_last_reply().truncation_time)) {
    revoke_descriptors(change_time, /*is_local=*/true);
  }
  co_return {};
}

Task<Result<FileChange>> FileWriter::commit_unbuffered(const Call& call,
                                                       const WriterFence::Change& change,
                                                       UnbufferedMutation mutation) {
  if (change.is_fenced()) co_return co_await commit_fenced(change, std::move(mutation));
  Timestamp change_time = change.get_change_time();
  for (runtime::Duration tolerance{};; tolerance = kTruncationTolerance) {
    const auto result = co_await mutation({.max_truncation_time = std::max<Timestamp>(
                                               change_time + tolerance, own_truncation_time_)});
    if (!result.has_error(Error::kWouldBlock)) co_return result;
    const auto file = co_await get_attributes(session_, call, file_, Via::kDescriptor);
    if (!file) co_return file.error();
    // As in wait_for_registration. The truncation is not later than the last change.
    if (is_during_lapse(session_, file_, change.get_start_time(), file->change_time)) {
      revoke_descriptors(change_time, /*is_local=*/true);
      co_return Error::kWriterRevoked;
    }
    change_time = file->change_time;
  }
}

// Another call may have found the revocation, before or after the client learned of the recovery.
Task<Result<void>> FileWriter::detect_lost_commits(runtime::MonotonicTime deadline) {
  const std::uint64_t version = session_.get_recovery_version();
  if (fence_.predates_recovery()) {
    if (const auto status = co_await fence_.detect_revocation(deadline); !status) co_return status;
  }
  checked_recovery_version_ = version;
  if (!std::exchange(is_revoked_without_loss_, false)) co_return {};
  // The lost commits may have followed the publication that the recovered log shows.
  registration_.record_uncovered_write();
  record_refused_write(Error::kWriterRevoked);
  co_return {};
}

Task<Result<void>> FileWriter::wait_for_blocks(runtime::MonotonicTime deadline,
                                               bool awaits_release) {
  const std::uint64_t block_number = buffer_.get_last_block_number();
  if (!restored_ && (fence_.predates_recovery() ||
                     checked_recovery_version_ != session_.get_recovery_version())) {
    if (const auto status = co_await detect_lost_commits(deadline); !status) co_return status;
  }
  while (!buffer_.has_removed(block_number) || (awaits_release && is_release_requested_) ||
         (unreported_loss_ && !update_error_)) {
    if (unreported_loss_ && is_planted(PlantedBug::kLossReportedLate)) break;
    if (!co_await changed_.wait(deadline)) co_return Error::kUnavailable;
  }
  co_return {};
}

}  // namespace tetherfs::client
