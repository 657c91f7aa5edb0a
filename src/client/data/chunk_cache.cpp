#include "client/data/chunk_cache.h"

#include <algorithm>

#include "base/units.h"

namespace tetherfs::client {
namespace {

constexpr std::uint32_t kBlockBytes = kMebibyte;
constexpr std::size_t kCapacityBytes = 128 * kMebibyte;
// Above this size, blocks that have been read are evicted. A stream then reuses their memory, which
// saves a page fault per page.
constexpr std::size_t kRetainedBytes = 16 * kMebibyte;
// An unread block is not evicted for this long. Otherwise many streams would evict each other's
// blocks and fetch every byte twice.
constexpr std::chrono::seconds kUnreadBlockLifetime{2};

}  // namespace

Task<Result<void>> ChunkCache::read(Slice slice, std::span<char> output,
                                    runtime::MonotonicTime deadline) {
  while (const std::size_t byte_count = co_await copy_from_block(slice, output, deadline)) {
    output = output.subspan(byte_count);
    if (output.empty()) co_return {};
    slice.set_offset(slice.offset() + static_cast<std::uint32_t>(byte_count));
  }
  const auto data = co_await fetch_range(slice.chunk(), slice.offset(),
                                         static_cast<std::uint32_t>(output.size()), deadline);
  if (!data) co_return data.error();
  data->copy(output.data(), output.size());
  co_return {};
}

bool ChunkCache::prefetch(const Slice& slice, std::uint32_t length) {
  const proto::ChunkReference& chunk = slice.chunk();
  for (std::uint32_t offset = slice.offset() / kBlockBytes * kBlockBytes;
       offset < slice.offset() + length; offset += kBlockBytes) {
    if (blocks_.contains(make_key(chunk, offset))) continue;
    const std::uint32_t block_length = std::min(kBlockBytes, chunk.length() - offset);
    if (window_.is_full() || !reserve_bytes(block_length)) return false;
    fetches_.spawn(fetch_block(chunk, offset, block_length));
  }
  return true;
}

void ChunkCache::retain_blocks(const Slice& slice, std::uint32_t length) {
  for (std::uint32_t offset = slice.offset() / kBlockBytes * kBlockBytes;
       offset < slice.offset() + length; offset += kBlockBytes) {
    const auto entry = blocks_.find(make_key(slice.chunk(), offset));
    if (entry != blocks_.end() && entry->second.data) {
      set_eviction_time(entry->first, entry->second,
                        loop_.get_monotonic_time() + kUnreadBlockLifetime);
    }
  }
}

ChunkCache::Key ChunkCache::make_key(const proto::ChunkReference& chunk, std::uint32_t offset) {
  return {chunk.id().group(), chunk.id().term(), chunk.id().counter(),
          offset / kBlockBytes * kBlockBytes};
}

Task<Result<std::string>> ChunkCache::fetch_range(proto::ChunkReference chunk, std::uint32_t offset,
                                                  std::uint32_t length,
                                                  runtime::MonotonicTime deadline) {
  TransferWindow::Slot slot(window_, length);
  auto data = co_await chunks_.read_chunk(std::move(chunk), offset, length, deadline);
  if (data) slot.record_success();
  co_return data;
}

Task<void> ChunkCache::fetch_block(proto::ChunkReference chunk, std::uint32_t offset,
                                   std::uint32_t length) {
  const Key key = make_key(chunk, offset);
  Block& block = blocks_.emplace(key, Block{.fetched = Notifier(loop_)}).first->second;
  auto data = co_await fetch_range(std::move(chunk), offset, length, runtime::kNoDeadline);
  block.fetched.notify_all();
  if (!data) {
    // Each reader repeats the fetch with its own deadline, and gets its own error.
    blocks_.erase(key);
    reserved_bytes_ -= length;
    co_return;
  }
  block.data = std::move(*data);
  set_eviction_time(key, block, loop_.get_monotonic_time() + kUnreadBlockLifetime);
}

Task<std::size_t> ChunkCache::copy_from_block(const Slice& slice, std::span<char> output,
                                              runtime::MonotonicTime deadline) {
  const Key key = make_key(slice.chunk(), slice.offset());
  if (const auto entry = blocks_.find(key); entry != blocks_.end() && !entry->second.data) {
    co_await entry->second.fetched.wait(deadline);
  }
  const auto entry = blocks_.find(key);
  if (entry == blocks_.end()) co_return 0;
  Block& block = entry->second;
  if (!block.data) co_return 0;
  const std::size_t offset = slice.offset() % kBlockBytes;
  const std::size_t byte_count = block.data->copy(output.data(), output.size(), offset);
  if (offset + byte_count == block.data->size()) {
    set_eviction_time(key, block, loop_.get_monotonic_time());
  }
  co_return byte_count;
}

bool ChunkCache::reserve_bytes(std::size_t byte_count) {
  while (reserved_bytes_ + byte_count > kRetainedBytes) {
    const auto oldest = eviction_order_.begin();
    if (oldest == eviction_order_.end() || oldest->first > loop_.get_monotonic_time()) break;
    reserved_bytes_ -= blocks_.extract(oldest->second).mapped().data.value().size();
    eviction_order_.erase(oldest);
  }
  if (reserved_bytes_ + byte_count > kCapacityBytes) return false;
  reserved_bytes_ += byte_count;
  return true;
}

void ChunkCache::set_eviction_time(const Key& key, Block& block, runtime::MonotonicTime time) {
  eviction_order_.erase({block.eviction_time, key});
  block.eviction_time = time;
  eviction_order_.emplace(time, key);
}

}  // namespace tetherfs::client
