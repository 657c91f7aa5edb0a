#include "mount/data/directory_stream.h"

#include <algorithm>
#include <utility>

#include <spdlog/spdlog.h>

namespace tetherfs::mount {

bool DirectoryStream::can_continue(std::uint64_t after_cookie) const {
  return after_cookie != 0 && has_snapshot_;
}

bool DirectoryStream::is_in_page(std::uint64_t after_cookie) const {
  if (after_cookie < page_start_) return false;
  return page_.is_last || (!page_.entries.empty() && after_cookie <= page_.entries.back().cookie);
}

void DirectoryStream::restart(std::uint64_t after_cookie, std::unique_ptr<DirectoryReader> reader,
                              std::vector<DirectoryEntry> prefix) {
  reader_ = std::move(reader);
  prefix_ = std::move(prefix);
  page_start_ = after_cookie;
  page_ = {};
  has_snapshot_ = false;
  has_page_change_ = true;
}

std::optional<ListingOptions> DirectoryStream::find_missing_reader() const {
  if (reader_ || !has_snapshot_) return std::nullopt;
  return ListingOptions{
      .after_cookie = page_.entries.empty() ? page_start_ : page_.entries.back().cookie,
      .version = version_};
}

Task<Result<std::span<const DirectoryEntry>>> DirectoryStream::read_entries(
    std::uint64_t after_cookie) {
  if (has_snapshot_ && !is_in_page(after_cookie)) {
    reader_->seek_after(after_cookie);
    page_ = {};
  }
  if (!page_.is_last && (page_.entries.empty() || after_cookie == page_.entries.back().cookie)) {
    auto page = co_await reader_->read_page();
    if (page.has_error(Error::kSnapshotLost)) {
      spdlog::warn("readdir fails with EIO: {}", get_message(page.error()));
    }
    if (!page) co_return page.error();
    has_snapshot_ = has_page_change_ = true;
    version_ = page->version;
    page_start_ = after_cookie;
    page_ = std::move(*page);
    if (after_cookie < kDotDotCookie) {
      page_.entries.insert(page_.entries.begin(), prefix_.begin(), prefix_.end());
    }
  }
  const auto first =
      std::ranges::upper_bound(page_.entries, after_cookie, {}, &DirectoryEntry::cookie);
  co_return std::span<const DirectoryEntry>(first, page_.entries.end());
}

}  // namespace tetherfs::mount
