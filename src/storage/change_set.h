#pragma once

#include <cstddef>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include <absl/functional/function_ref.h>

#include "storage/key_value_store.h"
#include "storage/store_keys.h"

namespace tetherfs::storage {

// Returns false to end the scan.
using CellKeyVisitor = absl::FunctionRef<bool(CellKey key, std::string_view value)>;

// The net changes of one flush, relative to the state below it.
class ChangeSet {
 public:
  // An empty `value` erases the cell. `was_present` tells whether the cell existed before this
  // call. Erasing a cell that the state below lacks leaves no change.
  void set_cell(CellKey key, std::optional<std::string_view> value, bool was_present);

  // Returns null if the cell is unchanged, and an empty optional if it is erased.
  [[nodiscard]] const std::optional<std::string>* find_cell(CellKey key) const;

  // Visits the cells of rows up to `last_row` from `first` on. `scan_below` must pass the same
  // range of the state below to its argument.
  void scan_merged(CellKey first, RowKey last_row,
                   absl::FunctionRef<void(CellKeyVisitor)> scan_below,
                   CellKeyVisitor visitor) const;

  [[nodiscard]] WriteBatch encode_batch(KeySpace keys) const;

  // Includes the bookkeeping.
  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }

 private:
  struct OwnedKey {
    RowKey row;
    std::string column;

    operator CellKey() const { return {row, column}; }
  };

  struct KeyOrder {
    using is_transparent = void;
    bool operator()(CellKey left, CellKey right) const { return left < right; }
  };

  struct Change {
    std::optional<std::string> value;
    bool is_present_below = false;
  };

  using Changes = std::map<OwnedKey, Change, KeyOrder>;

  static std::size_t count_bytes(const Changes::value_type& change);

  Changes changes_;
  std::size_t byte_count_ = 0;
};

}  // namespace tetherfs::storage
