#include "control/trust_policy.h"

#include <set>
#include <string>

#include "base/units.h"

namespace tetherfs::control {
namespace {

constexpr std::size_t kMaxCertificateBytes = 4 * kKibibyte;

template <typename Field>
auto compute_union(const Field& first, const Field& second) {
  std::set<typename Field::value_type> values(first.begin(), first.end());
  values.insert(second.begin(), second.end());
  return values;
}

}  // namespace

Result<void> add_trust_policy(const proto::TrustPolicy& addition, proto::ClusterMap& map) {
  for (const std::string& certificate : addition.authorities()) {
    if (certificate.size() > kMaxCertificateBytes) return Error::kInvalidArgument;
  }
  const proto::TrustPolicy& current = map.trust_policy();
  const auto authorities = compute_union(current.authorities(), addition.authorities());
  const auto revoked_keys = compute_union(current.revoked_keys(), addition.revoked_keys());
  if (authorities.size() > kMaxAuthorityCount || revoked_keys.size() > kMaxRevokedKeyCount) {
    return Error::kNoSpace;
  }
  if (std::ssize(authorities) == current.authorities_size() &&
      std::ssize(revoked_keys) == current.revoked_keys_size()) {
    return {};
  }
  proto::TrustPolicy& policy = *map.mutable_trust_policy();
  policy.mutable_authorities()->Assign(authorities.begin(), authorities.end());
  policy.mutable_revoked_keys()->Assign(revoked_keys.begin(), revoked_keys.end());
  map.set_version(map.version() + 1);
  return {};
}

}  // namespace tetherfs::control
