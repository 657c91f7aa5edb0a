#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include <absl/hash/hash.h>

#include "storage/cache/page_index.h"
#include "storage/cache/row_page.h"

namespace tetherfs::storage {

// Maps each cached row to its only page, or to the PageIndex that the table owns for it.
//
// A search waits for memory twice: for the slot, and for all lines of the page together. Abseil's
// table adds one wait for its control bytes, and cannot start the second early. See
// journal/store-hot-path.md.
class RowTable {
 public:
  // Both are null for an uncached row.
  struct Row {
    RowPage* page = nullptr;
    PageIndex* index = nullptr;
  };

  RowTable() = default;
  RowTable(const RowTable&) = delete;
  RowTable& operator=(const RowTable&) = delete;
  ~RowTable();

  [[nodiscard]] Row find_row(CachedRowKey row) const;
  // Makes the processor fetch the slots and then the pages of `rows`, each in parallel.
  void prefetch_rows(CacheNamespace name_space, std::span<const RowKey> rows) const;
  // The row of `page` must not have an index. Its previous page, if any, must still exist.
  void set_page(RowPage& page);
  // Replaces the page of `row`, if any, by a new index.
  PageIndex& create_index(CachedRowKey row);
  void erase_row(CachedRowKey row);

 private:
  struct Slot {
    [[nodiscard]] Row get_row() const;
    [[nodiscard]] bool has_key(CachedRowKey row) const;

    std::uint32_t hash = 0;
    std::uint32_t page_bytes = 0;  // 0 if `target` is a PageIndex.
    void* target = nullptr;
  };

  // Uses linear probing.
  struct Segment {
    // Returns the slot of `row`, or the free one that ends the search. Without `row`, any slot with
    // `hash` matches.
    [[nodiscard]] std::size_t find_slot(std::uint32_t hash, std::optional<CachedRowKey> row) const;
    void double_slots();

    std::vector<Slot> slots = std::vector<Slot>(2);
    std::size_t row_count = 0;
  };

  // One array of millions of slots would stall the loop whenever it grows.
  static constexpr unsigned kSegmentBits = 8;

  [[nodiscard]] static std::uint64_t compute_hash(CachedRowKey row) {
    return absl::Hash<CachedRowKey>()(row);
  }
  [[nodiscard]] static std::size_t get_segment_index(std::uint64_t hash) {
    return hash >> (64 - kSegmentBits);
  }
  void set_slot(CachedRowKey row, std::size_t page_bytes, void* target);

  std::array<Segment, std::size_t{1} << kSegmentBits> segments_;
};

}  // namespace tetherfs::storage
