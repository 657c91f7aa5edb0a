#include "vfs/page_baselines.h"

#include <algorithm>
#include <functional>
#include <span>

#include "base/planted_bug.h"

namespace tetherfs::vfs {

std::vector<std::uint64_t> PageBaselines::list_indexes() const {
  std::vector<std::uint64_t> indexes;
  indexes.reserve(pages_.size());
  for (const auto& [index, page] : pages_) indexes.push_back(index);
  std::ranges::sort(indexes);
  return indexes;
}

bool PageBaselines::has_content(std::uint64_t index, std::string_view data) const {
  const auto page = pages_.find(index);
  return page != pages_.end() && page->second.bytes.starts_with(data) &&
         page->second.bytes.find_first_not_of('\0', data.size()) == std::string::npos;
}

void PageBaselines::record_read(std::uint64_t offset, std::size_t length, std::string_view data) {
  for (std::size_t position = 0; position < length; position += page_bytes_) {
    Page& page = pages_[(offset + position) / page_bytes_];
    page.bytes = data.substr(std::min(position, data.size()), page_bytes_);
    page.bytes.resize(page_bytes_);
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
      std::ranges::swap_ranges(part, std::span(page->second.bytes).subspan(page_offset));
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
