#pragma once

#include <cstddef>
#include <functional>
#include <string_view>

#include "storage/row_store.h"

namespace tetherfs::storage {

inline constexpr std::size_t kMaxColumnBytes = 1023;

// Returns whether the state machine can decode a cell that a peer has sent. Any thread may call it.
using CellValidator =
    std::function<bool(RowKey row, std::string_view column, std::string_view value)>;

[[nodiscard]] inline bool accept_any_cell(RowKey /*row*/, std::string_view /*column*/,
                                          std::string_view /*value*/) {
  return true;
}

}  // namespace tetherfs::storage
