#pragma once

#include <chrono>
#include <set>
#include <vector>

#include "client/config.h"
#include "protocol/cluster.pb.h"
#include "runtime/certificate.h"

namespace tetherfs::cli {

// Reads and extends the trust policy in the control group. Every method throws a SetupError with
// the cause.
class TrustPolicyClient {
 public:
  TrustPolicyClient(client::ClientConfig config, std::chrono::duration<double> timeout);

  [[nodiscard]] std::set<runtime::KeyId> fetch_revoked_keys() const;

  // Both return once every server that answers enforces the change. They warn of the other servers,
  // which learn it when they next reach the control group.
  void add_authority(const runtime::Certificate& authority) const;
  void revoke_keys(const std::vector<runtime::KeyId>& keys) const;

 private:
  [[nodiscard]] proto::ClusterMap call_control_group(proto::Request request) const;
  void wait_for_servers(std::uint64_t map_version) const;

  client::ClientConfig config_;
  runtime::Duration timeout_;
};

}  // namespace tetherfs::cli
