#pragma once

#include <cstdint>
#include <string>

namespace tetherfs::client {

// The machine on which a client runs, as servers record it with each registered writer. A field
// that cannot be determined is empty.
struct HostIdentity {
  std::string name;
  std::string id;                       // Unique per machine, and the same after a reboot.
  std::string boot_id;                  // Changes with each boot.
  bool has_asynchronous_unmap = false;  // As in WriterHost.
  std::uint64_t mount_id = 0;           // As in WriterHost.
};

// Reads the identity of this machine. Its `id` is a hash of /etc/machine-id, which is confidential.
[[nodiscard]] HostIdentity read_host_identity();

// Never returns 0.
[[nodiscard]] std::uint64_t compute_mount_id(const HostIdentity& host,
                                             const std::string& mountpoint);

}  // namespace tetherfs::client
