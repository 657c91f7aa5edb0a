#include "chunk/catalog.h"

#include <string>
#include <string_view>

#include <fmt/format.h>

#include "base/big_endian.h"
#include "storage/record.h"
#include "tetherfs/result.h"

namespace tetherfs::chunk {
namespace {

constexpr std::uint32_t kFormatVersion = 1;

constexpr storage::RowKey kHeaderRow{.table = 1, .id = 0};
constexpr std::string_view kHeaderColumn;
// In both tables the row is the chunk's term and the column is its counter.
constexpr std::uint8_t kChunkTable = 2;
constexpr std::uint8_t kUnconfirmedTable = 3;

std::string make_column(ChunkKey key) {
  std::string column;
  append_big_endian(column, key.counter);
  return column;
}

}  // namespace

bool Catalog::is_cell_valid(storage::RowKey row, std::string_view column, std::string_view value) {
  if (row == kHeaderRow) {
    const auto header = storage::try_parse_record<proto::ChunkGroupHeader>(value);
    return header && header->format_version() <= kFormatVersion;
  }
  if (row.table != kChunkTable && row.table != kUnconfirmedTable) return true;
  return column.size() == sizeof(ChunkKey::counter) &&
         storage::try_parse_record<proto::ChunkRecord>(value);
}

void Catalog::load() {
  header_ = storage::find_record<proto::ChunkGroupHeader>(store_, kHeaderRow, kHeaderColumn)
                .value_or(proto::ChunkGroupHeader());
  if (header_.format_version() > kFormatVersion) {
    throw SetupError(fmt::format(
        "a chunk group has format version {}, but this release supports only version {}",
        header_.format_version(), kFormatVersion));
  }
  header_.set_format_version(kFormatVersion);
}

Catalog::Changes Catalog::apply(const proto::ChunkCommand& command,
                                std::uint64_t membership_version) {
  Changes changes;
  if (command.has_add() && command.add().membership_version() == membership_version &&
      get_key(command.add().chunk()) >= get_watermark()) {
    changes.added_chunk = get_key(command.add().chunk());
    add_chunk(*changes.added_chunk, command.add().record());
  }
  for (const proto::ChunkId& chunk : command.confirmed_chunks()) {
    store_.erase({kUnconfirmedTable, chunk.term()}, make_column(get_key(chunk)));
  }
  for (const proto::ChunkId& chunk : command.deleted_chunks()) {
    if (delete_chunk(get_key(chunk))) changes.deleted_chunks.push_back(get_key(chunk));
  }
  if (get_key(command.watermark()) > get_watermark()) {
    *header_.mutable_watermark() = command.watermark();
  }
  store_.put(kHeaderRow, kHeaderColumn, header_.SerializeAsString());
  return changes;
}

void Catalog::add_chunk(ChunkKey key, const proto::ChunkRecord& record) {
  store_.put({kChunkTable, key.term}, make_column(key), record.SerializeAsString());
  store_.put({kUnconfirmedTable, key.term}, make_column(key), {});
  header_.set_chunk_count(header_.chunk_count() + 1);
  header_.set_byte_count(header_.byte_count() + record.length());
}

bool Catalog::delete_chunk(ChunkKey key) {
  const std::optional<proto::ChunkRecord> record = find_chunk(key);
  if (!record) return false;
  store_.erase({kChunkTable, key.term}, make_column(key));
  store_.erase({kUnconfirmedTable, key.term}, make_column(key));
  header_.set_chunk_count(header_.chunk_count() - 1);
  header_.set_byte_count(header_.byte_count() - record->length());
  return true;
}

std::optional<proto::ChunkRecord> Catalog::find_chunk(ChunkKey key) const {
  return storage::find_record<proto::ChunkRecord>(store_, {kChunkTable, key.term},
                                                  make_column(key));
}

bool Catalog::is_listed(ChunkKey key) const {
  return store_.get({kChunkTable, key.term}, make_column(key)).has_value();
}

std::vector<ChunkKey> Catalog::list_chunks(ChunkKey first, std::size_t max_count) const {
  return list_table(kChunkTable, first, max_count);
}

std::vector<ChunkKey> Catalog::list_unconfirmed(ChunkKey first, std::size_t max_count) const {
  return list_table(kUnconfirmedTable, first, max_count);
}

std::vector<ChunkKey> Catalog::list_table(std::uint8_t table, ChunkKey first,
                                          std::size_t max_count) const {
  std::vector<ChunkKey> keys;
  store_.scan_table({table, first.term}, make_column(first),
                    [&](std::uint64_t term, std::string_view column, std::string_view /*value*/) {
                      keys.push_back({term, read_big_endian(column)});
                      return keys.size() < max_count;
                    });
  return keys;
}

}  // namespace tetherfs::chunk
