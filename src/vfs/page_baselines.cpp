#include "vfs/page_baselines.h"

#include <algorithm>
#include <functional>
#include <span>

#include "base/planted_bug.h"

namespace tetherfs::vfs {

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
