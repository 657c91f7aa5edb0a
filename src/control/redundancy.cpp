#include "control/redundancy.h"

#include <algorithm>
#include <set>

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include "control/coding_policy.h"
#include "control/placement/topology.h"
#include "protocol/cluster_map.h"
#include "protocol/stripe.h"

namespace tetherfs::control {
namespace {

using proto::DiskRecord;
using proto::DiskStatus;

// Such a server still reports the chunks of that disk as present.
bool uses_failed_disk(const proto::ServerInfo& server, const ServerObservation& observed) {
  return std::ranges::any_of(server.disks(), [&](const DiskRecord& record) {
    return record.state() >= DiskRecord::FAILED &&
           observed.find_attached_disk(record.id()) != nullptr;
  });
}

// True if the chunks that the replicas on `id` report as present can be read.
bool can_read_chunks(const proto::ClusterMap& map, const ClusterObservation& observation,
                     std::uint32_t id) {
  const proto::ServerInfo* server = protocol::find_server(map, ServerId{id});
  const ServerObservation& observed = observation.get_server(id);
  return server != nullptr && !observed.stall_duration && !uses_failed_disk(*server, observed) &&
         std::ranges::count(observed.disks, DiskStatus::STALLED, &DiskStatus::condition) == 0;
}

// A chunk that `server` lacks too is no worse off without its disk.
bool holds_chunks_of(const GroupObservation& group, std::uint32_t holder, std::uint32_t server) {
  const auto missing = group.missing_chunks.find(holder);
  if (missing == group.missing_chunks.end()) return false;
  if (missing->second.count == 0) return true;
  const auto own_missing = group.missing_chunks.find(server);
  return missing->second.digest && own_missing != group.missing_chunks.end() &&
         own_missing->second == missing->second;
}

std::optional<Refusal> check_other_replicas(const proto::ClusterMap& map,
                                            const ClusterObservation& observation,
                                            std::uint32_t server) {
  for (const proto::GroupPlacement& group : map.chunk_groups()) {
    const GroupObservation& observed = observation.get_group(group.group());
    const auto has_other_copies = [&](std::uint32_t other) {
      return other != server && can_read_chunks(map, observation, other) &&
             holds_chunks_of(observed, other, server);
    };
    if (!protocol::has_replica_on(group, ServerId{server}) ||
        std::ranges::any_of(observed.in_sync_servers, has_other_copies)) {
      continue;
    }
    return Refusal{fmt::format("no other server has every chunk of {} on a disk that responds, so "
                               "the disk may hold the only copy of one; wait for the repair, or "
                               "run disk remove",
                               describe_group(group.group())),
                   true};
  }
  return std::nullopt;
}

// True if the server has a fault that the leaders' reports may not include yet. Those of the polled
// map are included.
bool has_disk_fault(const proto::ServerInfo& server, const ServerObservation& observed) {
  if (!observed.is_reachable) return is_permanent(server);
  const auto is_offline = [&](const DiskStatus& disk) {
    return disk.condition() != DiskStatus::ONLINE &&
           !absl::c_linear_search(observed.mapped_failed_disks, disk.record().id());
  };
  return observed.stall_duration || uses_failed_disk(server, observed) ||
         std::ranges::any_of(observed.disks, is_offline);
}

std::uint32_t get_min_parity_count(const proto::ClusterMap& map,
                                   const proto::CodingStatus& coding) {
  std::uint32_t parity_count = map.coding().has_code() ? map.coding().code().parity_count()
                                                       : protocol::kMaxParityFragmentCount;
  for (const auto& use : coding.totals().codes())
    parity_count = std::min(parity_count, use.code().parity_count());
  return parity_count;
}

// A stripe has at most one fragment on each server, but any number of them may be corrupt.
std::optional<Refusal> check_spare_fragments(const proto::ClusterMap& map,
                                             const ClusterObservation& observation,
                                             std::uint32_t server) {
  if (!may_have_stripes(map, observation)) return std::nullopt;
  std::set<std::uint32_t> faulty_servers;
  for (const proto::ServerInfo& other : map.servers()) {
    if (has_disk_fault(other, observation.get_server(other.id())))
      faulty_servers.insert(other.id());
  }
  for (const proto::GroupPlacement& group : map.chunk_groups()) {
    const GroupObservation& observed = observation.get_group(group.group());
    if (!observed.coding ||
        observation.get_server(observed.leader).map_version < observation.map_version) {
      return Refusal{fmt::format("{} has no leader that has reported the state of its stripes",
                                 describe_group(group.group())),
                     true};
    }
    const proto::CodingStatus& coding = *observed.coding;
    if (coding.totals().stripe_count() == 0 && coding.degraded_servers().empty()) continue;
    std::set<std::uint32_t> absent_servers = faulty_servers;
    absent_servers.insert(coding.degraded_servers().begin(), coding.degraded_servers().end());
    absent_servers.erase(server);
    const bool has_unlocated_fault =
        coding.totals().corrupt_fragment_count() > 0 ||
        (coding.degraded_servers().empty() &&
         coding.missing_fragment_count() + coding.offline_fragment_count() > 0);
    if (has_unlocated_fault || absent_servers.size() >= get_min_parity_count(map, coding)) {
      return Refusal{
          "stripes lack other fragments, and may need those of this disk; wait for the "
          "repair, or run disk remove",
          true};
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<Refusal> check_disk_failure(const proto::ClusterMap& map,
                                          const ClusterObservation& observation,
                                          std::uint32_t server) {
  if (auto refusal = check_other_replicas(map, observation, server)) return refusal;
  return check_spare_fragments(map, observation, server);
}

std::optional<Refusal> check_stripe_availability(const proto::ClusterMap& map,
                                                 const ClusterObservation& observation,
                                                 std::uint32_t server) {
  if (!may_have_stripes(map, observation)) return std::nullopt;
  const protocol::FailureDomain domain = protocol::get_failure_domain(map, server);
  for (const proto::ServerInfo& other : map.servers()) {
    if (protocol::get_failure_domain(map, other.id()) == domain ||
        !(is_permanent(other) || may_hold_fragments(map, observation, other.id(), map.version()))) {
      continue;
    }
    const ServerObservation& observed = observation.get_server(other.id());
    if (other.state() == proto::ServerInfo::DRAINED || other.drained_start_id() != 0 ||
        !observed.is_reachable) {
      return Refusal{fmt::format("server {} of another failure domain is down or drained, and a "
                                 "stripe survives only one domain",
                                 other.id()),
                     true};
    }
    if (has_disk_fault(other, observed)) {
      return Refusal{fmt::format("server {} of another failure domain has a missing or stalled "
                                 "disk, and a stripe survives only one domain; see disk list",
                                 other.id()),
                     true};
    }
  }
  for (const proto::GroupPlacement& group : map.chunk_groups()) {
    const auto& coding = observation.get_group(group.group()).coding;
    if (coding && coding->missing_fragment_count() > coding->lost_fragment_count()) {
      return Refusal{fmt::format("{} lacks {} fragments; wait for their repair",
                                 describe_group(group.group()), coding->missing_fragment_count()),
                     true};
    }
  }
  return std::nullopt;
}

// A server of an earlier release may report no disk.
bool can_store_chunks(const ServerObservation& server) {
  return server.disks.empty() || std::ranges::any_of(server.disks, [](const DiskStatus& disk) {
           return disk.condition() == DiskStatus::ONLINE &&
                  disk.record().state() == DiskRecord::ACTIVE;
         });
}

}  // namespace tetherfs::control
