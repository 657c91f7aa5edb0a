#include "cli/loopback_ports.h"

#include <netinet/in.h>
#include <sys/socket.h>

#include <chrono>
#include <fstream>
#include <optional>
#include <utility>

#include <fmt/format.h>

#include "tetherfs/result.h"

namespace tetherfs::cli {
namespace {

constexpr const char* kEphemeralRangePath = "/proc/sys/net/ipv4/ip_local_port_range";
constexpr unsigned kFirstPort = 10000;
constexpr unsigned kLastPort = 65000;

// The search starts one port later after each interval. Clusters that are formatted within minutes
// of each other therefore get different ports, even if the earlier one is stopped.
constexpr std::chrono::milliseconds kStartAdvanceInterval{20};

std::vector<std::uint16_t> list_candidate_ports() {
  unsigned first_ephemeral = 0;
  unsigned last_ephemeral = 0;
  std::ifstream(kEphemeralRangePath) >> first_ephemeral >> last_ephemeral;
  const bool is_every_port_ephemeral = first_ephemeral <= kFirstPort && last_ephemeral >= kLastPort;
  std::vector<std::uint16_t> ports;
  for (unsigned port = kFirstPort; port <= kLastPort; ++port) {
    if (is_every_port_ephemeral || port < first_ephemeral || port > last_ephemeral)
      ports.push_back(port);
  }
  return ports;
}

std::optional<runtime::FileDescriptor> bind_loopback_socket(int type, std::uint16_t port) {
  runtime::FileDescriptor descriptor(socket(AF_INET, type | SOCK_CLOEXEC, 0));
  const sockaddr_in address{
      .sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  if (bind(descriptor.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) {
    return std::nullopt;
  }
  return descriptor;
}

}  // namespace

PortReservation::PortReservation(std::uint32_t port_count) {
  const std::vector<std::uint16_t> ports = list_candidate_ports();
  const std::size_t start_index =
      std::chrono::system_clock::now().time_since_epoch() / kStartAdvanceInterval;
  for (std::size_t index = 0; index < ports.size() && addresses_.size() < port_count; ++index) {
    const std::uint16_t port = ports[(start_index + index) % ports.size()];
    std::optional<runtime::FileDescriptor> marker = bind_loopback_socket(SOCK_DGRAM, port);
    if (!marker || !bind_loopback_socket(SOCK_STREAM, port)) continue;
    markers_.push_back(std::move(*marker));
    addresses_.push_back(fmt::format("127.0.0.1:{}", port));
  }
  if (addresses_.size() < port_count) {
    throw SetupError(fmt::format(
        "found {} of {} free loopback ports from {} up and outside {}; choose the addresses with "
        "`tetherfs cluster format`",
        addresses_.size(), port_count, kFirstPort, kEphemeralRangePath));
  }
}

}  // namespace tetherfs::cli
