#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <variant>

#include "runtime/event_loop.h"
#include "runtime/future.h"
#include "storage/log/log_types.h"
#include "storage/snapshot/snapshot_chunk.h"
#include "storage/store/store_keys.h"
#include "storage/store/store_writer.h"
#include "tetherfs/task.h"

namespace tetherfs::storage {

struct DigestProgress {
  std::uint64_t digest = 0;
  std::size_t byte_count = 0;  // Hashed in the last step.
  bool is_complete = false;
};

// Returns the digest of the cells that `digest` covers and one more. That of no cells is 0.
[[nodiscard]] std::uint64_t hash_cell(std::uint64_t digest, CellKey key, std::string_view value);

// A group's cells at one applied position, from GroupStore::create_snapshot_reader. Later changes
// to the group do not affect it. Belongs to the group's loop and may be destroyed at any time.
class SnapshotReader {
 public:
  // Reads `keys` as of the writes that `writer` has been given so far.
  SnapshotReader(runtime::EventLoop& loop, StoreWriter& writer, KeySpace keys, LogPosition position,
                 std::string replica_metadata);

  [[nodiscard]] LogPosition get_position() const { return position_; }
  [[nodiscard]] const std::string& get_replica_metadata() const { return replica_metadata_; }

  // Reads the next chunk in the background. Before compression, it exceeds `max_bytes` by at most
  // one cell. An empty group has one chunk. Only one read runs at a time, and none follows a
  // cancelled one.
  Task<SnapshotChunk> read_chunk(std::size_t max_bytes, bool compresses = false);
  // Like read_chunk, but adds the cells to `digest`. The result does not depend on `max_bytes`.
  Task<DigestProgress> extend_digest(std::uint64_t digest, std::size_t max_bytes);
  // Like read_chunk, but calls `function` with a read-only store, which is the same in every call.
  Task<void> read_rows(absl::AnyInvocable<void(RowStore&)> function);
  // See KeyValueStore::estimate_stored_bytes.
  Task<std::uint64_t> estimate_stored_bytes();

 private:
  struct Cursor;

  Task<void> wait_until_open();

  runtime::EventLoop& loop_;
  runtime::Executor& executor_;
  KeyValueStore& store_;
  LogPosition position_;
  std::string replica_metadata_;
  std::shared_ptr<Cursor> cursor_;  // Used only on `executor_` once it is open.
  std::optional<runtime::Future<std::monostate>> pending_open_;
};

}  // namespace tetherfs::storage
