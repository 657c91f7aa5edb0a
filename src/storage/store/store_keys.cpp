#include "storage/store/store_keys.h"

#include "base/big_endian.h"

namespace tetherfs::storage {
namespace {

// A key is the group and generation, the table, the row id and the column.
constexpr std::size_t kTableOffset = 8;
constexpr std::size_t kRowIdOffset = 9;
static_assert(kRowIdOffset + sizeof(RowKey::id) == kKeyPrefixBytes);

}  // namespace

std::string KeySpace::encode_key(CellKey cell) const {
  std::string key;
  key.reserve(kKeyPrefixBytes + cell.column.size());
  append_big_endian(key, std::uint64_t{to_underlying(group)} << 32 | generation);
  replace_cell_key(key, cell);
  return key;
}

void replace_cell_key(std::string& key, CellKey cell) {
  key.resize(kTableOffset);
  key.push_back(static_cast<char>(cell.row.table));
  append_big_endian(key, cell.row.id);
  key.append(cell.column);
}

std::string KeySpace::get_row_end_key(RowKey row) const {
  if (row == kLastRow) return KeySpace{group, generation + 1}.get_first_key();
  if (++row.id == 0) ++row.table;
  return encode_key({.row = row});
}

std::string get_last_generation_key(GroupId group) {
  return KeySpace{GroupId{UINT32_MAX}, 0}.encode_key({.row = {0, to_underlying(group)}});
}

KeySpace read_last_generation(const KeyValueReader& store, GroupId group) {
  const std::optional<std::string> encoded = store.get(get_last_generation_key(group));
  return {group, encoded ? static_cast<std::uint32_t>(read_big_endian(*encoded)) : 0};
}

CellKey decode_key(std::string_view key) {
  const RowKey row{static_cast<std::uint8_t>(key[kTableOffset]),
                   read_big_endian(key.substr(kRowIdOffset))};
  return {row, key.substr(kKeyPrefixBytes)};
}

}  // namespace tetherfs::storage
