#include "client/data/range_assembler.h"

#include <algorithm>
#include <vector>

#include "client/run_concurrently.h"

namespace tetherfs::client {
namespace {

constexpr std::size_t kMaxConcurrentFetches = 16;

}  // namespace

Task<Result<void>> RangeAssembler::fetch_extents(std::span<const proto::Extent> extents,
                                                 std::size_t length,
                                                 runtime::MonotonicTime deadline) {
  data_.resize(length);
  const auto previous_extents = std::exchange(fetched_extents_, {});
  std::vector<Task<Result<void>>> fetches;
  std::size_t max_fetch_bytes = 1;
  char* hole_begin = data_.data();
  for (const proto::Extent& extent : extents) {
    const std::span<char> output = get_output(extent);
    // The previous attempt may have had bytes where this one has a hole.
    if (hole_begin < output.data()) std::fill(hole_begin, output.data(), '\0');
    hole_begin = output.data() + output.size();
    if (!extent.has_slice()) {
      extent.data().copy(output.data(), output.size());
    } else if (const ExtentKey key = make_key(extent); previous_extents.contains(key)) {
      fetched_extents_.insert(key);
    } else if (deleted_chunks_.contains(std::get<ChunkKey>(key))) {
      co_return Error::kCorrupt;  // The file references the chunk after its deletion.
    } else {
      fetches.push_back(fetch_extent(extent, deadline));
      max_fetch_bytes = std::max(max_fetch_bytes, output.size());
    }
  }
  std::fill(hole_begin, data_.data() + length, '\0');
  const auto batch_size = static_cast<std::ptrdiff_t>(std::clamp<std::size_t>(
      cache_.get_window_bytes() / max_fetch_bytes, 1, kMaxConcurrentFetches));
  co_return co_await run_concurrently(loop_, std::move(fetches), batch_size);
}

RangeAssembler::ExtentKey RangeAssembler::make_key(const proto::Extent& extent) {
  const proto::ChunkId& chunk = extent.slice().chunk().id();
  return {{chunk.group(), chunk.term(), chunk.counter()},
          extent.slice().offset(),
          extent.offset(),
          extent.length()};
}

std::span<char> RangeAssembler::get_output(const proto::Extent& extent) {
  return std::span(data_).subspan(extent.offset() - offset_, extent.length());
}

Task<Result<void>> RangeAssembler::fetch_extent(const proto::Extent& extent,
                                                runtime::MonotonicTime deadline) {
  const auto status = co_await cache_.read(extent.slice(), get_output(extent), deadline);
  const ExtentKey key = make_key(extent);
  if (status) fetched_extents_.insert(key);
  if (status.has_error(Error::kChunkExpired)) deleted_chunks_.insert(std::get<ChunkKey>(key));
  // Only the leader of its group reports a chunk as deleted, and that server may be unreachable.
  if (status.has_error(Error::kUnavailable) && loop_.get_monotonic_time() < deadline) {
    co_return Error::kChunkExpired;
  }
  co_return status;
}

}  // namespace tetherfs::client
