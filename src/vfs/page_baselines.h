#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "runtime/state/state_store.h"

namespace tetherfs::vfs {

// The bytes that each cached page of one file had when it was last clean. The kernel writes back
// whole pages, so only a comparison shows which bytes a process stored through a mapping.
class PageBaselines {
 public:
  explicit PageBaselines(std::size_t page_bytes) : page_bytes_(page_bytes) {}

  [[nodiscard]] std::size_t get_byte_count() const { return pages_.size() * page_bytes_; }
  [[nodiscard]] bool contains(std::uint64_t offset) const {
    return pages_.contains(offset / page_bytes_);
  }
  // Returns the indexes of the pages, in ascending order.
  [[nodiscard]] std::vector<std::uint64_t> list_indexes() const;
  // Returns whether that page has a baseline which is `data`, followed by zeros.
  [[nodiscard]] bool has_content(std::uint64_t index, std::string_view data) const;

  // Returns whether that page has a baseline which begins with `data`.
  [[nodiscard]] bool starts_with(std::uint64_t index, std::string_view data) const;
  // The kernel fills the pages of `length` bytes from `offset` with `data`, followed by zeros.
  void record_read(std::uint64_t offset, std::size_t length, std::string_view data);
  // Makes `data` the baseline from `offset` on, and returns the previous one. For a page without a
  // baseline, every byte of the result differs from `data`.
  std::string exchange(std::uint64_t offset, std::string_view data);

  // Call the first before all pages are evicted, and the second afterwards with its result.
  [[nodiscard]] std::uint64_t start_eviction() { return ++generation_; }
  void finish_eviction(std::uint64_t generation);

  // In saved_inodes.cpp. A page's record is removed with it.
  void save_pages(runtime::StateStore& store, runtime::StateStore::RecordType type,
                  std::uint64_t node, std::uint64_t offset, std::uint64_t length);
  void restore_page(runtime::StateStore::Record record);

 private:
  // Its bytes are in one place, and are empty if all are zero.
  struct Page {
    [[nodiscard]] std::string_view get_bytes() const;
    void set_bytes(std::string bytes);

    std::optional<std::string> unsaved_bytes{};  // They replace those of `record`.
    std::uint64_t generation = 0;                // At its latest read.
    runtime::StateStore::Record record{};
  };

  std::size_t page_bytes_;
  std::uint64_t generation_ = 0;
  absl::flat_hash_map<std::uint64_t, Page> pages_;  // By page index.
};

}  // namespace tetherfs::vfs
