#pragma once

#include <string>
#include <string_view>

#include "runtime/file_descriptor.h"
#include "runtime/net/tcp_address.h"

namespace tetherfs::runtime {

// Returns a nonblocking, close-on-exec socket for the family of `address`, or sets errno.
[[nodiscard]] FileDescriptor create_tcp_socket(const SocketAddress& address);
// Returns a socket that is bound to "host:port". Throws SetupError with `address` and the cause.
[[nodiscard]] FileDescriptor bind_tcp_socket(const std::string& address);
[[noreturn]] void throw_listen_error(const std::string& address, std::string_view cause);

void set_socket_option(const FileDescriptor& socket, int level, int option, int value);
// Each returns a numeric host, which is empty after an error.
[[nodiscard]] TcpAddress get_local_address(const FileDescriptor& socket);
[[nodiscard]] TcpAddress get_peer_address(const FileDescriptor& socket);

}  // namespace tetherfs::runtime
