#include "floor_protocol.h"

#include <netdb.h>
#include <netinet/tcp.h>
#include <unistd.h>

#include <cerrno>
#include <chrono>
#include <memory>
#include <stdexcept>
#include <system_error>
#include <thread>

namespace tetherfs::main_job {

int connect_to_floor(const std::string& address) {
  const std::size_t colon = address.rfind(':');
  const addrinfo hints{.ai_family = AF_INET};
  addrinfo* result = nullptr;
  if (const int error = getaddrinfo(address.substr(0, colon).c_str(),
                                    address.substr(colon + 1).c_str(), &hints, &result)) {
    throw std::runtime_error("cannot resolve " + address + ": " + gai_strerror(error));
  }
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> owner(result, freeaddrinfo);
  for (const int is_enabled = 1;; std::this_thread::sleep_for(std::chrono::milliseconds(100))) {
    const int descriptor = socket(AF_INET, SOCK_STREAM, 0);
    check_call(descriptor >= 0, "socket");
    setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof is_enabled);
    if (connect(descriptor, result->ai_addr, result->ai_addrlen) == 0) return descriptor;
    close(descriptor);
  }
}

void check_call(bool has_succeeded, const std::string& action) {
  if (!has_succeeded) throw std::system_error(errno, std::generic_category(), action);
}

}  // namespace tetherfs::main_job
