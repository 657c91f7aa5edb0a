#include "metadata/scan/sum_sketch.h"

#include <algorithm>
#include <random>

#include <gmock/gmock.h>

namespace tetherfs::metadata {
namespace {

constexpr std::uint32_t kWidth = 512;

// Adds 10,000 terms to two sketches, in which all but `nonzero_count` cancel, and decodes their
// sum.
std::optional<std::vector<ObjectId>> decode_difference(std::size_t nonzero_count,
                                                       std::vector<ObjectId>& expected_objects) {
  std::mt19937_64 random(nonzero_count);
  SumSketch first(kWidth);
  SumSketch second(kWidth);
  for (std::size_t index = 0; index < 10000; ++index) {
    const ObjectId object{index % 2 == 0 ? index : random()};
    const std::uint64_t term = (random() | 1) << index % 33;
    first.add_term(object, term);
    if (index < nonzero_count) {
      expected_objects.push_back(object);
    } else {
      second.add_term(object, -term);
    }
  }
  std::ranges::sort(expected_objects);
  SumSketch::Numbers numbers;
  second.encode_cells(numbers);
  EXPECT_TRUE(first.add_cells(numbers));
  return std::move(first).list_nonzero_objects();
}

TEST(SumSketchTest, ListsExactlyTheObjectsWithANonzeroSum) {
  for (const std::size_t nonzero_count : {0U, 1U, 2 * kWidth}) {
    std::vector<ObjectId> expected_objects;
    const auto objects = decode_difference(nonzero_count, expected_objects);
    EXPECT_THAT(objects, testing::Optional(expected_objects));
  }
}

TEST(SumSketchTest, ReportsWhatItCannotDecode) {
  std::vector<ObjectId> expected_objects;
  EXPECT_FALSE(decode_difference(std::size_t{3} * kWidth, expected_objects));
  SumSketch sketch(kWidth);
  sketch.add_term(ObjectId{7}, std::uint64_t{1} << 63);
  EXPECT_FALSE(std::move(sketch).list_nonzero_objects());
}

TEST(SumSketchTest, RefusesTheCellsOfAWiderSketch) {
  SumSketch sketch(2 * kWidth);
  sketch.add_term(ObjectId{7}, 1);
  SumSketch::Numbers numbers;
  sketch.encode_cells(numbers);
  EXPECT_FALSE(SumSketch(kWidth).add_cells(numbers));
}

}  // namespace
}  // namespace tetherfs::metadata
