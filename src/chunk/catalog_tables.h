#pragma once

#include <cstddef>
#include <cstdint>
#include <initializer_list>
#include <string>
#include <string_view>
#include <vector>

#include "base/big_endian.h"
#include "chunk/files/chunk_key.h"
#include "storage/row_store.h"

// The tables of a chunk group. docs/formats.md describes them.
namespace tetherfs::chunk {

inline constexpr storage::RowKey kHeaderRow{.table = 1, .id = 0};
// In these tables the row is the term of an id, and the column is its counter.
inline constexpr std::uint8_t kReplicatedChunkTable = 2;
inline constexpr std::uint8_t kUnconfirmedTable = 3;
inline constexpr std::uint8_t kCodedChunkTable = 4;
inline constexpr std::uint8_t kStripeTable = 5;
inline constexpr std::uint8_t kStripeContentTable = 6;
// The indexes of the stripes.
inline constexpr std::uint8_t kFragmentTable = 7;
inline constexpr std::uint8_t kFragmentCountTable = 8;
inline constexpr std::uint8_t kSparseStripeTable = 9;

inline constexpr std::size_t kColumnWordBytes = sizeof(std::uint64_t);

[[nodiscard]] inline std::string encode_words(std::initializer_list<std::uint64_t> words) {
  std::string bytes;
  for (const std::uint64_t word : words) append_big_endian(bytes, word);
  return bytes;
}

[[nodiscard]] inline std::string make_column(ChunkKey key) { return encode_words({key.counter}); }

// Returns up to `max_count` ids of `table` from `first` on, in ascending order.
[[nodiscard]] inline std::vector<ChunkKey> list_keys(storage::RowStore& store, std::uint8_t table,
                                                     ChunkKey first, std::size_t max_count) {
  std::vector<ChunkKey> keys;
  store.scan_table({table, first.term}, make_column(first),
                   [&](std::uint64_t term, std::string_view column, std::string_view /*value*/) {
                     keys.push_back({term, read_big_endian(column)});
                     return keys.size() < max_count;
                   });
  return keys;
}

}  // namespace tetherfs::chunk
