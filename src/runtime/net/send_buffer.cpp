#include "runtime/net/send_buffer.h"

#include <utility>

#include "base/units.h"
#include "runtime/net/receive_buffer.h"

namespace tetherfs::runtime {
namespace {

constexpr std::size_t kMinSegmentBytes = 128 * kKibibyte;

}  // namespace

std::span<char> SendBuffer::append(std::size_t byte_count) {
  size_ += byte_count;
  if (byte_count < kMinSegmentBytes) {
    tail_.resize(tail_.size() + byte_count);
    return std::span(tail_).last(byte_count);
  }
  return add_segment(byte_count);
}

void SendBuffer::append_borrowed(std::shared_ptr<BorrowedBytes> bytes) {
  const std::size_t byte_count = bytes->get_view().size();
  if (byte_count == 0) return;
  if (!tail_.empty()) add_segment(0);
  size_ += byte_count;
  segments_.push_back({nullptr, byte_count, std::move(bytes)});
}

std::span<char> SendBuffer::add_segment(std::size_t byte_count) {
  if (segments_.empty()) tail_.erase(0, std::exchange(consumed_bytes_, 0));
  const std::size_t size = tail_.size() + byte_count;
  char* data =
      segments_.emplace_back(std::make_unique_for_overwrite<char[]>(size), size).data.get();
  data += tail_.copy(data, tail_.size());
  tail_.clear();
  return {data, byte_count};
}

std::string_view SendBuffer::peek() const {
  if (segments_.empty()) return std::string_view(tail_).substr(consumed_bytes_);
  const Segment& segment = segments_.front();
  if (segment.borrowed_bytes) return segment.borrowed_bytes->get_view().substr(consumed_bytes_);
  return std::string_view(segment.data.get(), segment.size).substr(consumed_bytes_);
}

void SendBuffer::consume(std::size_t byte_count) {
  size_ -= byte_count;
  consumed_bytes_ += byte_count;
  if (segments_.empty()) {
    if (consumed_bytes_ >= size_) tail_.erase(0, std::exchange(consumed_bytes_, 0));
  } else if (consumed_bytes_ == segments_.front().size) {
    segments_.pop_front();
    consumed_bytes_ = 0;
  }
  if (size_ == 0 && tail_.capacity() > kMaxIdleBufferBytes) tail_.shrink_to_fit();
}

}  // namespace tetherfs::runtime
