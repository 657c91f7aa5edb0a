#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "tetherfs/types.h"

namespace tetherfs::mount {

// The latest page of one open directory. The kernel asks for a few entries at a time; answering
// from one page makes the listing of a directory that fits in it a snapshot.
class DirectoryStream {
 public:
  // Returns the buffered entries with a cookie above `after_cookie`, which are none at the end of
  // the directory. Returns nothing if a page must be read.
  [[nodiscard]] std::optional<std::span<const DirectoryEntry>> find_entries(
      std::uint64_t after_cookie) const;

  // `page` is the result of a read_directory with `after_cookie`.
  void set_page(std::uint64_t after_cookie, DirectoryPage page);

 private:
  std::uint64_t page_start_ = 0;
  DirectoryPage page_;
};

}  // namespace tetherfs::mount
