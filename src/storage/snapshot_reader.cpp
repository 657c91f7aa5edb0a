#include "storage/snapshot_reader.h"

#include <utility>

#include "protocol/storage.pb.h"
#include "storage/background.h"

namespace tetherfs::storage {

struct SnapshotReader::Cursor {
  SnapshotChunk read_chunk(std::size_t max_bytes) {
    proto::StoreCells cells;
    std::size_t byte_count = 0;
    bool is_last = true;
    const std::string first_key = std::exchange(next_key, end_key);
    snapshot->scan(first_key, end_key, [&](std::string_view key, std::string_view value) {
      if (byte_count > max_bytes) {
        next_key = key;
        is_last = false;
        return false;
      }
      const auto [row, column] = decode_key(key);
      proto::StoreCell& cell = *cells.add_cells();
      cell.set_table(row.table);
      cell.set_row(row.id);
      cell.mutable_column()->assign(column);
      cell.mutable_value()->assign(value);
      byte_count += kCellFramingBytes + cell.ByteSizeLong();
      return true;
    });
    return {cells.SerializeAsString(), is_last};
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
      executor_(writer.get_write_executor()),
      position_(position),
      replica_metadata_(std::move(replica_metadata)),
      cursor_(std::make_shared<Cursor>(nullptr, keys.get_first_key(), keys.get_end_key())) {
  executor_.post(
      [cursor = cursor_, &writer] { cursor->snapshot = writer.get_store().create_snapshot(); });
}

runtime::Future<SnapshotChunk> SnapshotReader::read_chunk(std::size_t max_bytes) {
  return run_in_background(executor_, loop_,
                           [cursor = cursor_, max_bytes] { return cursor->read_chunk(max_bytes); });
}

std::optional<WriteBatch> decode_snapshot_chunk(const std::string& data, KeySpace keys) {
  proto::StoreCells cells;
  if (!cells.ParseFromString(data)) return std::nullopt;
  WriteBatch batch;
  batch.reserve(cells.cells_size());
  for (proto::StoreCell& cell : *cells.mutable_cells()) {
    if (cell.table() > kLastRow.table) return std::nullopt;
    const RowKey row{static_cast<std::uint8_t>(cell.table()), cell.row()};
    batch.push_back({Mutation::Type::kPut, keys.encode_key({row, cell.column()}),
                     std::move(*cell.mutable_value())});
  }
  return batch;
}

}  // namespace tetherfs::storage
