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
  ServerId server{};           // Only for Role::kServer.
  bool squashes_root = false;  // Only for Role::kClient.

  bool operator==(const Principal&) const = default;
};

// What a cluster has added to the trust that its key files express. Both lists only grow.
struct TrustPolicy {
  std::vector<std::string> authorities;  // PEM certificates.
  std::vector<KeyId> revoked_keys;       // Revoking an authority revokes every key that it signed.
};

}  // namespace tetherfs::runtime
