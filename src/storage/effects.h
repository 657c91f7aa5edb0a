// The *effects* of a command are its calls that change a RowStore.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "storage/row_store.h"

namespace tetherfs::storage {

struct Effect {
  enum class Type : std::uint8_t { kPut, kErase, kDeclareRowEmpty, kReleaseRow };

  Type type = Type::kPut;
  RowKey row;
  std::string_view column;
  std::string_view value;
};

void append_effect(std::string& effects, const Effect& effect);
// True if no effect in `effects` is truncated, which the functions below require.
[[nodiscard]] bool are_effects_complete(std::string_view effects);
// Removes the first effect from `effects`, and returns views of its bytes.
[[nodiscard]] Effect consume_effect(std::string_view& effects);

// As RowStore::prefetch_cells, for every cell that `effects` change.
[[nodiscard]] bool prefetch_effects(std::string_view effects, RowStore& store);
void apply_effects(std::string_view effects, RowStore& store);

}  // namespace tetherfs::storage
