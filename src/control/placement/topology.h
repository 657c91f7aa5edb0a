#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include <absl/container/inlined_vector.h>
#include <absl/types/span.h>

#include "control/observation.h"
#include "protocol/cluster.pb.h"

namespace tetherfs::control {

// The members of a group lie within an arc of the ring whose ends are at most this far apart, if
// their failure domains allow it. A server then shares groups with at most twice as many others.
inline constexpr int kMaxRingSpan = 6;

// Unlike std::span, it converts from a repeated field.
using ServerSpan = absl::Span<const std::uint32_t>;
using ServerList = absl::InlinedVector<std::uint32_t, 6>;

// True if `server` is expected to hold replicas from now on.
[[nodiscard]] bool is_permanent(const proto::ServerInfo& server);

// Returns the number of failure domains of the permanent servers.
[[nodiscard]] std::uint32_t count_failure_domains(const proto::ClusterMap& map);

// Returns the number of replicas that each group should have.
[[nodiscard]] std::uint32_t get_group_size(const proto::ClusterMap& map);

// Inserts `server` into map.ring: far from its own failure domain, and among the most replicas.
void insert_into_ring(proto::ClusterMap& map, const proto::ServerInfo& server);

// Returns `servers` without `server`.
[[nodiscard]] ServerList exclude_server(ServerSpan servers, std::uint32_t server);

// An index of the servers of a map. Every server argument must be in the ring.
class Topology {
 public:
  // Keeps no reference to its arguments.
  Topology(const proto::ClusterMap& map, const ClusterObservation& observation);

  [[nodiscard]] const std::vector<std::uint32_t>& get_ring() const { return ring_; }
  [[nodiscard]] proto::ServerInfo::State get_state(std::uint32_t server) const {
    return servers_[server].state;
  }
  // True if `server` may stop at any time. It need not be DRAINED: a removal takes precedence.
  [[nodiscard]] bool is_drained(std::uint32_t server) const { return servers_[server].is_drained; }
  // True if `server` is ACTIVE and reachable.
  [[nodiscard]] bool is_usable(std::uint32_t server) const { return servers_[server].is_usable; }

  // True if `server` is usable and in another failure domain than each of `members`.
  [[nodiscard]] bool can_join(std::uint32_t server, ServerSpan members) const;
  // True if can_join holds for some server.
  [[nodiscard]] bool has_spare_server(ServerSpan members) const;

  // Returns by how much the smallest arc with `members` and `server` exceeds kMaxRingSpan.
  [[nodiscard]] int get_excess_span(ServerSpan members, std::uint32_t server) const;
  // Returns the other servers within kMaxRingSpan of `server`, the nearest first.
  [[nodiscard]] const std::vector<std::uint32_t>& get_neighbors(std::uint32_t server) const {
    return servers_[server].neighbors;
  }

  // Returns the mean of `values`, which is indexed by server id, over the permanent servers.
  [[nodiscard]] double compute_mean(std::span<const double> values) const;
  // Returns one more than the highest server id.
  [[nodiscard]] std::size_t get_id_limit() const { return servers_.size(); }

 private:
  struct Server {
    proto::ServerInfo::State state = proto::ServerInfo::JOINING;
    bool is_permanent = false;
    bool is_drained = false;
    bool is_usable = false;
    std::uint32_t domain = 0;  // The id of the first server of the failure domain.
    int ring_index = 0;
    std::vector<std::uint32_t> neighbors;
  };

  std::vector<std::uint32_t> ring_;
  std::vector<Server> servers_;  // By id.
  std::vector<std::uint32_t> usable_domains_;
};

// True if `group` has no move and each of its members is usable and caught up. Only such a group
// is balanced.
[[nodiscard]] bool is_steady(const proto::GroupPlacement& group, const Topology& topology,
                             const GroupObservation& observation);

// Every client holds leases from the root's leader, so each handover delays the whole cluster.
// Among many servers, the load of that one partition does not justify it.
[[nodiscard]] bool is_leader_pinned(const proto::GroupPlacement& group, const Topology& topology);

}  // namespace tetherfs::control
