#include "client/data/write_buffer.h"

#include <algorithm>
#include <utility>

#include "base/content_limits.h"
#include "base/failpoint.h"
#include "base/logger.h"
#include "base/units.h"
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
// An overwrite takes no space in a block, but is saved like any other write.
constexpr std::size_t kMaxRecordBytesPerBlock = 2 * kMaxChunkBytes;
constexpr std::chrono::seconds kSealDelay{1};
// The timers of one client start at most 500 commits a second, unless that delays one by over 30 s.
constexpr std::chrono::milliseconds kTimedSealInterval{2};
constexpr std::chrono::seconds kMaxSlotDelay{30};

}  // namespace

bool WriteBuffer::HoleRange::try_extend(HoleRange next) {
  if (next.is_empty()) return true;
  if (is_empty()) begin = end = next.begin;
  if (end != next.begin) return false;
  end = next.end;
  return true;
}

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
  const auto& ranges = open_block_.get_ranges();
  auto range = ranges.upper_bound(offset);
  if (range != ranges.begin()) --range;
  for (; range != ranges.end() && range->first < offset + length; ++range)
    visit_overlap(range->first, range->second);
}

bool WriteBuffer::has_overlap(std::uint64_t offset, std::uint64_t length) const {
  bool has_piece = false;
  visit_range(offset, length, [&](std::uint64_t, std::string_view) { has_piece = true; });
  return has_piece;
}

bool WriteBuffer::has_only_writes_of(std::uint64_t descriptor) const {
  return open_source_.descriptor == descriptor && open_baseline_.empty() &&
         std::ranges::all_of(sealed_blocks_, [descriptor](const SealedBlock& sealed) {
           return sealed.source.descriptor == descriptor && sealed.baseline.empty();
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

bool WriteBuffer::has_space() const {
  return byte_count_ < kMaxBytesPerFile && sealed_blocks_.size() < kMaxBlocksPerFile &&
         services_.used_bytes <
             (partition_bytes_ < kReservedBytesPerPartition ? 2 : 1) * kMaxBytesPerClient;
}

Task<bool> WriteBuffer::wait_for_space(runtime::MonotonicTime deadline) {
  while (!has_space()) {
    if (sealed_blocks_.empty()) seal();
    if (!co_await services_.memory_released.wait(deadline)) co_return false;
  }
  co_return true;
}

std::size_t WriteBuffer::write(const WriteSource& source, std::uint64_t offset,
                               std::string_view data, std::string_view baseline,
                               runtime::StateStore::Record* record) {
  // The baselines of a block are concatenated in the order of their offsets.
  const bool fits_baseline =
      baseline.empty() ? open_baseline_.empty()
                       : !open_baseline_.empty() && offset >= open_block_.get_end_offset();
  const bool fits_hole = !source.requires_hole || open_hole_.is_empty() || offset == open_hole_.end;
  if (source.descriptor != open_source_.descriptor || source.lease != open_source_.lease ||
      source.credentials.uid != open_source_.credentials.uid ||
      source.sequence < open_source_.sequence ||
      source.is_synchronous != open_source_.is_synchronous || !fits_baseline || !fits_hole) {
    seal();
  }
  if (open_block_.is_empty()) {
    open_source_ = source;
    seal_timer_.start_after(kSealDelay, [this] { seal_at_next_slot(); });
  }
  data = data.substr(0, open_block_.get_free_bytes());
  const std::size_t old_byte_count = open_block_.get_byte_count();
  open_block_.write(offset, data);
  if (source.requires_hole) open_hole_.try_extend({offset, offset + data.size()});
  open_baseline_ += baseline.substr(0, data.size());
  const std::size_t added_bytes = open_block_.get_byte_count() - old_byte_count;
  byte_count_ += added_bytes;
  services_.used_bytes += added_bytes;
  partition_bytes_ += added_bytes;
  end_offset_ = std::max(end_offset_, offset + data.size());
  last_write_time_ = session_.estimate_commit_time();
  if (services_.store != nullptr) {
    open_records_.push_back(
        record != nullptr ? std::move(*record)
                          : save_write(source, offset, data, baseline.substr(0, data.size())));
    open_record_bytes_ += open_records_.back().get_bytes().size();
  }
  if (open_block_.get_free_bytes() == 0 || open_record_bytes_ >= kMaxRecordBytesPerBlock) seal();
  return data.size();
}

void WriteBuffer::seal_at_next_slot() {
  if (is_failpoint_active("no-timed-seal")) return;
  const runtime::MonotonicTime now = session_.get_loop().get_monotonic_time();
  runtime::MonotonicTime& time = services_.last_timed_seal_time;
  time = std::clamp<runtime::MonotonicTime>(time + kTimedSealInterval, now, now + kMaxSlotDelay);
  if (time == now) return seal();
  seal_timer_.start_at(time, [this] { seal(); });
}

void WriteBuffer::seal() {
  if (open_block_.is_empty()) return;
  seal_timer_.cancel();
  sealed_blocks_.push_back({.block = open_block_.take_block(),
                            .baseline = std::exchange(open_baseline_, {}),
                            .source = open_source_,
                            .hole = std::exchange(open_hole_, {}),
                            .records = std::exchange(open_records_, {})});
  open_record_bytes_ = 0;
  uploads_.spawn(upload(sealed_blocks_.back()));
}

std::uint64_t WriteBuffer::get_last_block_number() const {
  return removed_block_count_ + sealed_blocks_.size() + (open_block_.is_empty() ? 0 : 1);
}

bool WriteBuffer::has_batch() const {
  return !sealed_blocks_.empty() && sealed_blocks_.front().upload_status.has_value();
}

bool WriteBuffer::is_last_batch() const {
  // A block with a baseline may take several mutations.
  return open_block_.is_empty() && sealed_blocks_.front().baseline.empty() &&
         count_batch_blocks() == sealed_blocks_.size();
}

Task<Result<FileChange>> WriteBuffer::commit_batch(WriteTarget target) {
  const SealedBlock& first = sealed_blocks_.front();
  if (const Result<void> uploaded = first.upload_status.value(); !uploaded)
    co_return uploaded.error();
  target.lease = first.source.lease;
  const std::size_t block_count = count_batch_blocks();
  HoleRange hole;
  for (std::size_t index = 0; index < block_count; ++index)
    hole.try_extend(sealed_blocks_[index].hole);
  const auto change = co_await (hole.is_empty() ? send_batch(block_count, target)
                                                : send_batch_into_hole(block_count, target, hole));
  if (!change) co_return change;
  for (std::size_t index = 0; index < block_count; ++index) {
    for (const WriteBlock::Range& range : sealed_blocks_[index].block.ranges)
      services_.lost_writes.record_write(file_, range.offset, range.length);
  }
  services_.poller.record_progress();
  remove_blocks(block_count);
  co_return change;
}

std::vector<WriteBlock::Range> WriteBuffer::discard_blocks() {
  seal();
  uploads_.cancel_all();
  std::vector<WriteBlock::Range> ranges;
  for (const SealedBlock& sealed : sealed_blocks_) {
    if (!sealed.source.is_synchronous)
      ranges.insert(ranges.end(), sealed.block.ranges.begin(), sealed.block.ranges.end());
  }
  remove_blocks(sealed_blocks_.size());
  return ranges;
}

Task<void> WriteBuffer::upload(SealedBlock& sealed) {
  if (sealed.baseline.empty()) {
    // One commit instead of a chunk's three sequential syncs and a commit.
    if (sealed.block.ranges.size() == 1 && end_offset_ <= kMaxInlineWriteBytes &&
        session_.prefers_inline_writes(get_partition(file_))) {
      sealed.block.max_inline_bytes = kMaxInlineWriteBytes;
    }
    sealed.upload_status =
        co_await upload_block(session_, file_, sealed.block, runtime::kNoDeadline);
  } else {
    sealed.upload_status.emplace();  // Its bytes are known only at the commit.
  }
  services_.poller.record_progress();
  changed_.notify_all();
}

// Returns the length of the longest prefix of uploaded blocks that fits one mutation.
std::size_t WriteBuffer::count_batch_blocks() const {
  const SealedBlock& first = sealed_blocks_.front();
  if (!first.baseline.empty()) return 1;
  std::size_t block_count = 0;
  std::size_t extent_count = 0;
  std::size_t inline_bytes = 0;
  HoleRange hole;
  for (const SealedBlock& sealed : sealed_blocks_) {
    extent_count += sealed.block.count_extents();
    if (sealed.block.is_inline()) inline_bytes += sealed.block.data.size();
    if (!sealed.upload_status || !*sealed.upload_status || !sealed.baseline.empty() ||
        sealed.source.lease != first.source.lease ||
        sealed.source.sequence < first.source.sequence ||
        sealed.source.credentials.uid != first.source.credentials.uid ||
        extent_count > kMaxExtentsPerWrite || inline_bytes > first.block.max_inline_bytes ||
        !hole.try_extend(sealed.hole)) {
      break;
    }
    ++block_count;
  }
  return block_count;
}

Task<Result<FileChange>> WriteBuffer::send_batch(std::size_t block_count, WriteTarget target) {
  const SealedBlock& first = sealed_blocks_.front();
  const auto& last_records = sealed_blocks_[block_count - 1].records;
  const Call call{.credentials = first.source.credentials,
                  .sequence = first.source.sequence,
                  .last_write_number = last_records.empty() ? 0 : last_records.back().get_key()};
  if (!first.baseline.empty()) {
    co_return co_await commit_changes(session_, services_.content, call, target, first.block,
                                      first.baseline);
  }
  std::vector<WriteBlock*> batch;
  batch.reserve(block_count);
  for (std::size_t index = 0; index < block_count; ++index)
    batch.push_back(&sealed_blocks_[index].block);
  co_return co_await commit_blocks(session_, call, target, batch);
}

// Only an append must be detected, and it changes the size. One that follows `hole` is harmless.
Task<Result<FileChange>> WriteBuffer::send_batch_into_hole(std::size_t block_count,
                                                           WriteTarget target, HoleRange hole) {
  const Call call;
  bool is_contiguous = false;  // An earlier write of the batch extends the file to `hole`.
  for (std::size_t index = 0; index < block_count; ++index) {
    for (const WriteBlock::Range& range : sealed_blocks_[index].block.ranges)
      is_contiguous |= range.offset < hole.begin && range.offset + range.length >= hole.begin;
  }
  for (target.expected_size = hole.begin;;) {
    const auto change = co_await send_batch(block_count, target);
    if (!change.has_error(Error::kWouldBlock) || !target.expected_size) co_return change;
    const auto page = co_await read_extents(session_, call, file_, hole.begin,
                                            hole.end - hole.begin, Via::kDescriptor);
    if (!page) co_return page.error();
    if (!page->content().extents().empty() ||
        (!is_contiguous && page->attributes().size() < hole.begin)) {
      get_logger().warn(
          "a write to object {} may be an append at the offset {}, which another client has "
          "written or truncated",
          to_underlying(file_), hole.begin);
      co_return Error::kWriteLost;
    }
    target.expected_size = page->attributes().size();
    if (*target.expected_size >= hole.end) target.expected_size.reset();
  }
}

void WriteBuffer::remove_blocks(std::size_t block_count) {
  for (std::size_t index = 0; index < block_count; ++index) {
    const std::size_t block_bytes = sealed_blocks_.front().block.data.size();
    byte_count_ -= block_bytes;
    services_.used_bytes -= block_bytes;
    partition_bytes_ -= block_bytes;
    sealed_blocks_.pop_front();
  }
  removed_block_count_ += block_count;
  end_offset_ = open_block_.get_end_offset();
  for (const SealedBlock& sealed : sealed_blocks_) {
    const WriteBlock::Range& last = sealed.block.ranges.back();
    end_offset_ = std::max(end_offset_, last.offset + last.length);
  }
  changed_.notify_all();
  services_.memory_released.notify_all();
}

}  // namespace tetherfs::client
