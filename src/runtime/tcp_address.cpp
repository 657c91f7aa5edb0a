#include "runtime/tcp_address.h"

#include <charconv>

namespace tetherfs::runtime {

std::optional<TcpAddress> parse_tcp_address(const std::string& address) {
  const std::size_t colon_index = address.rfind(':');
  if (colon_index == std::string::npos) return std::nullopt;

  TcpAddress result{.host = address.substr(0, colon_index)};
  if (result.host.starts_with('[') && result.host.ends_with(']')) {
    result.host = result.host.substr(1, result.host.size() - 2);
  }
  const char* end = address.data() + address.size();
  const auto parsed = std::from_chars(address.data() + colon_index + 1, end, result.port);
  if (result.host.empty() || parsed.ec != std::errc() || parsed.ptr != end) return std::nullopt;
  return result;
}

}  // namespace tetherfs::runtime
