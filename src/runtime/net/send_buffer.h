#pragma once

#include <cstddef>
#include <deque>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "runtime/net/borrowed_bytes.h"

namespace tetherfs::runtime {

// The bytes that wait for a socket. Small appends share a buffer, and so a system call. A large one
// gets a buffer of its own, so that it is never moved.
class SendBuffer {
 public:
  // Returns `byte_count` new bytes at the end. The caller fills them before any other call.
  [[nodiscard]] std::span<char> append(std::size_t byte_count);
  // Keeps `bytes` until they are consumed.
  void append_borrowed(std::shared_ptr<BorrowedBytes> bytes);

  // Returns a prefix of the bytes, which is empty only if there are none.
  [[nodiscard]] std::string_view peek() const;
  // Removes up to peek().size() bytes from the front.
  void consume(std::size_t byte_count);

  [[nodiscard]] std::size_t get_size() const { return size_; }

 private:
  struct Segment {
    std::unique_ptr<char[]> data;
    std::size_t size = 0;
    std::shared_ptr<BorrowedBytes> borrowed_bytes{};  // Set if `data` is null.
  };

  // Moves `tail_` to a new segment, and returns `byte_count` further bytes of that.
  std::span<char> add_segment(std::size_t byte_count);

  // The content is `segments_`, then `tail_`.
  std::deque<Segment> segments_;
  std::string tail_;
  std::size_t consumed_bytes_ = 0;  // Of the first segment, or of `tail_` if there is none.
  std::size_t size_ = 0;
};

}  // namespace tetherfs::runtime
