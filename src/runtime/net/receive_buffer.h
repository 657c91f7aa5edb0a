#pragma once

#include <cstddef>
#include <memory>
#include <optional>
#include <span>
#include <string_view>

#include "base/units.h"

namespace tetherfs::runtime {

// A connection keeps at most this much buffer in each direction while it has no data.
inline constexpr std::size_t kMaxIdleBufferBytes = 16 * kKibibyte;

// Splits a byte stream into length-prefixed frames. Its size follows the bytes that have arrived,
// not the lengths that they announce.
class ReceiveBuffer {
 public:
  // Returns the space for the next read, which is not empty. Call it only when take_frame returns
  // nothing and has_oversized_frame is false. Invalidates the frames taken so far.
  [[nodiscard]] std::span<char> prepare_read();
  void commit_read(std::size_t byte_count) { end_ += byte_count; }

  // Returns the next frame, if it is complete.
  [[nodiscard]] std::optional<std::string_view> take_frame();
  // Bytes remain after take_frame has returned nothing.
  [[nodiscard]] bool has_partial_frame() const { return begin_ != end_; }
  // The next frame announces more than kMaxFrameBytes.
  [[nodiscard]] bool has_oversized_frame() const;
  [[nodiscard]] std::size_t get_capacity() const { return capacity_; }

 private:
  [[nodiscard]] std::optional<std::size_t> peek_frame_size() const;
  [[nodiscard]] std::size_t choose_capacity() const;

  std::unique_ptr<char[]> data_;
  std::size_t capacity_ = 0;
  std::size_t begin_ = 0;
  std::size_t end_ = 0;
};

}  // namespace tetherfs::runtime
