#include "control/lease_setting.h"

#include <algorithm>
#include <cstdint>

namespace tetherfs::control {

bool remove_lease_marker(proto::TrustPolicy& policy) {
  constexpr std::uint64_t kMarkerKeyId = 0;
  auto& key_ids = *policy.mutable_revoked_keys();
  const auto marker = std::ranges::find(key_ids, kMarkerKeyId);
  if (marker == key_ids.end()) return false;
  key_ids.erase(marker);
  return true;
}

}  // namespace tetherfs::control
