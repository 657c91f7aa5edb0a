#pragma once

#include <algorithm>
#include <cstdint>

#include "protocol/content.pb.h"

namespace tetherfs::protocol {

[[nodiscard]] inline std::uint64_t get_end_offset(const proto::Extent& extent) {
  return extent.offset() + extent.length();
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

}  // namespace tetherfs::protocol
