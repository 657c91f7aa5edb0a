#include "runtime/net/receive_buffer.h"

#include <algorithm>
#include <random>
#include <string>
#include <vector>

#include <gtest/gtest.h>

#include "base/transport_limits.h"
#include "base/units.h"
#include "runtime/net/tcp_format.h"

namespace tetherfs::runtime {
namespace {

std::string encode_length(std::size_t length) {
  const WireInteger prefix(static_cast<std::uint32_t>(length));
  return {reinterpret_cast<const char*>(&prefix), sizeof prefix};
}

// Passes `input` to `buffer` in reads of at most `max_read_bytes`, and returns the frames.
std::vector<std::string> feed_bytes(ReceiveBuffer& buffer, std::string_view input,
                                    std::size_t max_read_bytes = kMaxFrameBytes) {
  std::vector<std::string> frames;
  while (!input.empty()) {
    const std::span<char> space = buffer.prepare_read();
    const std::size_t size = input.copy(space.data(), std::min(space.size(), max_read_bytes));
    buffer.commit_read(size);
    input.remove_prefix(size);
    while (const auto frame = buffer.take_frame()) frames.emplace_back(*frame);
  }
  return frames;
}

TEST(ReceiveBufferTest, RestoresFramesAtAnyReadSize) {
  std::mt19937 random(1);
  std::vector<std::string> frames;
  std::string stream;
  for (int index = 0; index < 200; ++index) {
    frames.emplace_back(random() % (1U << random() % 19), static_cast<char>(index));
    stream += encode_length(frames.back().size()) + frames.back();
  }
  for (const std::size_t max_read_bytes : {3, 1000, 2048, 70000, 1 << 23}) {
    ReceiveBuffer buffer;
    EXPECT_TRUE(feed_bytes(buffer, stream, max_read_bytes) == frames) << max_read_bytes;
  }
}

TEST(ReceiveBufferTest, AnnouncedLengthAllocatesNothing) {
  ReceiveBuffer buffer;
  feed_bytes(buffer, encode_length(kMaxFrameBytes));
  EXPECT_FALSE(buffer.has_oversized_frame());
  EXPECT_LE(buffer.prepare_read().size(), kMaxIdleBufferBytes);
}

TEST(ReceiveBufferTest, ShrinksAfterALargeFrame) {
  ReceiveBuffer buffer;
  EXPECT_EQ(feed_bytes(buffer, encode_length(kMebibyte) + std::string(kMebibyte, 'x')).size(), 1);
  EXPECT_LE(buffer.prepare_read().size(), kMaxIdleBufferBytes);
}

TEST(ReceiveBufferTest, ReportsAnOversizedLength) {
  ReceiveBuffer buffer;
  feed_bytes(buffer, encode_length(kMaxFrameBytes + 1));
  EXPECT_TRUE(buffer.has_oversized_frame());
}

}  // namespace
}  // namespace tetherfs::runtime
