#pragma once

#include <cstdint>
#include <iterator>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include <absl/container/btree_map.h>

#include "storage/cache/row_page.h"

namespace tetherfs::storage {

// Divides the columns of a row that is not one page into ranges. Each has a page or is uncached.
class PageIndex {
 public:
  // The whole row is uncached at first.
  explicit PageIndex(CachedRowKey row);

  [[nodiscard]] CachedRowKey get_row() const { return row_; }
  [[nodiscard]] bool has_pages() const { return first_page_ != nullptr || ranges_.size() > 1; }

  // Returns the page whose range contains `column`, or null.
  [[nodiscard]] RowPage* find_page(std::string_view column) {
    if (column.empty()) return first_page_;
    const Probe probe(column);
    const bool is_last_range = last_first_prefix_ < probe.prefix && probe.prefix < last_end_prefix_;
    return is_last_range ? last_page_ : search_page(probe);
  }
  // Returns nothing if the range that contains `column` extends to the end of the row.
  [[nodiscard]] std::optional<std::string_view> find_range_end(std::string_view column) const;
  // As find_range_end, but also skips the following pages that have no cell. A repetition does not
  // visit them again.
  [[nodiscard]] std::optional<std::string> find_next_column(std::string_view column);
  // Call before `column` gets a cell.
  void record_insertion(std::string_view column) {
    if (is_in_gap(column)) gap_begin_ = std::string(column) + '\0';
  }

  // Gives `page` the columns from `first_column` to the next range. Null makes them uncached.
  void set_range(std::string_view first_column, RowPage* page);
  // Joins the range of `page` with the uncached ranges on both sides.
  void remove_page(const RowPage& page);
  // Adds the range of `page` to the preceding page. Returns false if there is none.
  [[nodiscard]] bool merge_into_previous(const RowPage& page);

 private:
  struct Boundary {
    [[nodiscard]] std::string_view get_column() const { return *column; }

    std::uint64_t prefix = 0;
    std::shared_ptr<const std::string> column;
  };

  struct Probe {
    explicit Probe(std::string_view bytes) : prefix(get_column_prefix(bytes)), column(bytes) {}
    [[nodiscard]] std::string_view get_column() const { return column; }

    std::uint64_t prefix;
    std::string_view column;
  };

  struct ColumnOrder {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)

    bool operator()(const auto& left, const auto& right) const {
      return left.prefix != right.prefix ? left.prefix < right.prefix
                                         : left.get_column() < right.get_column();
    }
  };

  RowPage* search_page(const Probe& probe);
  [[nodiscard]] bool is_in_gap(std::string_view column) const {
    return gap_begin_ && *gap_begin_ <= column && (!gap_end_ || column < *gap_end_);
  }

  CachedRowKey row_;
  RowPage* first_page_ = nullptr;  // That of the first range, which has the row's record.
  absl::btree_map<Boundary, RowPage*, ColumnOrder> ranges_;
  // The row has no cell in this range of columns. Without an end, it extends to the end of the row.
  std::optional<std::string> gap_begin_;
  std::optional<std::string> gap_end_;

  // The result of the last search, and the prefixes of its range's boundaries.
  RowPage* last_page_ = nullptr;
  std::uint64_t last_first_prefix_ = 0;
  std::uint64_t last_end_prefix_ = 0;
};

}  // namespace tetherfs::storage
