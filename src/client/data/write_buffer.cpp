#include "client/data/write_buffer.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "client/data/change_merger.h"
#include "client/operations/queries.h"
#include "replication/lease_timing.h"

namespace tetherfs::client {
namespace {

constexpr std::size_t kMaxBytesPerClient = 256 * kMebibyte;
// Beyond that, and up to twice as much, each partition may use this. Files of an unavailable
// partition then cannot stop the writes to others.
constexpr std::size_t kReservedBytesPerPartition = 8 * kMebibyte;
// Also bounds the parallel uploads of a file, and the share that an unavailable file can occupy.
constexpr std::size_t kMaxBytesPerFile = 64 * kMebibyte;
// Scattered short writes fill blocks with few bytes but many ranges.
constexpr std::size_t kMaxBlocksPerFile = 64;
constexpr std::chrono::seconds kSealDelay{1};
// Another client's rename or link waits for the next commit. After one, more are likely.
constexpr std::chrono::milliseconds kShortSealDelay{50};
constexpr std::chrono::seconds kShortDelayPeriod{2};
constexpr std::chrono::seconds kOverdueBlockAge{3};

}  // namespace

void WriteBuffer::visit_range(
    std::uint64_t offset, std::uint64_t length,
    absl::FunctionRef<void(std::uint64_t, std::string_view)> visitor) const {
  const auto visit_overlap = [&](std::uint64_t range_offset, std::string_view data) {
    const std::uint64_t begin = std::max(offset, range_offset);
    const std::uint64_t end = std::min(offset + length, range_offset + data.size());
    if (begin < end) visitor(begin, data.substr(begin - range_offset, end - begin));
  };
  for (const SealedBlock& sealed : sealed_blocks_) {
    std::string_view data = sealed.block.data.get_view();
    for (const WriteBlock::Range& range : sealed.block.ranges) {
      visit_overlap(range.offset, data.substr(0, range.length));
      data.remove_prefix(range.length);
    }
  }
  for (const auto& [range_offset, data] : open_block_.get_ranges())
    visit_overlap(range_offset, data);
}

bool WriteBuffer::has_overlap(std::uint64_t offset, std::uint64_t length) const {
  bool has_piece = false;
  visit_range(offset, length, [&](std::uint64_t, std::string_view) { has_piece = true; });
  return has_piece;
}

bool WriteBuffer::has_only_writes_of(const Writer& writer) const {
  return writer_.get() == &writer && open_baseline_.empty() &&
         std::ranges::all_of(sealed_blocks_, [&](const SealedBlock& sealed) {
           return sealed.writer.get() == &writer && sealed.baseline.empty() &&
                  sealed.condition == WriteCondition::kNone && !sealed.is_discarded;
         });
}

std::vector<WriteBuffer::Piece> WriteBuffer::copy_range(std::uint64_t offset,
                                                        std::uint64_t length) const {
  std::vector<Piece> pieces;
  visit_range(offset, length, [&](std::uint64_t piece_offset, std::string_view data) {
    pieces.push_back({piece_offset, std::string(data)});
  });
  return pieces;
}

void WriteBuffer::apply_to(Attributes& attributes) const {
  if (is_empty()) return;
  attributes.size = std::max(attributes.size, end_offset_);
  // An upper bound: the client does not know which writes fill holes.
  attributes.allocated_bytes = std::min(attributes.size, attributes.allocated_bytes + byte_count_);
  attributes.change_time = std::max(attributes.change_time, last_write_time_);
  attributes.modification_time = attributes.change_time;
}

Task<bool> WriteBuffer::wait_for_space(runtime::MonotonicTime deadline) {
  while (byte_count_ >= kMaxBytesPerFile || sealed_blocks_.size() >= kMaxBlocksPerFile ||
         budget_.used_bytes >=
             (partition_bytes_ < kReservedBytesPerPartition ? 2 : 1) * kMaxBytesPerClient) {
    if (sealed_blocks_.empty()) seal();
    if (!co_await budget_.released.wait(deadline)) co_return false;
  }
  co_return true;
}

std::size_t WriteBuffer::write(const std::shared_ptr<Writer>& writer,
                               const Credentials& credentials, std::uint64_t lease,
                               std::uint64_t sequence, std::uint64_t offset, std::string_view data,
                               std::string_view baseline,
                               std::optional<Timestamp> max_truncation_time) {
  // The baselines of a block are concatenated in the order of their offsets.
  const bool fits_baseline =
      baseline.empty() ? open_baseline_.empty()
                       : !open_baseline_.empty() && offset >= open_block_.get_end_offset();
  if (writer != writer_ || credentials.uid != credentials_.uid || lease != lease_ ||
      sequence < sequence_ || !fits_baseline || max_truncation_time != open_max_truncation_time_) {
    seal();
  }
  if (open_block_.is_empty()) {
    credentials_ = credentials;
    writer_ = writer;
    lease_ = lease;
    sequence_ = sequence;
    open_max_truncation_time_ = max_truncation_time;
    first_write_time_ = session_.get_loop().get_monotonic_time();
    start_seal_timer();
  }
  data = data.substr(0, open_block_.get_free_bytes());
  const std::size_t old_byte_count = open_block_.get_byte_count();
  open_block_.write(offset, data);
  open_baseline_ += baseline.substr(0, data.size());
  const std::size_t added_bytes = open_block_.get_byte_count() - old_byte_count;
  byte_count_ += added_bytes;
  budget_.used_bytes += added_bytes;
  partition_bytes_ += added_bytes;
  end_offset_ = std::max(end_offset_, offset + data.size());
  last_write_time_ = session_.estimate_commit_time();
  last_write_monotonic_time_ = session_.get_loop().get_monotonic_time();
  if (open_block_.get_free_bytes() == 0) seal();
  return data.size();
}

void WriteBuffer::report_write(bool is_lock_confirmed) {
  reporter_.record_write(is_lock_confirmed);
  if (reporter_.has_unreported_writes()) progress_.notify_all();
}

Task<bool> WriteBuffer::wait_until_reported(runtime::MonotonicTime deadline) {
  co_await reporter_.validate_report(deadline);
  if (!reporter_.has_unreported_writes()) co_return true;
  progress_.notify_all();
  co_return co_await reporter_.wait_until_reported(deadline);
}

Task<Result<void>> WriteBuffer::drain(runtime::MonotonicTime deadline) {
  seal();
  const std::uint64_t block_count = removed_block_count_ + sealed_blocks_.size();
  while (removed_block_count_ < block_count || has_unreported_loss_) {
    if (!co_await progress_.wait(deadline)) co_return Error::kUnavailable;
  }
  co_return {};
}

Task<Result<std::optional<Attributes>>> WriteBuffer::drain_with_changes(
    Call call, proto::SetAttributesRequest changes) {
  // The changes may depend on other locks than the block.
  if (open_block_.is_empty() || call.credentials.uid != credentials_.uid ||
      session_.get_lock_fence().has_locks()) {
    co_return std::optional<Attributes>();
  }
  const auto attached = std::make_shared<AttachedChanges>(
      AttachedChanges{.credentials = call.credentials, .request = std::move(changes)});
  seal();
  sealed_blocks_.back().changes = attached;
  const auto drained = co_await drain(call.deadline);
  if (attached->may_be_applied && !attached->result) co_return Error::kOutcomeUnknown;
  if (!drained && !attached->result) co_return drained.error();
  co_return attached->result;
}

void WriteBuffer::abandon_writes(const Writer& writer, WriteCondition condition,
                                 const Attributes& file) {
  if (!session_.is_feature_active(protocol::Feature::kConditionalWrite)) return;
  seal();
  for (SealedBlock& sealed : sealed_blocks_) {
    if (sealed.writer.get() == &writer) sealed.condition = std::max(sealed.condition, condition);
  }
  if (!expected_file_ && get_condition() == WriteCondition::kUnchangedContent)
    expected_file_ = file;
  progress_.notify_all();
}

WriteCondition WriteBuffer::get_condition() const {
  WriteCondition condition = WriteCondition::kNone;
  for (const SealedBlock& sealed : sealed_blocks_) {
    if (!sealed.is_discarded) condition = std::max(condition, sealed.condition);
  }
  return condition;
}

void WriteBuffer::abandon_overdue_blocks() {
  // After a pause of the process, the commit starts before the mount can call abandon_writes.
  const runtime::MonotonicTime now = session_.get_loop().get_monotonic_time();
  for (SealedBlock& sealed : sealed_blocks_) {
    if (sealed.writer->abandons_overdue_writes && reporter_.is_enabled() &&
        now > sealed.first_write_time + kOverdueBlockAge) {
      sealed.condition = std::max(sealed.condition, WriteCondition::kNotTruncated);
    }
  }
}

// The stores precede the arrival of their write-back, so a later truncation voids their loss. That
// time is estimated again, because the servers' clocks may have stepped since.
void WriteBuffer::record_refused_write_back() {
  if (!session_.get_lock_leases().is_lease_confirmed(file_)) return;
  has_refused_write_back_ = true;
  const runtime::Duration age =
      session_.get_loop().get_monotonic_time() - last_write_monotonic_time_;
  reporter_.raise_write_time(session_.estimate_commit_time() -
                             replication::subtract_drift_margin(age));
}

// Includes the later blocks of their writers, which must not be stored behind a gap.
void WriteBuffer::discard_blocks(absl::FunctionRef<bool(const SealedBlock&)> is_refused) {
  seal();
  std::vector<const SealedBlock*> refused_blocks;
  for (SealedBlock& sealed : sealed_blocks_) {
    if (is_refused(sealed)) refused_blocks.push_back(&sealed);
    const auto has_same_writer = [&sealed](const SealedBlock* refused) {
      return refused->writer == sealed.writer;
    };
    if (std::ranges::any_of(refused_blocks, has_same_writer)) sealed.is_discarded = true;
  }
  if (get_condition() != WriteCondition::kUnchangedContent) expected_file_.reset();
}

Task<void> WriteBuffer::wait_for_batch() {
  while (sealed_blocks_.empty() || !sealed_blocks_.front().upload_status) {
    if (reporter_.has_unreported_writes()) {
      // The base change time also applies to the blocks before the unreported writes.
      const auto has_no_condition = [this] {
        abandon_overdue_blocks();
        return get_condition() == WriteCondition::kNone;
      };
      co_await reporter_.send_report(credentials_, proto::BufferReport::PENDING, has_no_condition);
    } else {
      co_await progress_.wait();
    }
  }
}

Task<Result<Attributes>> WriteBuffer::commit_next_batch() {
  while (!sealed_blocks_.front().is_discarded) {
    const std::vector<WriteBlock*> batch = select_batch();
    const Result<void> upload_status = sealed_blocks_.front().upload_status.value();
    Result<Attributes> attributes;
    if (upload_status) {
      attributes = co_await commit_with_report(batch);
    } else {
      attributes = upload_status.error();
    }
    if (attributes.has_error(Error::kWouldBlock)) {
      // The stores that a write-back contains may be older than any truncation.
      const bool has_write_back = std::ranges::any_of(
          sealed_blocks_, [](const SealedBlock& sealed) { return !sealed.baseline.empty(); });
      if (!has_write_back &&
          co_await reporter_.adopt_earlier_truncation(sealed_blocks_.front().first_write_time)) {
        continue;
      }
      const SealedBlock& first = sealed_blocks_.front();
      if (first.max_truncation_time ||
          (has_write_back && commit_condition_ == WriteCondition::kNotTruncated))
        record_refused_write_back();
      discard_blocks([&](const SealedBlock& sealed) {
        return first.max_truncation_time ? &sealed == &first
                                         : sealed.condition >= commit_condition_;
      });
      continue;
    }
    if (attributes && expected_file_) expected_file_ = *attributes;
    if (!attributes) {
      hit_probe<"client.buffered_writes_discarded">();
      seal();
      uploads_.cancel_all();
    }
    remove_blocks(attributes ? batch.size() : sealed_blocks_.size());
    co_return attributes;
  }
  remove_blocks(1);
  co_return Error::kWouldBlock;
}

Task<void> WriteBuffer::report_loss(Timestamp write_time) {
  // The write-backs that follow a refused one are dropped without a commit.
  if (has_refused_write_back_) reporter_.raise_write_time(write_time);
  co_await reporter_.send_report(credentials_, proto::BufferReport::LOST);
  has_unreported_loss_ = false;
  progress_.notify_all();
}

void WriteBuffer::start_seal_timer() {
  const auto delay = first_write_time_ < short_delay_end_time_ ? kShortSealDelay : kSealDelay;
  seal_timer_.start_at(first_write_time_ + delay, [this] { seal(); });
}

void WriteBuffer::seal() {
  if (open_block_.is_empty()) return;
  seal_timer_.cancel();
  sealed_blocks_.push_back({.block = open_block_.take_block(),
                            .baseline = std::exchange(open_baseline_, {}),
                            .max_truncation_time = open_max_truncation_time_,
                            .credentials = credentials_,
                            .lease = lease_,
                            .sequence = sequence_,
                            .writer = writer_,
                            .first_write_time = first_write_time_});
  uploads_.spawn(upload(sealed_blocks_.back()));
}

Task<void> WriteBuffer::upload(SealedBlock& sealed) {
  if (sealed.baseline.empty()) {
    sealed.upload_status =
        co_await upload_block(session_, file_, sealed.block, runtime::kNoDeadline);
  } else {
    sealed.upload_status.emplace();  // Its bytes are known only at the commit.
  }
  progress_.notify_all();
}

// Returns the longest prefix of uploaded blocks that fits one mutation.
std::vector<WriteBlock*> WriteBuffer::select_batch() {
  std::vector<WriteBlock*> batch;
  const SealedBlock& first = sealed_blocks_.front();
  if (!first.baseline.empty()) return {&sealed_blocks_.front().block};
  std::size_t extent_count = 0;
  std::size_t inline_bytes = 0;
  for (SealedBlock& sealed : sealed_blocks_) {
    extent_count += sealed.block.ranges.size();
    if (sealed.block.is_inline()) inline_bytes += sealed.block.data.size();
    if (sealed.is_discarded || !sealed.upload_status || !*sealed.upload_status ||
        !sealed.baseline.empty() || sealed.lease != first.lease ||
        sealed.credentials.uid != first.credentials.uid || extent_count > kMaxExtentsPerWrite ||
        inline_bytes > kMaxInlineBytes) {
      break;
    }
    if (sealed.sequence < first.sequence) break;
    batch.push_back(&sealed.block);
    if (!sealed.changes.expired()) break;
  }
  return batch;
}

WriteTarget WriteBuffer::get_write_target() {
  WriteTarget target{.file = file_,
                     .lease = sealed_blocks_.front().lease,
                     .max_truncation_time = sealed_blocks_.front().max_truncation_time,
                     .buffer_report = commit_report_,
                     .follows_metadata_change = &follows_metadata_change_};
  if (!target.max_truncation_time && commit_condition_ != WriteCondition::kNone &&
      reporter_.is_enabled()) {
    target.max_truncation_time = reporter_.get_base_change_time();
  }
  return target;
}

Task<Result<Attributes>> WriteBuffer::commit_with_report(std::span<WriteBlock* const> batch) {
  const auto is_last_batch = [&] {
    return batch.size() == sealed_blocks_.size() && open_block_.is_empty();
  };
  // A write-back may take several mutations, so its report follows them.
  const bool is_write_back = !sealed_blocks_.front().baseline.empty();
  const auto state = is_last_batch() ? proto::BufferReport::EMPTY : proto::BufferReport::PENDING;
  commit_report_ = is_write_back ? nullptr : reporter_.start_report(state);
  const auto attributes = co_await commit_or_restart(batch);
  commit_id_.reservation.reset();
  if (!attributes) co_return attributes;
  if (std::exchange(follows_metadata_change_, false)) {
    short_delay_end_time_ = session_.get_loop().get_monotonic_time() + kShortDelayPeriod;
    if (!open_block_.is_empty()) start_seal_timer();
  }
  reporter_.set_base_change_time(attributes->change_time);
  has_refused_write_back_ = false;
  if (!is_write_back) {
    reporter_.finish_report(attributes->change_time);
  } else if ((reporter_.is_pending() || reporter_.has_unreported_writes()) && is_last_batch()) {
    // After validate_report, the partition may still have the record of an unreported write.
    co_await reporter_.send_report(credentials_, proto::BufferReport::EMPTY);
  }
  co_return attributes;
}

Task<Result<Attributes>> WriteBuffer::commit_batch(std::span<WriteBlock* const> batch) {
  const SealedBlock& first = sealed_blocks_.front();
  const Call call{
      .credentials = first.credentials, .retained_id = &commit_id_, .sequence = first.sequence};
  const WriteTarget target = get_write_target();
  if (!first.baseline.empty()) {
    co_return co_await commit_changes(session_, content_, call, target, first.block,
                                      first.baseline);
  }
  if (const auto changes = sealed_blocks_[batch.size() - 1].changes.lock()) {
    const Call changing_call{
        .credentials = changes->credentials, .retained_id = &commit_id_, .sequence = call.sequence};
    WriteTarget changed_target = target;
    changed_target.attribute_changes = &changes->request;
    changes->may_be_applied = true;
    hit_probe<"client.attribute_changes_sent_with_write">();
    const auto attributes = co_await commit_blocks(session_, changing_call, changed_target, batch);
    if (attributes) changes->result = *attributes;
    if (attributes || attributes.has_error(Error::kOutcomeUnknown)) co_return attributes;
    // The error does not say which part was refused, so each is sent again by itself.
    changes->may_be_applied = false;
  }
  co_return co_await commit_blocks(session_, call, target, batch);
}

Task<Result<Attributes>> WriteBuffer::commit_or_restart(std::span<WriteBlock* const> batch) {
  abandon_overdue_blocks();
  std::optional<Result<Attributes>> result;
  while (!result) {
    commit_condition_ = get_condition();
    runtime::TaskScope commit;
    commit.spawn(store_commit_result(batch, result));
    while (!result && get_condition() == commit_condition_) co_await progress_.wait();
  }
  co_return *result;
}

Task<void> WriteBuffer::store_commit_result(std::span<WriteBlock* const> batch,
                                            std::optional<Result<Attributes>>& result) {
  // A write-back may take several mutations, which would conflict with each other.
  if (expected_file_ && sealed_blocks_.front().baseline.empty()) {
    result = co_await commit_if_unchanged(batch, *expected_file_);
  } else {
    result = co_await commit_batch(batch);
  }
  progress_.notify_all();
}

Task<Result<Attributes>> WriteBuffer::commit_if_unchanged(std::span<WriteBlock* const> batch,
                                                          Attributes expected) {
  const SealedBlock& first = sealed_blocks_.front();
  const Call call{
      .credentials = first.credentials, .retained_id = &commit_id_, .sequence = first.sequence};
  WriteTarget target = get_write_target();
  target.expected_change_time = expected.change_time;
  while (true) {
    auto file = co_await commit_blocks(session_, call, target, batch);
    if (!file.has_error(Error::kWouldBlock)) co_return file;
    // A rename or chmod moves only the change time.
    file = co_await get_attributes(session_, call, file_, Via::kDescriptor);
    if (!file) co_return file;
    const bool is_truncated = file->change_time == target.expected_change_time;
    if (is_truncated || file->modification_time != expected.modification_time ||
        file->size != expected.size) {
      co_return Error::kWouldBlock;
    }
    target.expected_change_time = file->change_time;
  }
}

void WriteBuffer::remove_blocks(std::size_t block_count) {
  for (std::size_t index = 0; index < block_count; ++index) {
    const std::size_t block_bytes = sealed_blocks_.front().block.data.size();
    byte_count_ -= block_bytes;
    budget_.used_bytes -= block_bytes;
    partition_bytes_ -= block_bytes;
    sealed_blocks_.pop_front();
  }
  removed_block_count_ += block_count;
  if (get_condition() != WriteCondition::kUnchangedContent) expected_file_.reset();
  end_offset_ = open_block_.get_end_offset();
  for (const SealedBlock& sealed : sealed_blocks_) {
    const WriteBlock::Range& last = sealed.block.ranges.back();
    end_offset_ = std::max(end_offset_, last.offset + last.length);
  }
  progress_.notify_all();
  budget_.released.notify_all();
}

}  // namespace tetherfs::client
