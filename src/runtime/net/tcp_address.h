#pragma once

#include <sys/socket.h>

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace tetherfs::runtime {

struct TcpAddress {
  std::string host;  // A name or a numeric address, without brackets.
  std::uint16_t port = 0;
};

// Splits "host:port" or "[IPv6 address]:port". Returns nothing if `address` is malformed.
[[nodiscard]] std::optional<TcpAddress> parse_tcp_address(const std::string& address);

// An IPv4 or IPv6 address and a port.
class SocketAddress {
 public:
  SocketAddress(const sockaddr* address, socklen_t size)
      : bytes_(reinterpret_cast<const char*>(address),
               reinterpret_cast<const char*>(address) + size) {}

  [[nodiscard]] const sockaddr* get_data() const {
    return reinterpret_cast<const sockaddr*>(bytes_.data());
  }
  [[nodiscard]] socklen_t get_size() const { return bytes_.size(); }

  bool operator==(const SocketAddress&) const = default;

 private:
  std::vector<char> bytes_;
};

// Exactly one member is empty.
struct LookupResult {
  std::vector<SocketAddress> socket_addresses;
  std::string error;
};

[[nodiscard]] bool is_numeric_host(const std::string& host);
// Blocks, unless the host is numeric.
[[nodiscard]] LookupResult look_up_address(const TcpAddress& address);

}  // namespace tetherfs::runtime
