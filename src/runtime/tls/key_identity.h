#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/ids.h"

namespace tetherfs::runtime {

// An authority signs the other keys and never opens a connection.
enum class Role : std::uint8_t { kClient, kAdmin, kServer, kAuthority };

// Random and not 0.
enum class KeyId : std::uint64_t {};

// What the holder of a key may act as.
struct Principal {
  Role role = Role::kClient;
  ServerId server{};  // Only for Role::kServer.

  // The restrictions of a Role::kClient.
  bool squashes_root = false;
  bool is_read_only = false;
  std::vector<std::uint64_t> projects{};  // If not empty, only their objects are accessible.
  ObjectId root = kRootId;                // That of the first project.

  [[nodiscard]] bool may_read_all_files() const { return !squashes_root && projects.empty(); }

  bool operator==(const Principal&) const = default;
};

// What a cluster has added to the trust that its key files express. Both lists only grow.
struct TrustPolicy {
  std::vector<std::string> authorities;  // PEM certificates.
  std::vector<KeyId> revoked_keys;       // Revoking an authority revokes every key that it signed.
};

}  // namespace tetherfs::runtime
