#include "storage/effects.h"

#include <optional>

#include "base/big_endian.h"

namespace tetherfs::storage {

// An effect is its type, its table and its two sizes in 1, 1, 2 and 4 bytes, then the row id, the
// column and the value.
void append_effect(std::string& effects, const Effect& effect) {
  append_big_endian(effects, static_cast<std::uint64_t>(effect.type) << 56 |
                                 std::uint64_t{effect.row.table} << 48 |
                                 effect.column.size() << 32 | effect.value.size());
  append_big_endian(effects, effect.row.id);
  effects.append(effect.column).append(effect.value);
}

bool are_effects_complete(std::string_view effects) {
  constexpr std::size_t kPrefixBytes = 2 * sizeof(std::uint64_t);
  while (effects.size() >= kPrefixBytes) {
    const std::uint64_t header = read_big_endian(effects);
    const std::size_t size = kPrefixBytes + static_cast<std::uint16_t>(header >> 32) +
                             static_cast<std::uint32_t>(header);
    if (size > effects.size()) return false;
    effects.remove_prefix(size);
  }
  return effects.empty();
}

Effect consume_effect(std::string_view& effects) {
  const auto consume_bytes = [&](std::size_t size) {
    const std::string_view bytes = effects.substr(0, size);
    effects.remove_prefix(bytes.size());
    return bytes;
  };
  const std::uint64_t header = read_big_endian(consume_bytes(sizeof header));
  return {static_cast<Effect::Type>(header >> 56),
          {static_cast<std::uint8_t>(header >> 48), read_big_endian(consume_bytes(sizeof header))},
          consume_bytes(static_cast<std::uint16_t>(header >> 32)),
          consume_bytes(static_cast<std::uint32_t>(header))};
}

bool prefetch_effects(std::string_view effects, RowStore& store) {
  bool is_cached = true;
  std::optional<RowKey> new_row;
  while (!effects.empty()) {
    const Effect effect = consume_effect(effects);
    if (effect.type == Effect::Type::kDeclareRowEmpty) new_row = effect.row;
    if (effect.row != new_row) is_cached &= store.prefetch_cells(effect.row, effect.column, 0);
  }
  return is_cached;
}

void apply_effects(std::string_view effects, RowStore& store) {
  while (!effects.empty()) {
    const auto [type, row, column, value] = consume_effect(effects);
    if (type == Effect::Type::kPut) store.put(row, column, value);
    if (type == Effect::Type::kErase) store.erase(row, column);
    if (type == Effect::Type::kDeclareRowEmpty) store.declare_row_empty(row);
    if (type == Effect::Type::kReleaseRow) store.release_row(row);
  }
}

}  // namespace tetherfs::storage
