#pragma once

#include <xxhash.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <utility>
#include <vector>

#include "protocol/chunk.pb.h"

namespace tetherfs::chunk {

// Remembers recent reads approximately, so that only data that is read repeatedly enters the page
// cache.
class ReadHistory {
 public:
  // Returns whether a recent read started at the same byte.
  [[nodiscard]] bool record_read(const proto::ReadChunkRequest& range) {
    const std::array<std::uint64_t, 4> fields{range.chunk().group(), range.chunk().term(),
                                              range.chunk().counter(), range.offset()};
    const std::uint64_t hash = XXH3_64bits(fields.data(), sizeof fields);
    hashes_.resize(kSlotCount);
    return std::exchange(hashes_[hash % kSlotCount], hash) == hash;
  }

 private:
  static constexpr std::size_t kSlotCount = 16384;

  std::vector<std::uint64_t> hashes_;  // Empty until the first read.
};

}  // namespace tetherfs::chunk
