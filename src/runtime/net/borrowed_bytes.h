#pragma once

#include <string>
#include <string_view>

namespace tetherfs::runtime {

// Bytes that a connection sends from the memory of their owner. Not thread-safe.
class BorrowedBytes {
 public:
  explicit BorrowedBytes(std::string_view bytes) : view_(bytes) {}
  BorrowedBytes(const BorrowedBytes&) = delete;
  BorrowedBytes& operator=(const BorrowedBytes&) = delete;

  // The view is valid until the next call of copy_from_owner.
  [[nodiscard]] std::string_view get_view() const { return view_; }
  // Call before the owner changes or frees the bytes, if a connection still refers to this object.
  void copy_from_owner() { view_ = copy_.assign(view_); }

 private:
  std::string_view view_;
  std::string copy_;
};

}  // namespace tetherfs::runtime
