#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "storage/row_store.h"
#include "storage/store/key_value_store.h"

namespace tetherfs::storage {

inline constexpr RowKey kLastRow{UINT8_MAX, UINT64_MAX};

struct CellKey {
  RowKey row;
  std::string_view column;

  auto operator<=>(const CellKey&) const = default;
};

// The KeyValueStore keys of one generation of one group. Key order equals CellKey order. Each
// installed snapshot gets a new generation, and generation 0 holds only the group's manifest.
struct KeySpace {
  GroupId group{};
  std::uint32_t generation = 0;

  [[nodiscard]] std::string encode_key(CellKey cell) const;

  [[nodiscard]] std::string get_first_key() const { return encode_key({}); }

  // Each of these is the exclusive upper bound of a range.
  [[nodiscard]] std::string get_end_key() const { return get_row_end_key(kLastRow); }
  [[nodiscard]] std::string get_row_end_key(RowKey row) const;
};

// The key of the group's last reserved generation. It lies outside the group's range, so that it
// survives the erasure of the group.
[[nodiscard]] std::string get_last_generation_key(GroupId group);
// Returns generation 0 if none was reserved.
[[nodiscard]] KeySpace read_last_generation(const KeyValueReader& store, GroupId group);

// Turns `key`, a result of KeySpace::encode_key, into that of `cell` in the same KeySpace.
void replace_cell_key(std::string& key, CellKey cell);

// The result refers to `key`.
[[nodiscard]] CellKey decode_key(std::string_view key);

}  // namespace tetherfs::storage
