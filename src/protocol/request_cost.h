#pragma once

#include <cstddef>

#include "base/units.h"
#include "protocol/rpc.pb.h"

namespace tetherfs::protocol {

// A bulk query may take a thousand times the CPU time and memory of a lookup.
[[nodiscard]] inline bool is_bulk_query(const proto::Query& query) {
  constexpr int kMaxSmallBatch = 64;
  constexpr std::size_t kMaxSmallReadBytes = 256 * kKibibyte;
  return query.has_read_directory() || query.has_list_trash() ||
         query.get_attributes().objects_size() > kMaxSmallBatch ||
         query.read().length() > kMaxSmallReadBytes;
}

}  // namespace tetherfs::protocol
