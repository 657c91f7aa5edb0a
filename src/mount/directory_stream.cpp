#include "mount/directory_stream.h"

#include <algorithm>
#include <utility>

namespace tetherfs::mount {

std::optional<std::span<const DirectoryEntry>> DirectoryStream::find_entries(
    std::uint64_t after_cookie) const {
  if (after_cookie < page_start_) return std::nullopt;
  const auto first =
      std::ranges::upper_bound(page_.entries, after_cookie, {}, &DirectoryEntry::cookie);
  if (first == page_.entries.end() && !page_.is_last) return std::nullopt;
  return std::span(first, page_.entries.end());
}

void DirectoryStream::set_page(std::uint64_t after_cookie, DirectoryPage page) {
  page_start_ = after_cookie;
  page_ = std::move(page);
}

}  // namespace tetherfs::mount
