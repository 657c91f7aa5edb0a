#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <random>
#include <string>
#include <string_view>

#include <gtest/gtest.h>

namespace tetherfs::cluster_test {

[[nodiscard]] inline std::string make_random_bytes(std::size_t length, std::uint64_t seed) {
  std::mt19937_64 random(seed);
  std::string bytes(length, '\0');
  for (std::size_t offset = 0; offset < length; offset += sizeof(std::uint64_t)) {
    const std::uint64_t word = random();
    std::memcpy(&bytes[offset], &word, std::min(sizeof word, length - offset));
  }
  return bytes;
}

// Reports the first difference, and not the whole strings.
[[nodiscard]] inline testing::AssertionResult compare_bytes(std::string_view actual,
                                                            std::string_view expected) {
  if (actual == expected) return testing::AssertionSuccess();
  return testing::AssertionFailure()
         << "got " << actual.size() << " bytes and expected " << expected.size()
         << "; they differ at offset "
         << std::ranges::mismatch(actual, expected).in1 - actual.begin();
}

}  // namespace tetherfs::cluster_test
