#include "control/lease_setting.h"

#include <algorithm>
#include <cstdint>

#include <absl/algorithm/container.h>

#include "protocol/features.h"

namespace tetherfs::control {
namespace {

constexpr std::uint64_t kMarkerKeyId = 0;

bool has_marker(const proto::ClusterMap& map) {
  return absl::c_linear_search(map.trust_policy().revoked_keys(), kMarkerKeyId);
}

}  // namespace

void set_leases_disabled(proto::ClusterMap& map, bool are_disabled) {
  map.set_are_leases_disabled(are_disabled);
  const bool needs_marker =
      are_disabled && !protocol::is_feature_active(map, protocol::Feature::kLeases);
  if (needs_marker == has_marker(map)) return;
  if (needs_marker) {
    map.mutable_trust_policy()->add_revoked_keys(kMarkerKeyId);
  } else {
    remove_lease_marker(*map.mutable_trust_policy());
  }
}

void remove_lease_marker(proto::TrustPolicy& policy) {
  auto& key_ids = *policy.mutable_revoked_keys();
  key_ids.erase(std::remove(key_ids.begin(), key_ids.end(), kMarkerKeyId), key_ids.end());
}

void restore_lease_setting(proto::ClusterMap& map) {
  set_leases_disabled(map, map.are_leases_disabled() || has_marker(map));
}

}  // namespace tetherfs::control
