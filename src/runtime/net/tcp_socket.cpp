#include "runtime/net/tcp_socket.h"

#include <netdb.h>

#include <array>
#include <cerrno>
#include <system_error>

#include <fmt/core.h>

#include "tetherfs/result.h"

namespace tetherfs::runtime {
namespace {

TcpAddress query_address(const FileDescriptor& socket, decltype(&getsockname) system_call) {
  sockaddr_storage storage{};
  auto* address = reinterpret_cast<sockaddr*>(&storage);
  socklen_t size = sizeof storage;
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  if (system_call(socket.get(), address, &size) != 0 ||
      getnameinfo(address, size, host.data(), host.size(), port.data(), port.size(),
                  NI_NUMERICHOST | NI_NUMERICSERV) != 0) {
    return {};
  }
  return {host.data(), static_cast<std::uint16_t>(std::stoi(port.data()))};
}

}  // namespace

FileDescriptor create_tcp_socket(const SocketAddress& address) {
  FileDescriptor socket(
      ::socket(address.get_data()->sa_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  // Outbound sockets need it too: one may hold the port of a local server that is restarting.
  if (socket.is_open()) set_socket_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  return socket;
}

FileDescriptor bind_tcp_socket(const std::string& address) {
  const std::optional<TcpAddress> parsed = parse_tcp_address(address);
  if (!parsed) throw_listen_error(address, "expected host:port");
  const LookupResult result = look_up_address(*parsed);
  if (!result.error.empty()) throw_listen_error(address, result.error);

  const SocketAddress& socket_address = result.socket_addresses.front();
  FileDescriptor socket = create_tcp_socket(socket_address);
  if (!socket.is_open() ||
      bind(socket.get(), socket_address.get_data(), socket_address.get_size()) != 0) {
    throw_listen_error(address, std::generic_category().message(errno));
  }
  return socket;
}

void throw_listen_error(const std::string& address, std::string_view cause) {
  throw SetupError(fmt::format("cannot listen on {}: {}", address, cause));
}

void set_socket_option(const FileDescriptor& socket, int level, int option, int value) {
  setsockopt(socket.get(), level, option, &value, sizeof value);
}

TcpAddress get_local_address(const FileDescriptor& socket) {
  return query_address(socket, getsockname);
}

TcpAddress get_peer_address(const FileDescriptor& socket) {
  return query_address(socket, getpeername);
}

}  // namespace tetherfs::runtime
