#include "client/data/write_buffer.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "client/data/change_merger.h"
#include "client/operations/queries.h"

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

}  // namespace

bool WriteBuffer::has_overlap(std::uint64_t offset, std::uint64_t length) const {
  const auto is_overlapping = [&](std::uint64_t range_offset, std::uint64_t range_length) {
    return range_offset < offset + length && offset < range_offset + range_length;
  };
  for (const SealedBlock& sealed : sealed_blocks_) {
    for (const WriteBlock::Range& range : sealed.block.ranges) {
      if (is_overlapping(range.offset, range.length)) return true;
    }
  }
  return std::ranges::any_of(open_block_.get_ranges(), [&](const auto& range) {
    return is_overlapping(range.first, range.second.size());
  });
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

std::size_t WriteBuffer::write(const Credentials& credentials, std::uint64_t lease,
                               std::uint64_t offset, std::string_view data,
                               std::string_view baseline) {
  // The baselines of a block are concatenated in the order of their offsets.
  const bool fits_baseline =
      baseline.empty() ? open_baseline_.empty()
                       : !open_baseline_.empty() && offset >= open_block_.get_end_offset();
  if (credentials.uid != credentials_.uid || lease != lease_ || !fits_baseline) seal();
  if (open_block_.is_empty()) {
    credentials_ = credentials;
    lease_ = lease;
    seal_timer_.start_after(kSealDelay, [this] { seal(); });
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
  last_write_time_ = session_.estimate_server_time();
  if (open_block_.get_free_bytes() == 0) seal();
  return data.size();
}

Task<Result<void>> WriteBuffer::drain(runtime::MonotonicTime deadline) {
  seal();
  const std::uint64_t block_count = removed_block_count_ + sealed_blocks_.size();
  while (removed_block_count_ < block_count) {
    if (!co_await progress_.wait(deadline)) co_return Error::kUnavailable;
  }
  co_return {};
}

Task<Result<std::optional<Attributes>>> WriteBuffer::drain_with_changes(
    Call call, proto::SetAttributesRequest changes) {
  if (open_block_.is_empty() || call.credentials.uid != credentials_.uid) {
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

void WriteBuffer::require_unchanged_content(const Attributes& file) {
  if (is_empty()) return;
  seal();
  conditional_block_count_ = removed_block_count_ + sealed_blocks_.size();
  if (!expected_file_) expected_file_ = file;
  progress_.notify_all();
}

Task<Result<Attributes>> WriteBuffer::commit_next_batch() {
  while (sealed_blocks_.empty() || !sealed_blocks_.front().upload_status) co_await progress_.wait();
  const SealedBlock& first = sealed_blocks_.front();
  const std::vector<WriteBlock*> batch = select_batch();
  const Result<void> upload_status = first.upload_status.value();
  Result<Attributes> attributes;
  if (upload_status) {
    attributes = co_await commit_or_restart(batch);
    commit_id_.reservation.reset();
    if (attributes && expected_file_) expected_file_ = *attributes;
  } else {
    attributes = upload_status.error();
  }
  if (!attributes) {
    hit_probe<"client.buffered_writes_discarded">();
    seal();
    uploads_.cancel_all();
  }
  remove_blocks(attributes ? batch.size() : sealed_blocks_.size());
  co_return attributes;
}

void WriteBuffer::seal() {
  if (open_block_.is_empty()) return;
  seal_timer_.cancel();
  sealed_blocks_.push_back({.block = open_block_.take_block(),
                            .baseline = std::exchange(open_baseline_, {}),
                            .credentials = credentials_,
                            .lease = lease_});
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
    if (!sealed.upload_status || !*sealed.upload_status || !sealed.baseline.empty() ||
        sealed.lease != first.lease || sealed.credentials.uid != first.credentials.uid ||
        extent_count > kMaxExtentsPerWrite || inline_bytes > kMaxInlineBytes) {
      break;
    }
    batch.push_back(&sealed.block);
    if (!sealed.changes.expired()) break;
  }
  return batch;
}

Task<Result<Attributes>> WriteBuffer::commit_batch(std::span<WriteBlock* const> batch) {
  const SealedBlock& first = sealed_blocks_.front();
  const Call call{.credentials = first.credentials, .retained_id = &commit_id_};
  const WriteTarget target{.file = file_, .lease = first.lease};
  if (!first.baseline.empty()) {
    co_return co_await commit_changes(session_, content_, call, target, first.block,
                                      first.baseline);
  }
  if (const auto changes = sealed_blocks_[batch.size() - 1].changes.lock()) {
    const Call changing_call{.credentials = changes->credentials, .retained_id = &commit_id_};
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
  // The kernel always waits for the write-back of a mapping.
  const bool is_write_back = !sealed_blocks_.front().baseline.empty();
  std::optional<Result<Attributes>> result;
  runtime::TaskScope commit;
  if (is_write_back || !expected_file_) commit.spawn(store_commit_result(batch, result));
  while (!result) {
    if (!is_write_back && expected_file_) {
      commit.cancel_all();
      co_return co_await commit_if_unchanged(batch, *expected_file_);
    }
    co_await progress_.wait();
  }
  co_return *result;
}

Task<void> WriteBuffer::store_commit_result(std::span<WriteBlock* const> batch,
                                            std::optional<Result<Attributes>>& result) {
  result = co_await commit_batch(batch);
  progress_.notify_all();
}

Task<Result<Attributes>> WriteBuffer::commit_if_unchanged(std::span<WriteBlock* const> batch,
                                                          Attributes expected) {
  const Call call{.credentials = sealed_blocks_.front().credentials, .retained_id = &commit_id_};
  WriteTarget target{.file = file_,
                     .lease = sealed_blocks_.front().lease,
                     .expected_change_time = expected.change_time};
  while (true) {
    auto file = co_await commit_blocks(session_, call, target, batch);
    if (!file.has_error(Error::kWouldBlock)) co_return file;
    // A rename or chmod moves only the change time.
    file = co_await get_attributes(session_, call, file_, Via::kDescriptor);
    if (!file) co_return file;
    if (file->modification_time != expected.modification_time || file->size != expected.size) {
      co_return Error::kOutcomeUnknown;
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
  if (removed_block_count_ >= conditional_block_count_) expected_file_.reset();
  end_offset_ = open_block_.get_end_offset();
  for (const SealedBlock& sealed : sealed_blocks_) {
    const WriteBlock::Range& last = sealed.block.ranges.back();
    end_offset_ = std::max(end_offset_, last.offset + last.length);
  }
  progress_.notify_all();
  budget_.released.notify_all();
}

}  // namespace tetherfs::client
