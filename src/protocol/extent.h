#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <vector>

#include "protocol/content.pb.h"

namespace tetherfs::protocol {

[[nodiscard]] inline std::uint64_t get_end_offset(const proto::Extent& extent) {
  return extent.offset() + extent.length();
}

[[nodiscard]] inline std::size_t count_inline_bytes(
    const google::protobuf::RepeatedPtrField<proto::Extent>& extents) {
  std::size_t byte_count = 0;
  for (const proto::Extent& extent : extents) byte_count += extent.data().size();
  return byte_count;
}

// Reduces `extent` to its part within [begin_offset, end_offset), which it must overlap.
inline void clip_extent(proto::Extent& extent, std::uint64_t begin_offset,
                        std::uint64_t end_offset) {
  begin_offset = std::max(begin_offset, extent.offset());
  end_offset = std::min(end_offset, get_end_offset(extent));
  const auto skipped_bytes = static_cast<std::uint32_t>(begin_offset - extent.offset());
  extent.set_offset(begin_offset);
  extent.set_length(static_cast<std::uint32_t>(end_offset - begin_offset));
  if (extent.has_data()) extent.mutable_data()->erase(0, skipped_bytes).resize(extent.length());
  if (extent.has_slice())
    extent.mutable_slice()->set_offset(extent.slice().offset() + skipped_bytes);
}

// Returns copies of the extents of `page`, reduced to [begin_offset, end_offset).
[[nodiscard]] inline std::vector<proto::Extent> clip_page(const proto::ExtentPage& page,
                                                          std::uint64_t begin_offset,
                                                          std::uint64_t end_offset) {
  std::vector<proto::Extent> extents;
  if (begin_offset >= end_offset) return extents;
  auto extent = std::ranges::upper_bound(page.extents(), begin_offset, {}, get_end_offset);
  for (; extent != page.extents().end() && extent->offset() < end_offset; ++extent) {
    clip_extent(extents.emplace_back(*extent), begin_offset, end_offset);
  }
  return extents;
}

// Returns the page of a file that consists of `data`, which is not empty.
[[nodiscard]] inline proto::ExtentPage make_inline_page(const std::string& data) {
  proto::ExtentPage page;
  page.set_end_offset(data.size());
  proto::Extent& extent = *page.add_extents();
  extent.set_length(data.size());
  extent.set_data(data);
  return page;
}

}  // namespace tetherfs::protocol
