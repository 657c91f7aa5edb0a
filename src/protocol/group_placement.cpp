#include "protocol/group_placement.h"

#include <algorithm>

#include <absl/algorithm/container.h>

namespace tetherfs::protocol {
namespace {

using ReplicaList = google::protobuf::RepeatedPtrField<proto::ReplicaIdentity>;

std::optional<ReplicaId> find_in_list(const ReplicaList& replicas, ServerId server) {
  for (const proto::ReplicaIdentity& replica : replicas) {
    if (ServerId{replica.server()} == server) return replica.replica_id();
  }
  return std::nullopt;
}

// Also erases the replicas of all other servers.
void set_servers(proto::GroupPlacement& placement, const std::vector<std::uint32_t>& servers) {
  placement.mutable_servers()->Assign(servers.begin(), servers.end());
  ReplicaList& replicas = *placement.mutable_replicas();
  replicas.erase(std::remove_if(replicas.begin(), replicas.end(),
                                [&](const proto::ReplicaIdentity& replica) {
                                  return !absl::c_linear_search(servers, replica.server());
                                }),
                 replicas.end());
}

}  // namespace

proto::GroupPlacement make_placement(GroupId group, std::span<const std::uint32_t> servers,
                                     Term recovery_term) {
  proto::GroupPlacement placement;
  placement.set_group(to_underlying(group));
  placement.set_recovery_term(recovery_term);
  placement.set_initial_recovery_term(recovery_term);
  for (const std::uint32_t server : servers) {
    placement.add_servers(server);
    placement.add_initial_servers(server);
    placement.add_replicas()->set_server(server);
  }
  return placement;
}

void start_move(proto::GroupPlacement& placement, const proto::GroupMove& move) {
  *placement.mutable_move() = move;
  // A replica of a replaced move may be a voter by now, so it keeps its id and its data.
  if (move.add_server() == 0 || find_replica_id(placement, ServerId{move.add_server()})) return;
  proto::ReplicaIdentity& replica = *placement.add_replicas();
  replica.set_server(move.add_server());
  replica.set_replica_id(move.version());
}

bool fulfills_move(const proto::GroupPlacement& placement, const proto::Membership& membership) {
  return placement.has_move() && membership.move_version() == placement.move().version() &&
         membership.learners().empty() &&
         absl::c_is_permutation(membership.voters(), get_target_servers(placement));
}

bool is_move_complete(const proto::GroupPlacement& placement, const proto::ReplicaStatus& status) {
  return fulfills_move(placement, status.membership());
}

void finish_move(proto::GroupPlacement& placement) {
  set_servers(placement, get_target_servers(placement));
  placement.clear_move();
}

void follow_forced_recovery(proto::GroupPlacement& placement, const proto::Membership& membership,
                            std::uint64_t map_version) {
  std::vector<std::uint32_t> servers(membership.voters().begin(), membership.voters().end());
  servers.insert(servers.end(), membership.learners().begin(), membership.learners().end());
  set_servers(placement, servers);
  for (const proto::ReplicaIdentity& replica : membership.replicas()) {
    if (!find_replica_id(placement, ServerId{replica.server()}))
      *placement.add_replicas() = replica;
  }
  placement.set_recovery_term(membership.recovery_term());
  placement.clear_move();
  placement.mutable_move()->set_version(map_version);
}

std::vector<std::uint32_t> get_target_servers(const proto::GroupPlacement& placement) {
  std::vector<std::uint32_t> servers(placement.servers().begin(), placement.servers().end());
  servers.push_back(0);
  *std::ranges::find(servers, placement.move().remove_server()) = placement.move().add_server();
  std::erase(servers, 0);
  return servers;
}

std::optional<ReplicaId> find_replica_id(const proto::GroupPlacement& placement, ServerId server) {
  return find_in_list(placement.replicas(), server);
}

ReplicaId get_replica_id(const proto::Membership& membership, ServerId server) {
  return find_in_list(membership.replicas(), server).value_or(0);
}

}  // namespace tetherfs::protocol
