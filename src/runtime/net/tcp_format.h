#pragma once

#include <endian.h>

#include <array>
#include <cstdint>

namespace tetherfs::runtime {

// A 32-bit integer in network byte order.
class WireInteger {
 public:
  explicit WireInteger(std::uint32_t value) : encoded_(htobe32(value)) {}

  [[nodiscard]] std::uint32_t get() const { return be32toh(encoded_); }

 private:
  std::uint32_t encoded_;
};

inline constexpr std::array<char, 4> kPreambleMagic = {'T', 'T', 'F', 'S'};

// Says what follows the preamble. In version 2 it is TLS 1.3, within which each frame is a
// WireInteger length and its bytes.
inline constexpr std::uint32_t kTransportVersion = 2;

// The first bytes of a connection, from the side that opened it.
struct Preamble {
  std::array<char, 4> magic = kPreambleMagic;
  WireInteger transport_version{kTransportVersion};
  WireInteger shard{0};
};
static_assert(sizeof(Preamble) == 12);

}  // namespace tetherfs::runtime
