#include "runtime/net/tcp_address.h"

#include <arpa/inet.h>
#include <netdb.h>

#include <cerrno>
#include <charconv>
#include <system_error>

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

bool is_numeric_host(const std::string& host) {
  in6_addr parsed{};
  return inet_pton(AF_INET, host.c_str(), &parsed) == 1 ||
         inet_pton(AF_INET6, host.c_str(), &parsed) == 1;
}

LookupResult look_up_address(const TcpAddress& address) {
  const addrinfo hints{.ai_flags = AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* list = nullptr;
  const int status =
      getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(), &hints, &list);
  if (status == EAI_SYSTEM) return {.error = std::generic_category().message(errno)};
  if (status != 0) return {.error = gai_strerror(status)};
  LookupResult result;
  for (const addrinfo* item = list; item != nullptr; item = item->ai_next) {
    result.socket_addresses.emplace_back(item->ai_addr, item->ai_addrlen);
  }
  freeaddrinfo(list);
  return result;
}

}  // namespace tetherfs::runtime
