#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <tuple>
#include <utility>

#include <absl/container/flat_hash_set.h>

#include "client/data/chunk_cache.h"

namespace tetherfs::client {

// Assembles the bytes of one read from its extents. Chunks are deleted as soon as a write or a
// compaction replaces them, so that may take several attempts. Each fetches only the extents that
// no earlier one has fetched.
class RangeAssembler {
 public:
  // `offset` is the start of the range in the file.
  RangeAssembler(runtime::EventLoop& loop, ChunkCache& cache, std::uint64_t offset)
      : loop_(loop), cache_(cache), offset_(offset) {}

  // `extents` are all those within `length` bytes from the offset, in ascending order.
  // Error::kChunkExpired means that the caller must repeat the call with newly read extents.
  Task<Result<void>> fetch_extents(std::span<const proto::Extent> extents, std::size_t length,
                                   runtime::MonotonicTime deadline);
  // Call if the file has changed since the last fetch_extents. A root-squashed key is told that a
  // chunk is deleted while only root may read its file.
  void forget_deleted_chunks() { deleted_chunks_.clear(); }
  // Requires that the last fetch_extents has succeeded.
  [[nodiscard]] std::string take_data() { return std::move(data_); }

 private:
  using ChunkKey = std::tuple<std::uint32_t, std::uint64_t, std::uint64_t>;
  // A chunk, the offsets in it and in the file, and a length.
  using ExtentKey = std::tuple<ChunkKey, std::uint32_t, std::uint64_t, std::uint32_t>;

  [[nodiscard]] static ExtentKey make_key(const proto::Extent& extent);
  [[nodiscard]] std::span<char> get_output(const proto::Extent& extent);
  Task<Result<void>> fetch_extent(const proto::Extent& extent, runtime::MonotonicTime deadline);

  runtime::EventLoop& loop_;
  ChunkCache& cache_;
  const std::uint64_t offset_;
  std::string data_;
  absl::flat_hash_set<ExtentKey> fetched_extents_;  // Those whose bytes are in `data_`.
  absl::flat_hash_set<ChunkKey> deleted_chunks_;
};

}  // namespace tetherfs::client
