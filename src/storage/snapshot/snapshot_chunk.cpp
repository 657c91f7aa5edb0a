#include "storage/snapshot/snapshot_chunk.h"

#include <zstd.h>

#include <utility>

#include "base/check.h"
#include "base/transport_limits.h"
#include "protocol/storage.pb.h"
#include "storage/cell_validator.h"
#include "storage/wire_record.h"

namespace tetherfs::storage {
namespace {

using proto::StoreCell;

constexpr int kCompressionLevel = 1;

bool visit_encoded_cells(std::string_view data,
                         absl::FunctionRef<bool(CellKey, std::string_view)> visitor) {
  for (RecordReader cells(data); !cells.is_complete();) {
    const std::string_view bytes = cells.read_bytes(proto::StoreCells::kCellsFieldNumber);
    RecordReader cell(bytes);
    const std::uint64_t table = cell.read_varint(StoreCell::kTableFieldNumber);
    const std::uint64_t row_id = cell.read_varint(StoreCell::kRowFieldNumber);
    const std::string_view column = cell.read_bytes(StoreCell::kColumnFieldNumber);
    const std::string_view value = cell.read_bytes(StoreCell::kValueFieldNumber);
    if (bytes.empty() || !cell.is_complete() || table > kLastRow.table ||
        column.size() > kMaxColumnBytes ||
        !visitor({{static_cast<std::uint8_t>(table), row_id}, column}, value)) {
      return false;
    }
  }
  return true;
}

}  // namespace

void SnapshotChunk::append_cell(CellKey key, std::string_view value) {
  RecordWriter cell(/*max_field_count=*/4, key.column.size() + value.size());
  cell.add_varint(StoreCell::kTableFieldNumber, key.row.table);
  cell.add_varint(StoreCell::kRowFieldNumber, key.row.id);
  cell.add_bytes(StoreCell::kColumnFieldNumber, key.column);
  cell.add_bytes(StoreCell::kValueFieldNumber, value);
  RecordWriter cells(/*max_field_count=*/1, cell.get_bytes().size());
  cells.add_bytes(proto::StoreCells::kCellsFieldNumber, cell.get_bytes());
  data.append(cells.get_bytes());
}

void SnapshotChunk::compress_data() {
  std::string frame(ZSTD_compressBound(data.size()), '\0');
  const std::size_t size =
      ZSTD_compress(frame.data(), frame.size(), data.data(), data.size(), kCompressionLevel);
  check(ZSTD_isError(size) == 0, "a compressed chunk fits in ZSTD_compressBound");
  frame.resize(size);
  data = std::move(frame);
  is_compressed = true;
}

std::uint64_t SnapshotChunk::get_uncompressed_size() const {
  return is_compressed ? ZSTD_getFrameContentSize(data.data(), data.size()) : data.size();
}

bool SnapshotChunk::visit_cells(absl::FunctionRef<bool(CellKey, std::string_view)> visitor) const {
  if (!is_compressed) return visit_encoded_cells(data, visitor);
  const std::uint64_t size = get_uncompressed_size();
  if (size > kMaxFrameBytes) return false;
  std::string cells(size, '\0');
  return ZSTD_decompress(cells.data(), size, data.data(), data.size()) == size &&
         visit_encoded_cells(cells, visitor);
}

}  // namespace tetherfs::storage
