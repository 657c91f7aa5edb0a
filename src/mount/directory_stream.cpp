#include "mount/directory_stream.h"

#include <algorithm>
#include <utility>

#include <spdlog/spdlog.h>

namespace tetherfs::mount {

bool DirectoryStream::can_continue(std::uint64_t after_cookie) const {
  if (after_cookie == 0 || after_cookie < page_start_) return false;
  return page_.is_last || (!page_.entries.empty() && after_cookie <= page_.entries.back().cookie);
}

void DirectoryStream::restart(std::uint64_t after_cookie, std::unique_ptr<DirectoryReader> reader,
                              std::vector<DirectoryEntry> prefix) {
  reader_ = std::move(reader);
  prefix_ = std::move(prefix);
  page_start_ = after_cookie;
  page_ = {};
}

Task<Result<std::span<const DirectoryEntry>>> DirectoryStream::read_entries(
    std::uint64_t after_cookie) {
  if (!page_.is_last && (page_.entries.empty() || after_cookie == page_.entries.back().cookie)) {
    const bool was_snapshot = reader_->is_snapshot();
    auto page = co_await reader_->read_page();
    if (!page) co_return page.error();
    if (was_snapshot && !reader_->is_snapshot()) {
      spdlog::warn(
          "a listing is not a snapshot: the servers no longer have the version of its first page");
    }
    page_start_ = after_cookie;
    page_ = std::move(*page);
    page_.entries.insert(page_.entries.begin(), prefix_.begin(), prefix_.end());
    prefix_.clear();
  }
  const auto first =
      std::ranges::upper_bound(page_.entries, after_cookie, {}, &DirectoryEntry::cookie);
  co_return std::span<const DirectoryEntry>(first, page_.entries.end());
}

}  // namespace tetherfs::mount
