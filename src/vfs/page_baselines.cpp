#include "vfs/page_baselines.h"

#include <algorithm>
#include <functional>
#include <span>

#include "base/planted_bug.h"

namespace tetherfs::vfs {
namespace {

bool is_zero(std::string_view bytes) {
  return bytes.empty() || (bytes[0] == '\0' && bytes.starts_with(bytes.substr(1)));
}

}  // namespace

std::string_view PageBaselines::Page::get_bytes() const {
  if (unsaved_bytes) return *unsaved_bytes;
  const std::span<char> saved = record.get_bytes().subspan(sizeof(std::uint64_t));
  return {saved.data(), saved.size()};
}

void PageBaselines::Page::set_bytes(std::string bytes) {
  unsaved_bytes.emplace(is_zero(bytes) ? std::string() : std::move(bytes));
}

std::vector<std::uint64_t> PageBaselines::list_indexes() const {
  std::vector<std::uint64_t> indexes;
  indexes.reserve(pages_.size());
  for (const auto& [index, page] : pages_) indexes.push_back(index);
  std::ranges::sort(indexes);
  return indexes;
}

bool PageBaselines::has_content(std::uint64_t index, std::string_view data) const {
  if (!starts_with(index, data)) return false;
  const std::string_view bytes = pages_.at(index).get_bytes();
  return bytes.empty() || is_zero(bytes.substr(data.size()));
}

bool PageBaselines::starts_with(std::uint64_t index, std::string_view data) const {
  const auto page = pages_.find(index);
  if (page == pages_.end()) return false;
  const std::string_view bytes = page->second.get_bytes();
  return bytes.empty() ? is_zero(data) : bytes.starts_with(data);
}

void PageBaselines::record_read(std::uint64_t offset, std::size_t length, std::string_view data) {
  for (std::size_t position = 0; position < length; position += page_bytes_) {
    Page& page = pages_[(offset + position) / page_bytes_];
    std::string bytes(data.substr(std::min(position, data.size()), page_bytes_));
    bytes.resize(page_bytes_);
    page.set_bytes(std::move(bytes));
    page.generation = generation_;
  }
}

std::string PageBaselines::exchange(std::uint64_t offset, std::string_view data) {
  std::string result(data);
  for (std::span<char> rest = result; !rest.empty();) {
    const std::size_t page_offset = offset % page_bytes_;
    const std::span<char> part = rest.first(std::min(rest.size(), page_bytes_ - page_offset));
    if (const auto page = pages_.find(offset / page_bytes_);
        page != pages_.end() && !is_planted(PlantedBug::kNoPageBaselines)) {
      std::string bytes(page->second.get_bytes());
      bytes.resize(page_bytes_);
      std::ranges::swap_ranges(part, std::span(bytes).subspan(page_offset));
      page->second.set_bytes(std::move(bytes));
    } else {
      std::ranges::transform(part, part.begin(), std::bit_not<char>());
    }
    offset += part.size();
    rest = rest.subspan(part.size());
  }
  return result;
}

void PageBaselines::finish_eviction(std::uint64_t generation) {
  absl::erase_if(pages_, [=](const auto& page) { return page.second.generation < generation; });
}

}  // namespace tetherfs::vfs
