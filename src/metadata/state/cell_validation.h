// Checks the cells of a partition that a peer has sent, before they are stored.
#pragma once

#include <string_view>

#include "storage/row_store.h"

namespace tetherfs::metadata {

// A storage::CellValidator. It accepts a cell that no table reads.
[[nodiscard]] bool is_cell_valid(storage::RowKey row, std::string_view column,
                                 std::string_view value);

// False for a row that also has state in memory, which the follower does not update from effects.
[[nodiscard]] bool can_effects_change_row(storage::RowKey row);

// `effects` must have passed storage::are_effects_complete.
[[nodiscard]] bool are_partition_effects_valid(std::string_view effects);

}  // namespace tetherfs::metadata
