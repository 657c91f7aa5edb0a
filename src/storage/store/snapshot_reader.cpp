#include "storage/store/snapshot_reader.h"

#include <xxhash.h>

#include <utility>

#include "protocol/storage.pb.h"
#include "storage/background.h"

namespace tetherfs::storage {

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

  SnapshotChunk read_chunk(std::size_t max_bytes) {
    proto::StoreCells cells;
    const bool is_last = visit_cells(max_bytes, [&](CellKey key, std::string_view value) {
      proto::StoreCell& cell = *cells.add_cells();
      cell.set_table(key.row.table);
      cell.set_row(key.row.id);
      cell.mutable_column()->assign(key.column);
      cell.mutable_value()->assign(value);
      return kCellFramingBytes + cell.ByteSizeLong();
    });
    return {cells.SerializeAsString(), is_last};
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

  // An upper bound on the tag and length of a cell.
  static constexpr std::size_t kCellFramingBytes = 6;

  std::shared_ptr<const KeyValueReader> snapshot;
  std::string next_key;
  std::string end_key;
};

SnapshotReader::SnapshotReader(runtime::EventLoop& loop, StoreWriter& writer, KeySpace keys,
                               LogPosition position, std::string replica_metadata)
    : loop_(loop),
      executor_(writer.get_snapshot_executor()),
      position_(position),
      replica_metadata_(std::move(replica_metadata)),
      cursor_(std::make_shared<Cursor>(nullptr, keys.get_first_key(), keys.get_end_key())) {
  pending_open_.emplace(
      run_in_background(writer.get_write_executor(), loop, [cursor = cursor_, &writer] {
        cursor->snapshot = writer.get_store().create_snapshot();
        return std::monostate();
      }));
}

Task<void> SnapshotReader::wait_until_open() {
  if (pending_open_) co_await *pending_open_;
  pending_open_.reset();
}

Task<SnapshotChunk> SnapshotReader::read_chunk(std::size_t max_bytes) {
  co_await wait_until_open();
  co_return co_await run_in_background(
      executor_, loop_, [cursor = cursor_, max_bytes] { return cursor->read_chunk(max_bytes); });
}

Task<DigestProgress> SnapshotReader::extend_digest(std::uint64_t digest, std::size_t max_bytes) {
  co_await wait_until_open();
  co_return co_await run_in_background(executor_, loop_, [cursor = cursor_, digest, max_bytes] {
    return cursor->extend_digest(digest, max_bytes);
  });
}

std::optional<WriteBatch> decode_snapshot_chunk(const std::string& data, KeySpace keys,
                                                const CellValidator& is_cell_valid) {
  proto::StoreCells cells;
  if (!cells.ParseFromString(data)) return std::nullopt;
  WriteBatch batch;
  batch.reserve(cells.cells_size());
  for (proto::StoreCell& cell : *cells.mutable_cells()) {
    if (cell.table() > kLastRow.table) return std::nullopt;
    const RowKey row{static_cast<std::uint8_t>(cell.table()), cell.row()};
    if (cell.column().size() > kMaxColumnBytes || !is_cell_valid(row, cell.column(), cell.value()))
      return std::nullopt;
    batch.push_back({Mutation::Type::kPut, keys.encode_key({row, cell.column()}),
                     std::move(*cell.mutable_value())});
  }
  return batch;
}

}  // namespace tetherfs::storage
