#include "verify/model/content.h"

#include <algorithm>
#include <optional>
#include <string>

#include <gtest/gtest.h>

#include "base/content_limits.h"
#include "simulation/runtime/random.h"

namespace tetherfs::verify {
namespace {

std::optional<std::uint64_t> find_offset(std::size_t position, std::size_t end_position) {
  return position < end_position ? std::optional(position) : std::nullopt;
}

// In the reference, exactly the holes are zeros.
TEST(ContentTest, AgreesWithAStringUnderRandomChanges) {
  simulation::Random random(1);
  Content content;
  std::string expected;
  for (int step = 0; step < 2000; ++step) {
    const auto offset = random.generate_below<std::size_t>(60);
    std::string data(random.generate_between(1, 15), 'x');
    for (char& byte : data) byte = static_cast<char>(random.generate_between(1, 127));
    if (random.generate_bool(0.6)) {
      content.write(offset, data);
      expected.resize(std::max(expected.size(), offset));
      expected.replace(offset, data.size(), data);
    } else if (random.generate_bool(0.7)) {
      content.punch_hole(offset, data.size());
      const std::size_t size = expected.size();
      expected.replace(std::min(offset, size), data.size(), data.size(), '\0').resize(size);
    } else {
      content.resize(offset);
      expected.resize(offset);
    }
    const auto start = random.generate_below(expected.size() + 1);
    ASSERT_EQ(content.get_size(), expected.size());
    ASSERT_EQ(content.read(start, 30), expected.substr(start, 30));
    ASSERT_EQ(content.seek(start, SeekTarget::kData),
              find_offset(expected.find_first_not_of('\0', start), expected.size()));
    if (start == expected.size()) continue;
    ASSERT_EQ(content.seek(start, SeekTarget::kHole),
              std::min(expected.find('\0', start), expected.size()));
  }
}

TEST(ContentTest, HoldsASparseFileOfTheMaximumSize) {
  Content content;
  content.write(kMaxFileBytes - 1, "x");
  EXPECT_EQ(content.read(kMaxFileBytes - 2, 9), std::string("\0x", 2));
  EXPECT_EQ(content.seek(0, SeekTarget::kData), kMaxFileBytes - 1);
}

TEST(ContentTest, HashDependsOnTheOrderOfWritesOnlyIfTheyOverlap) {
  const auto compute_hash = [](std::uint64_t first_offset, std::uint64_t second_offset) {
    Content content;
    for (const std::uint64_t offset : {first_offset, second_offset}) content.write(offset, "ab");
    return content.get_hash();
  };
  EXPECT_EQ(compute_hash(0, 2), compute_hash(2, 0));
  EXPECT_NE(compute_hash(0, 1), compute_hash(1, 0));
}

}  // namespace
}  // namespace tetherfs::verify
