#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>

namespace tetherfs::mount {

// Copies of the pages of a database's index file, as the kernel last had them. The kernel may drop
// a page whose write-back the servers have refused, and this is then its only copy.
class IndexPages {
 public:
  using PageMap = std::map<std::uint64_t, std::string>;  // By offset. The last page may be short.

  // For a page fill or a write-back. `offset` is that of a page.
  void record_pages(std::uint64_t offset, std::string_view data);
  // For a write(2). Changes only the bytes that have a copy.
  void record_write(std::uint64_t offset, std::string_view data);

  // Replaces each byte of `data`, which starts at `offset`, that has a copy.
  void apply_to(std::uint64_t offset, std::span<char> data) const;
  // Returns nothing unless the range, which starts at a page, has a complete copy.
  [[nodiscard]] std::optional<std::string> find_range(std::uint64_t offset,
                                                      std::size_t length) const;
  [[nodiscard]] const PageMap& get_pages() const { return pages_; }

 private:
  PageMap pages_;
};

}  // namespace tetherfs::mount
