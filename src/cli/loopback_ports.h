#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "runtime/file_descriptor.h"

namespace tetherfs::cli {

// Free loopback TCP ports, which no other PortReservation selects while this one exists. They are
// outside the ephemeral range, if that leaves any, so that an outgoing connection cannot take one
// while its server is down.
class PortReservation {
 public:
  // Throws SetupError if fewer than `port_count` ports are free.
  explicit PortReservation(std::uint32_t port_count);

  [[nodiscard]] const std::vector<std::string>& get_addresses() const { return addresses_; }

 private:
  std::vector<std::string> addresses_;
  // A UDP socket with the same port number marks a reservation and leaves the TCP port free.
  std::vector<runtime::FileDescriptor> markers_;
};

}  // namespace tetherfs::cli
