#include "runtime/net/receive_buffer.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/transport_limits.h"
#include "base/units.h"
#include "runtime/net/tcp_format.h"

namespace tetherfs::runtime {
namespace {

constexpr std::size_t kPrefixBytes = sizeof(WireInteger);
constexpr std::size_t kInitialBytes = 2 * kKibibyte;
constexpr std::size_t kGrowthFactor = 8;
// The buffer exceeds this size only to hold a single frame.
constexpr std::size_t kMaxReadAheadBytes = 128 * kKibibyte;

}  // namespace

std::span<char> ReceiveBuffer::prepare_read() {
  const std::size_t capacity = choose_capacity();
  const std::span<const char> unread(data_.get() + begin_, end_ - begin_);
  if (capacity != capacity_) {
    auto data = std::make_unique_for_overwrite<char[]>(capacity);
    std::ranges::copy(unread, data.get());
    data_ = std::move(data);
    capacity_ = capacity;
  } else if (begin_ != 0) {
    std::ranges::copy(unread, data_.get());
  }
  begin_ = 0;
  end_ = unread.size();
  return {data_.get() + end_, capacity_ - end_};
}

std::size_t ReceiveBuffer::choose_capacity() const {
  if (capacity_ == 0) return kInitialBytes;
  if (begin_ == end_) return std::min(capacity_, kMaxIdleBufferBytes);
  if (end_ < capacity_) return capacity_;
  const std::size_t frame_bytes = kPrefixBytes + peek_frame_size().value_or(0);
  // One step to the whole frame, so that a chunk is not copied again.
  if (capacity_ >= kMaxReadAheadBytes) return std::max(frame_bytes, kMaxReadAheadBytes);
  return std::min(capacity_ * kGrowthFactor, kMaxReadAheadBytes);
}

std::optional<std::string_view> ReceiveBuffer::take_frame() {
  const std::optional<std::size_t> size = peek_frame_size();
  if (!size || end_ - begin_ < kPrefixBytes + *size) return std::nullopt;
  const std::string_view frame(data_.get() + begin_ + kPrefixBytes, *size);
  begin_ += kPrefixBytes + *size;
  return frame;
}

bool ReceiveBuffer::has_oversized_frame() const {
  return peek_frame_size().value_or(0) > kMaxFrameBytes;
}

std::optional<std::size_t> ReceiveBuffer::peek_frame_size() const {
  if (end_ - begin_ < kPrefixBytes) return std::nullopt;
  WireInteger size(0);
  std::memcpy(&size, data_.get() + begin_, kPrefixBytes);
  return size.get();
}

}  // namespace tetherfs::runtime
