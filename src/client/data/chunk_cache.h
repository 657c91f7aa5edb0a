#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <tuple>
#include <utility>

#include <absl/container/btree_set.h>

#include "client/data/transfer_window.h"
#include "client/notifier.h"
#include "rpc/routing/chunk_client.h"
#include "runtime/task_scope.h"

namespace tetherfs::client {

// Reads chunks, and holds a bounded amount of prefetched chunk data. Chunks are immutable, so the
// cache is never invalidated.
class ChunkCache {
 public:
  using Slice = proto::Extent::ChunkSlice;

  ChunkCache(runtime::EventLoop& loop, rpc::ChunkClient& chunks) : loop_(loop), chunks_(chunks) {}

  // Fills `output` from the start of `slice`. Bytes that were not prefetched are fetched exactly
  // and are not cached. Errors are those of ChunkClient::read_chunk.
  Task<Result<void>> read(Slice slice, std::span<char> output, runtime::MonotonicTime deadline);

  // Starts to fetch the blocks that hold the first `length` bytes of `slice`. Returns false if the
  // cache is full of blocks that still await their readers, or the link is busy.
  bool prefetch(const Slice& slice, std::uint32_t length);

  // Restarts the lifetime of those blocks that are cached, because a reader still approaches them.
  void retain_blocks(const Slice& slice, std::uint32_t length);
  // Returns how many bytes a reader should fetch at once.
  [[nodiscard]] std::size_t get_window_bytes() const { return window_.get_max_bytes(); }

 private:
  // A chunk's group, term and counter, and the offset of a block in that chunk.
  using Key = std::tuple<std::uint32_t, std::uint64_t, std::uint64_t, std::uint32_t>;

  struct Block {
    Notifier fetched;
    std::optional<std::string> data;  // Empty during the fetch.
    runtime::MonotonicTime eviction_time;
  };

  [[nodiscard]] static Key make_key(const proto::ChunkReference& chunk, std::uint32_t offset);
  Task<Result<std::string>> fetch_range(proto::ChunkReference chunk, std::uint32_t offset,
                                        std::uint32_t length, runtime::MonotonicTime deadline);
  Task<void> fetch_block(proto::ChunkReference chunk, std::uint32_t offset, std::uint32_t length);
  // Returns the number of bytes copied, which end with `output` or the block, or 0 on a miss.
  Task<std::size_t> copy_from_block(const Slice& slice, std::span<char> output,
                                    runtime::MonotonicTime deadline);
  bool reserve_bytes(std::size_t byte_count);
  void set_eviction_time(const Key& key, Block& block, runtime::MonotonicTime time);

  runtime::EventLoop& loop_;
  rpc::ChunkClient& chunks_;
  std::map<Key, Block> blocks_;
  absl::btree_set<std::pair<runtime::MonotonicTime, Key>> eviction_order_;  // Fetched blocks.
  std::size_t reserved_bytes_ = 0;
  // No read waits for it, because one server with a stalled disk could then stop all reads.
  TransferWindow window_{loop_};
  runtime::TaskScope fetches_;
};

}  // namespace tetherfs::client
