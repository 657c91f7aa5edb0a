#include "control/digest_comparison.h"

#include <algorithm>

#include "protocol/group_placement.h"

namespace tetherfs::control {
namespace {

// A replica whose log contradicts the leader's never applies a scrub entry, and reports that
// itself.
DigestComparison compare_logs(
    const proto::GroupPlacement& placement,
    const std::map<std::uint32_t, const proto::ReplicaStatus*>& replicas) {
  DigestComparison comparison;
  for (const auto& [server, replica] : replicas) {
    if (protocol::find_replica_id(placement, ServerId{server}) != replica->replica_id()) continue;
    if (replica->has_diverged()) {
      comparison.diverged_servers.push_back(server);
      comparison.index = replica->commit_index();
    } else {
      comparison.agreeing_servers.push_back(server);
    }
  }
  return comparison;
}

}  // namespace

DigestComparison compare_digests(
    const proto::GroupPlacement& placement,
    const std::map<std::uint32_t, const proto::ReplicaStatus*>& replicas) {
  if (DigestComparison logs = compare_logs(placement, replicas); !logs.diverged_servers.empty()) {
    return logs;
  }
  DigestComparison comparison;
  for (const auto& [server, replica] : replicas) {
    comparison.index = std::max(comparison.index, replica->scrub().index());
  }
  if (comparison.index == 0) return comparison;

  std::map<std::uint64_t, std::vector<std::uint32_t>> servers_by_digest;
  for (const auto& [server, replica] : replicas) {
    // A server with an old map may still have a replica that was replaced.
    if (replica->scrub().index() != comparison.index ||
        protocol::find_replica_id(placement, ServerId{server}) != replica->replica_id()) {
      continue;
    }
    if (replica->scrub().has_digest()) {
      servers_by_digest[replica->scrub().digest()].push_back(server);
    } else {
      comparison.is_running = true;
    }
  }

  std::vector<std::uint32_t> other_servers;
  for (const auto& [digest, servers] : servers_by_digest) {
    const bool is_majority = 2 * std::ssize(servers) > placement.servers_size();
    auto& list = is_majority ? comparison.agreeing_servers : other_servers;
    list.insert(list.end(), servers.begin(), servers.end());
  }
  if (comparison.agreeing_servers.empty()) {
    comparison.has_conflict = servers_by_digest.size() > 1 && !comparison.is_running;
  } else {
    comparison.diverged_servers = other_servers;
  }
  return comparison;
}

std::uint32_t find_rebuilt_server(const proto::Divergence& initial,
                                  const proto::Divergence& current, LogIndex scrub_index) {
  const bool is_rebuilt = current.replica_count() > initial.replica_count() &&
                          current.last_scrub_index() >= scrub_index;
  return is_rebuilt ? current.last_server() : 0;
}

}  // namespace tetherfs::control
