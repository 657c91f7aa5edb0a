#pragma once

#include <chrono>
#include <set>
#include <string>
#include <vector>

#include "cli/cluster_health.h"
#include "client/config.h"
#include "protocol/cluster.pb.h"
#include "runtime/tls/certificate.h"
#include "runtime/tls/key_authority.h"

namespace tetherfs::cli {

[[nodiscard]] bool is_revoked(const runtime::Certificate& key,
                              const std::set<runtime::KeyId>& revoked_keys);
[[nodiscard]] std::string describe_key(const runtime::Certificate& key);

// Reads and extends the trust policy in the control group. Every method throws a SetupError with
// the cause.
class TrustPolicyClient {
 public:
  TrustPolicyClient(client::ClientConfig config, std::chrono::duration<double> timeout);

  [[nodiscard]] std::set<runtime::KeyId> fetch_revoked_keys() const;
  [[nodiscard]] std::vector<runtime::Certificate> list_valid_keys(
      const runtime::KeyAuthority& authority) const;
  // Call before issuing a server's key, which a client key from an earlier authority would refuse.
  void require_clients_to_trust_authority(const runtime::KeyAuthority& authority) const;

  // Returns once every server that answers trusts `authority`, and warns of the other servers.
  void add_authority(const runtime::Certificate& authority) const;
  // Returns once every server refuses `keys`, or has lost its trust lease.
  void revoke_keys(const runtime::KeyAuthority& authority,
                   const std::vector<runtime::KeyId>& keys) const;

 private:
  [[nodiscard]] proto::ClusterMap call_control_group(proto::Request request) const;
  // Returns once every server that answers has that map.
  [[nodiscard]] ClusterHealth wait_for_servers(std::uint64_t map_version) const;

  client::ClientConfig config_;
  runtime::Duration timeout_;
};

}  // namespace tetherfs::cli
