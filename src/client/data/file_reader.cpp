#include "client/data/file_reader.h"

#include <algorithm>
#include <utility>

#include "base/content_limits.h"
#include "base/units.h"

namespace tetherfs::client {
namespace {

constexpr std::uint64_t kWindowGrowthFactor = 4;
constexpr std::uint64_t kMaxWindowBytes = 32 * kMebibyte;
constexpr std::uint64_t kWindowsPerPage = 16;
// A prefetch fetches whole cache blocks, which a few short adjacent reads do not justify.
constexpr std::uint64_t kMinSequentialBytes = 64 * kKibibyte;
// Concurrent reads of one stream may arrive out of order by this much.
constexpr std::uint64_t kMaxReorderBytes = 4 * kMebibyte;
constexpr std::uint64_t kRegionBytes = kMebibyte;
constexpr std::uint64_t kMinRegionReadCount = 4;
// Uniform reads of a file that far exceeds the chunk cache then rarely reach that count.
constexpr std::size_t kMaxRegionCount = 64;
// The extents may be too many to cache, or the server may give no grant.
constexpr std::uint64_t kWholeFileRequestInterval = 128;
constexpr std::uint64_t kMinPageRequestCount = 4;
// Well below the lifetime of an unread block in the ChunkCache.
constexpr std::chrono::milliseconds kRetentionInterval{250};
// After a longer pause, a prefetched block would probably be evicted before the next read.
constexpr std::chrono::seconds kMaxStreamPause{1};
constexpr std::uint64_t kSegmentBytes = 64 * kKibibyte;
constexpr std::size_t kMaxSegmentCount = 64;

}  // namespace

Task<Result<std::string>> FileReader::read(const Call& call, std::uint64_t offset,
                                           std::uint32_t length, std::uint64_t cache_epoch) {
  const std::uint64_t window_bytes = advance_window(offset, length);
  if (segment_epoch_ != cache_epoch) segments_.clear();
  std::shared_ptr<CachedPage> page = page_;
  // A read that passes the end of the file asks for the size again.
  Result<bool> is_usable = page && page->cache_epoch == cache_epoch &&
                           offset >= page->begin_offset &&
                           offset < page->reply->content().end_offset() &&
                           offset + length <= page->reply->attributes().size();
  if (*is_usable) is_usable = co_await content_.is_page_current(call, *page->reply);
  if (!is_usable) co_return is_usable.error();
  if (!*is_usable) {
    auto reply = co_await fetch_page(call, offset, length, window_bytes, cache_epoch);
    if (!reply) co_return reply.error();
    page = page_ = std::make_shared<CachedPage>(
        CachedPage{.reply = std::move(*reply), .begin_offset = offset, .cache_epoch = cache_epoch});
  }
  const proto::ExtentPage& extents = page->reply->content();
  // An idle File holds no extents.
  if (offset + length >= extents.end_offset()) page_.reset();
  if (window_bytes > 0) {
    if (const auto now = content_.get_time(); now >= retention_time_ + kRetentionInterval) {
      retention_time_ = now;
      content_.retain_blocks(extents, offset, offset + length + window_bytes);
    }
    page->prefetched_offset = content_.prefetch(extents, std::max(offset, page->prefetched_offset),
                                                offset + length + window_bytes);
  } else if (record_region_read(offset, length)) {
    content_.prefetch(extents, offset, offset + length);
  }

  auto range =
      co_await content_.read_from_page(call, *page->reply, offset, length, Via::kDescriptor);
  last_read_time_ = content_.get_time();
  if (!range || range->is_page_outdated) {
    page_.reset();
    index_.clear();
  }
  if (!range) co_return range.error();
  co_return std::move(range->content.data);
}

Task<Result<std::string>> FileReader::read_while_writing(const Call& call, std::uint64_t offset,
                                                         std::uint32_t length,
                                                         std::uint64_t cache_epoch,
                                                         std::uint64_t buffered_end_offset) {
  const std::uint64_t segment_offset = offset - offset % kSegmentBytes;
  const bool is_sequential = offset == next_offset_;
  if (is_sequential || offset + length > segment_offset + kSegmentBytes)
    co_return co_await read(call, offset, length, cache_epoch);
  advance_window(offset, length);
  if (std::exchange(segment_epoch_, cache_epoch) != cache_epoch ||
      segments_.size() > kMaxSegmentCount)
    segments_.clear();
  std::shared_ptr<const Segment> segment = segments_[segment_offset];
  // A read that passes the end of the file asks for the size again.
  Result<bool> is_usable = segment && offset + length <= segment->file_size;
  if (*is_usable) is_usable = co_await content_.is_page_current(call, segment->reply);
  if (!is_usable) co_return is_usable.error();
  if (!*is_usable) {
    auto reply = co_await content_.read_page(call, file_, segment_offset, kSegmentBytes);
    if (!reply) co_return reply.error();
    const std::uint64_t file_size = std::max(reply->attributes().size(), buffered_end_offset);
    segment = std::make_shared<Segment>(Segment{std::move(*reply), file_size});
    if (segment_epoch_ == cache_epoch) segments_[segment_offset] = segment;
  }
  if (record_region_read(offset, length))
    content_.prefetch(segment->reply.content(), offset, offset + length);
  auto range =
      co_await content_.read_from_page(call, segment->reply, offset, length, Via::kDescriptor);
  if (!range || range->is_page_outdated) segments_.clear();
  if (!range) co_return range.error();
  co_return std::move(range->content.data);
}

Task<Result<ExtentIndex::PagePointer>> FileReader::fetch_page(const Call& call,
                                                              std::uint64_t offset,
                                                              std::uint32_t length,
                                                              std::uint64_t window_bytes,
                                                              std::uint64_t cache_epoch) {
  if (index_.contains(offset)) {
    const auto page = co_await index_.find_current_page(call, offset);
    if (!page || *page) co_return page;
    page_request_count_ = 0;  // Large pages of a changing file would each serve one read.
  }
  if (record_page_request(cache_epoch)) {
    const auto all_extents = co_await content_.read_page(call, file_, /*offset=*/0, kMaxFileBytes);
    if (!all_extents) co_return all_extents.error();
  }
  if (window_bytes == 0 && page_request_count_ > kMinPageRequestCount && offset < kMaxFileBytes &&
      index_.admit_page()) {
    co_return co_await index_.load_page(call, offset);
  }
  auto reply =
      co_await content_.read_page(call, file_, offset, length + kWindowsPerPage * window_bytes);
  if (!reply) co_return reply.error();
  co_return std::make_shared<const proto::ReadReply>(std::move(*reply));
}

bool FileReader::record_region_read(std::uint64_t offset, std::uint32_t length) {
  if (length > kMinSequentialBytes) return false;
  if (region_read_counts_.size() > kMaxRegionCount) region_read_counts_.clear();
  return ++region_read_counts_[offset / kRegionBytes] >= kMinRegionReadCount;
}

bool FileReader::record_page_request(std::uint64_t cache_epoch) {
  if (std::exchange(request_epoch_, cache_epoch) != cache_epoch) page_request_count_ = 0;
  return ++page_request_count_ % kWholeFileRequestInterval == kMinPageRequestCount;
}

std::uint64_t FileReader::advance_window(std::uint64_t offset, std::uint32_t length) {
  const std::uint64_t distance = std::max(offset, next_offset_) - std::min(offset, next_offset_);
  const runtime::MonotonicTime now = content_.get_time();
  if (now - std::exchange(last_read_time_, now) > kMaxStreamPause ||
      distance > std::min(sequential_bytes_ / 2, kMaxReorderBytes)) {
    sequential_bytes_ = 0;
    if (page_) page_->prefetched_offset = 0;
  }
  next_offset_ = offset + length;
  const std::uint64_t earlier_bytes = std::exchange(sequential_bytes_, sequential_bytes_ + length);
  if (earlier_bytes < kMinSequentialBytes) return 0;
  return std::min(kWindowGrowthFactor * earlier_bytes, kMaxWindowBytes);
}

}  // namespace tetherfs::client
