#include "runtime/net/send_buffer.h"

#include <algorithm>
#include <deque>
#include <memory>
#include <random>
#include <string>

#include <gtest/gtest.h>

namespace tetherfs::runtime {
namespace {

TEST(SendBufferTest, KeepsTheOrderOfSmallAndLargeAppendsUnderPartialWrites) {
  std::minstd_rand random(1);
  std::deque<std::string> owned_bytes;
  SendBuffer buffer;
  std::string expected;
  for (int step = 0; step < 1000; ++step) {
    if (random() % 3 == 0) {
      const std::size_t size = random() % (random() % 4 == 0 ? 300'000 : 100);
      if (random() % 3 == 0) {
        owned_bytes.emplace_back(size, static_cast<char>(step));
        buffer.append_borrowed(std::make_shared<BorrowedBytes>(owned_bytes.back()));
      } else {
        std::ranges::fill(buffer.append(size), static_cast<char>(step));
      }
      expected.append(size, static_cast<char>(step));
    } else {
      const std::string_view prefix = buffer.peek();
      ASSERT_TRUE(expected.starts_with(prefix));
      ASSERT_EQ(prefix.empty(), expected.empty());
      const std::size_t size = random() % 2 == 0 ? prefix.size() : prefix.size() / 3;
      buffer.consume(size);
      expected.erase(0, size);
    }
    ASSERT_EQ(buffer.get_size(), expected.size());
  }
}

}  // namespace
}  // namespace tetherfs::runtime
