#pragma once

#include <endian.h>

#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>

#include "base/check.h"

namespace tetherfs {

// Appends `value` so that byte order equals numeric order.
inline void append_big_endian(std::string& output, std::uint64_t value) {
  const std::uint64_t encoded = htobe64(value);
  output.append(reinterpret_cast<const char*>(&encoded), sizeof encoded);
}

// Decodes the first 8 bytes of `input`.
[[nodiscard]] inline std::uint64_t read_big_endian(std::string_view input) {
  std::uint64_t encoded = 0;
  check(input.size() >= sizeof encoded, "input holds a 64-bit integer");
  std::memcpy(&encoded, input.data(), sizeof encoded);
  return be64toh(encoded);
}

}  // namespace tetherfs
