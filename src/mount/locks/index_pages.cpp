#include "mount/locks/index_pages.h"

#include <unistd.h>

#include <algorithm>

namespace tetherfs::mount {
namespace {

std::size_t get_page_bytes() { return static_cast<std::size_t>(getpagesize()); }

// Copies the bytes whose file offsets lie in both ranges.
void copy_overlap(std::uint64_t source_offset, std::string_view source, std::uint64_t target_offset,
                  std::span<char> target) {
  const std::uint64_t begin = std::max(source_offset, target_offset);
  const std::uint64_t end = std::min(source_offset + source.size(), target_offset + target.size());
  if (begin < end) source.copy(&target[begin - target_offset], end - begin, begin - source_offset);
}

}  // namespace

void IndexPages::record_pages(std::uint64_t offset, std::string_view data) {
  for (std::size_t position = 0; position < data.size(); position += get_page_bytes())
    pages_[offset + position] = data.substr(position, get_page_bytes());
}

void IndexPages::record_write(std::uint64_t offset, std::string_view data) {
  for (auto page = pages_.lower_bound(offset - offset % get_page_bytes());
       page != pages_.end() && page->first < offset + data.size(); ++page) {
    copy_overlap(offset, data, page->first, page->second);
  }
}

void IndexPages::apply_to(std::uint64_t offset, std::span<char> data) const {
  for (auto page = pages_.lower_bound(offset - offset % get_page_bytes());
       page != pages_.end() && page->first < offset + data.size(); ++page) {
    copy_overlap(page->first, page->second, offset, data);
  }
}

std::optional<std::string> IndexPages::find_range(std::uint64_t offset, std::size_t length) const {
  std::string data;
  while (data.size() < length) {
    const auto page = pages_.find(offset + data.size());
    if (page == pages_.end()) return std::nullopt;
    data += page->second;
  }
  data.resize(length);
  return data;
}

}  // namespace tetherfs::mount
