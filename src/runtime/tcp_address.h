#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace tetherfs::runtime {

struct TcpAddress {
  std::string host;  // A name or a numeric address, without brackets.
  std::uint16_t port = 0;
};

// Splits "host:port" or "[IPv6 address]:port". Returns nothing if `address` is malformed.
[[nodiscard]] std::optional<TcpAddress> parse_tcp_address(const std::string& address);

}  // namespace tetherfs::runtime
