#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <vector>

#include "storage/cache/row_page.h"
#include "storage/store/key_value_store.h"
#include "storage/store/store_keys.h"

namespace tetherfs::storage {

// The pages of one store that changed between two flushes. Their cells record the changes.
//
// Starting its flush *freezes* a set: the write executor then reads the pages in place, and the
// event loop changes only copies of them. A flush therefore costs the loop no time per page.
class ChangeSet {
 public:
  struct Entry {
    RowKey row;
    RowPage* page = nullptr;
  };

  // `number` is unique within a cache, and not 0.
  explicit ChangeSet(std::uint64_t number) : number_(number) {}

  [[nodiscard]] std::uint64_t get_number() const { return number_; }
  [[nodiscard]] const std::deque<Entry>& get_entries() const { return entries_; }
  // Returns the memory of the pages.
  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }
  [[nodiscard]] bool contains(const RowPage& page) const {
    return page.cache_state.change_set_number == number_;
  }

  // These require that the set is not frozen.
  void add_page(RowPage& page);
  void remove_page(const RowPage& page);
  // `copy` has the cache state of the page that it replaces, which must still exist.
  void replace_page(RowPage& copy);

  // Keeps a frozen page that the cache no longer uses.
  void retain_page(RowPage::Pointer page) { retained_pages_.push_back(std::move(page)); }
  // Passes the changes to `batch` in key order, and returns the ids of the pages that have no cell
  // left. Callable on any thread while the set is frozen.
  std::vector<PageId> write_changes(KeySpace keys, BatchWriter batch) const;

 private:
  std::uint64_t number_;
  std::deque<Entry> entries_;
  std::size_t byte_count_ = 0;
  std::vector<RowPage::Pointer> retained_pages_;
};

}  // namespace tetherfs::storage
