#include "storage/snapshot/snapshot_reader.h"

#include <xxhash.h>

#include <utility>

#include "base/check.h"
#include "storage/background.h"

namespace tetherfs::storage {
namespace {

class SnapshotRows final : public RowStore {
 public:
  SnapshotRows(const KeyValueReader& snapshot, KeySpace keys) : snapshot_(snapshot), keys_(keys) {}

  std::optional<std::string_view> get(RowKey row, std::string_view column) override {
    value_ = snapshot_.get(keys_.encode_key({row, column}));
    return value_;
  }

  void scan_row(RowKey row, std::string_view first_column, CellVisitor visitor) override {
    snapshot_.scan(keys_.encode_key({row, first_column}), keys_.get_row_end_key(row),
                   [&](std::string_view key, std::string_view value) {
                     return visitor(decode_key(key).column, value);
                   });
  }

  void scan_table(RowKey first_row, std::string_view first_column, TableVisitor visitor) override {
    snapshot_.scan(keys_.encode_key({first_row, first_column}),
                   keys_.get_row_end_key({first_row.table, kLastRow.id}),
                   [&](std::string_view key, std::string_view value) {
                     const CellKey cell = decode_key(key);
                     return visitor(cell.row.id, cell.column, value);
                   });
  }

  void put(RowKey /*row*/, std::string_view /*column*/, std::string_view /*value*/) override {
    refuse_write();
  }
  void erase(RowKey /*row*/, std::string_view /*column*/) override { refuse_write(); }
  void declare_row_empty(RowKey /*row*/) override { refuse_write(); }

 private:
  static void refuse_write() { abort_process("a snapshot is only read"); }

  const KeyValueReader& snapshot_;
  KeySpace keys_;
  std::optional<std::string> value_;
};

}  // namespace

std::uint64_t hash_cell(std::uint64_t digest, CellKey key, std::string_view value) {
  // Replicas have different generations.
  const std::string encoded_key = KeySpace{}.encode_key(key);
  digest = XXH3_64bits_withSeed(encoded_key.data(), encoded_key.size(), digest);
  return XXH3_64bits_withSeed(value.data(), value.size(), digest);
}

struct SnapshotReader::Cursor {
  // Visits cells until the sizes that `visitor` returns exceed `max_bytes`. Returns true at the
  // end.
  bool visit_cells(std::size_t max_bytes,
                   absl::FunctionRef<std::size_t(CellKey, std::string_view)> visitor) {
    std::size_t byte_count = 0;
    const std::string first_key = std::exchange(next_key, end_key);
    snapshot->scan(first_key, end_key, [&](std::string_view key, std::string_view value) {
      if (byte_count > max_bytes) {
        next_key = key;
        return false;
      }
      byte_count += visitor(decode_key(key), value);
      return true;
    });
    return next_key == end_key;
  }

  SnapshotChunk read_chunk(std::size_t max_bytes, bool compresses) {
    SnapshotChunk chunk;
    chunk.is_last = visit_cells(max_bytes, [&](CellKey key, std::string_view value) {
      const std::size_t previous_size = chunk.data.size();
      chunk.append_cell(key, value);
      return chunk.data.size() - previous_size;
    });
    if (compresses) chunk.compress_data();
    return chunk;
  }

  DigestProgress extend_digest(std::uint64_t digest, std::size_t max_bytes) {
    DigestProgress progress{.digest = digest};
    progress.is_complete = visit_cells(max_bytes, [&](CellKey key, std::string_view value) {
      const std::size_t cell_bytes = kKeyPrefixBytes + key.column.size() + value.size();
      progress.digest = hash_cell(progress.digest, key, value);
      progress.byte_count += cell_bytes;
      return cell_bytes;
    });
    return progress;
  }

  KeySpace keys;
  std::string next_key = keys.get_first_key();
  std::string end_key = keys.get_end_key();
  std::shared_ptr<const KeyValueReader> snapshot{};
  std::optional<SnapshotRows> rows{};
};

SnapshotReader::SnapshotReader(runtime::EventLoop& loop, StoreWriter& writer, KeySpace keys,
                               LogPosition position, std::string replica_metadata)
    : loop_(loop),
      executor_(writer.get_snapshot_executor()),
      store_(writer.get_store()),
      position_(position),
      replica_metadata_(std::move(replica_metadata)),
      cursor_(std::make_shared<Cursor>(keys)) {
  pending_open_.emplace(
      run_in_background(writer.get_write_executor(), loop, [cursor = cursor_, &writer] {
        cursor->snapshot = writer.get_store().create_snapshot();
        return std::monostate();
      }));
}

// A Future that outlived a cancelled coroutine would resume it.
Task<void> SnapshotReader::wait_until_open() {
  if (auto open = std::exchange(pending_open_, std::nullopt)) co_await *open;
}

Task<SnapshotChunk> SnapshotReader::read_chunk(std::size_t max_bytes, bool compresses) {
  co_await wait_until_open();
  co_return co_await run_in_background(executor_, loop_, [cursor = cursor_, max_bytes, compresses] {
    return cursor->read_chunk(max_bytes, compresses);
  });
}

Task<DigestProgress> SnapshotReader::extend_digest(std::uint64_t digest, std::size_t max_bytes) {
  co_await wait_until_open();
  co_return co_await run_in_background(executor_, loop_, [cursor = cursor_, digest, max_bytes] {
    return cursor->extend_digest(digest, max_bytes);
  });
}

Task<std::uint64_t> SnapshotReader::estimate_stored_bytes() {
  co_await wait_until_open();
  co_return co_await run_in_background(executor_, loop_, [&store = store_, keys = cursor_->keys] {
    return store.estimate_stored_bytes(keys.get_first_key(), keys.get_end_key());
  });
}

Task<void> SnapshotReader::read_rows(absl::AnyInvocable<void(RowStore&)> function) {
  co_await wait_until_open();
  co_await run_in_background(executor_, loop_,
                             [cursor = cursor_, function = std::move(function)]() mutable {
                               if (!cursor->rows)
                                 cursor->rows.emplace(*cursor->snapshot, cursor->keys);
                               function(*cursor->rows);
                               return std::monostate();
                             });
}

}  // namespace tetherfs::storage
