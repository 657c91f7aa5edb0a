#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include <google/protobuf/repeated_field.h>

#include "tetherfs/types.h"

namespace tetherfs::metadata {

// One sum per object, modulo 2^64, in constant memory: an invertible Bloom lookup table. Sketches
// of equal width add up. The objects with a nonzero sum can be listed if there are up to about 2.4
// times `width` of them.
class SumSketch {
 public:
  using Numbers = google::protobuf::RepeatedField<std::uint64_t>;

  // Two such sketches fit in one frame.
  static constexpr std::uint32_t kMaxWidth = 32768;

  // `width` is from 1 to kMaxWidth.
  explicit SumSketch(std::uint32_t width) : width_(width) {}

  void add_term(ObjectId object, std::uint64_t term);

  void encode_cells(Numbers& numbers) const;
  // Returns false unless `numbers` are from encode_cells of a sketch of this width.
  [[nodiscard]] bool add_cells(const Numbers& numbers);

  // Returns the objects in ascending order, or nothing if there are too many or if a sum is a
  // multiple of 2^33.
  [[nodiscard]] std::optional<std::vector<ObjectId>> list_nonzero_objects() &&;

 private:
  static constexpr std::size_t kRowCount = 3;

  struct Cell {
    std::uint64_t sum = 0;
    // The sums of each term times the lower and the upper 32 bits of its object.
    std::uint64_t lower_product = 0;
    std::uint64_t upper_product = 0;

    bool operator==(const Cell&) const = default;
  };

  [[nodiscard]] std::array<std::size_t, kRowCount> get_cell_indexes(ObjectId object) const;
  [[nodiscard]] std::optional<ObjectId> find_only_object(std::size_t index) const;

  std::uint32_t width_;
  std::vector<Cell> cells_;  // Empty until the first addition.
};

}  // namespace tetherfs::metadata
