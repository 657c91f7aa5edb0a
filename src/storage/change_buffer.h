#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "storage/key_value_store.h"
#include "storage/store_keys.h"

namespace tetherfs::storage {

// The changed cells of one flush. The event loop only appends to it, and the write executor sorts.
class ChangeBuffer {
 public:
  // The changes of a page follow this call in column order. The ranges of pages do not overlap.
  void begin_page(RowKey row);
  // An empty `value` erases the cell.
  void add_change(std::string_view column, std::optional<std::string_view> value);

  // Returns the changes in key order.
  [[nodiscard]] WriteBatch encode_batch(KeySpace keys);

 private:
  struct PageChanges {
    RowKey row;
    std::size_t first_index = 0;  // In `changes_`.
    std::size_t change_count = 0;
  };

  struct Change {
    std::size_t offset = 0;  // Of the column in `bytes_`, which the value follows.
    std::uint32_t value_size = 0;
    std::uint16_t column_size = 0;
    Mutation::Type type = Mutation::Type::kPut;
  };

  [[nodiscard]] std::string_view get_column(const Change& change) const {
    return {bytes_.data() + change.offset, change.column_size};
  }

  std::vector<PageChanges> pages_;
  std::vector<Change> changes_;
  std::string bytes_;
};

}  // namespace tetherfs::storage
