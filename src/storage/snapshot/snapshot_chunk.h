#pragma once

#include <cstddef>
#include <string>
#include <string_view>

#include <absl/functional/function_ref.h>

#include "storage/store/store_keys.h"

namespace tetherfs::storage {

// Consecutive cells of a group, as a serialized proto::StoreCells.
struct SnapshotChunk {
  std::string data;
  bool is_last = false;
  bool is_compressed = false;

  // Both require an uncompressed chunk.
  void append_cell(CellKey key, std::string_view value);
  void compress_data();

  // Exceeds kMaxFrameBytes for an invalid frame.
  [[nodiscard]] std::uint64_t get_uncompressed_size() const;

  // Returns false if the chunk is malformed, or as soon as `visitor` does.
  [[nodiscard]] bool visit_cells(
      absl::FunctionRef<bool(CellKey key, std::string_view value)> visitor) const;
};

}  // namespace tetherfs::storage
