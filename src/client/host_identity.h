#pragma once

#include <string>

namespace tetherfs::client {

// The machine on which a client runs, as servers record it with each registered writer. A field
// that cannot be determined is empty.
struct HostIdentity {
  std::string name;
  std::string id;                       // Unique per machine, and the same after a reboot.
  std::string boot_id;                  // Changes with each boot.
  bool has_asynchronous_unmap = false;  // As in WriterHost.
};

// Reads the identity of this machine. Its `id` is a hash of /etc/machine-id, which is confidential.
[[nodiscard]] HostIdentity read_host_identity();

}  // namespace tetherfs::client
