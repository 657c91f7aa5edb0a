// However a byte stream is cut into reads, a ReceiveBuffer returns the frames that were sent.
#include <algorithm>
#include <cstdint>
#include <deque>
#include <span>
#include <string>
#include <string_view>

#include "base/check.h"
#include "base/transport_limits.h"
#include "base/units.h"
#include "fuzz/generators.h"
#include "runtime/net/receive_buffer.h"
#include "runtime/net/tcp_format.h"
#include "simulation/runtime/random.h"

namespace tetherfs::fuzz {
namespace {

constexpr std::size_t kMaxSentFrameBytes = 300 * kKibibyte;

void append_length(std::string& stream, std::uint32_t length) {
  const runtime::WireInteger prefix(length);
  stream.append(reinterpret_cast<const char*>(&prefix), sizeof prefix);
}

}  // namespace

void fuzz_frames(Input& input) {
  simulation::Random random(1);
  std::string stream;
  std::deque<std::string> expected_frames;
  for (int count = input.ConsumeIntegralInRange(0, 12); count > 0; --count) {
    const std::string& frame = expected_frames.emplace_back(
        random.generate_bytes(consume_integer(input) % kMaxSentFrameBytes));
    append_length(stream, frame.size());
    stream += frame;
  }
  // The last frame announces an arbitrary length, and never arrives in full.
  const auto last_length = std::max<std::uint32_t>(1, consume_integer(input));
  append_length(stream, last_length);
  stream.append(consume_integer(input) % std::min<std::size_t>(last_length, kMaxSentFrameBytes), 0);

  runtime::ReceiveBuffer buffer;
  for (std::size_t offset = 0; offset < stream.size() && !buffer.has_oversized_frame();) {
    const std::span<char> space = buffer.prepare_read();
    check(!space.empty(), "a read has space");
    check(buffer.get_capacity() <= 8 * offset + runtime::kMaxIdleBufferBytes,
          "the buffer grows with the received bytes, not with an announced length");
    const std::uint64_t limit = consume_integer(input);
    const std::size_t byte_count = stream.copy(
        space.data(), limit == 0 ? space.size() : std::min(limit, space.size()), offset);
    buffer.commit_read(byte_count);
    offset += byte_count;
    while (const auto frame = buffer.take_frame()) {
      check(!expected_frames.empty() && *frame == expected_frames.front(),
            "a received frame is the next one that was sent");
      expected_frames.pop_front();
    }
  }
  check(expected_frames.empty(), "every complete frame is received");
  check(buffer.has_partial_frame(), "the last frame is incomplete");
  check(buffer.has_oversized_frame() == (last_length > kMaxFrameBytes),
        "exactly the lengths above kMaxFrameBytes are oversized");
}

}  // namespace tetherfs::fuzz
