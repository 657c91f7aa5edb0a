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
  clear_page();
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
    clear_page();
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
    clear_page();
    if (after_cookie < kDotDotCookie) append_entries(prefix_);
    append_entries(std::move(page->entries));
    page_.is_last = page->is_last;
  }
  const auto first =
      std::ranges::upper_bound(page_.entries, after_cookie, {}, &DirectoryEntry::cookie);
  co_return std::span<const DirectoryEntry>(first, page_.entries.end());
}

Task<bool> DirectoryStream::extend_page() {
  auto page = co_await reader_->read_page();
  if (!page) co_return false;
  append_entries(std::move(page->entries));
  page_.is_last = page->is_last;
  has_page_change_ = true;
  co_return true;
}

void DirectoryStream::append_entries(std::vector<DirectoryEntry> entries) {
  for (DirectoryEntry& entry : entries) {
    page_byte_count_ += sizeof entry + entry.name.size();
    page_.entries.push_back(std::move(entry));
  }
}

void DirectoryStream::clear_page() {
  page_ = {};
  page_byte_count_ = 0;
}

}  // namespace tetherfs::mount
