#pragma once

#include <cstddef>
#include <memory>
#include <string>
#include <string_view>
#include <utility>

namespace tetherfs {

// Immutable bytes. Copies share them, also between threads.
class SharedBytes {
 public:
  SharedBytes() = default;
  explicit SharedBytes(std::string bytes)
      : bytes_(std::make_shared<const std::string>(std::move(bytes))) {}

  // The view is valid while any copy exists.
  [[nodiscard]] std::string_view get_view() const { return bytes_ ? *bytes_ : std::string_view(); }
  [[nodiscard]] std::size_t size() const { return get_view().size(); }

 private:
  std::shared_ptr<const std::string> bytes_;
};

}  // namespace tetherfs
