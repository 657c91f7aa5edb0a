#include "control/coding_policy.h"

#include <algorithm>
#include <map>

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include "control/placement/topology.h"
#include "protocol/cluster_map.h"
#include "protocol/features.h"
#include "protocol/history.h"
#include "protocol/stripe.h"

namespace tetherfs::control {
namespace {

std::optional<Refusal> check_code(const proto::ClusterMap& map, const proto::ErasureCode& code) {
  if (!protocol::is_code_valid(code)) {
    return Refusal{
        fmt::format("the code is {}; expected {} to {} data and {} to {} parity fragments",
                    protocol::format_code(code), protocol::kMinDataFragmentCount,
                    protocol::kMaxDataFragmentCount, protocol::kMinParityFragmentCount,
                    protocol::kMaxParityFragmentCount)};
  }
  std::map<protocol::FailureDomain, std::uint32_t> server_counts;
  std::uint32_t server_count = 0;
  std::uint32_t usable_count = 0;
  for (const proto::ServerInfo& server : map.servers()) {
    if (!is_permanent(server)) continue;
    ++server_count;
    const auto rank = ++server_counts[protocol::get_failure_domain(map, server.id())];
    if (rank <= code.parity_count()) ++usable_count;
  }
  if (usable_count >= protocol::get_fragment_count(code)) return std::nullopt;
  return Refusal{fmt::format(
      "the code {} needs {} servers, counting at most {} per failure domain, but {} servers in {} "
      "domains count as {}; add a server, or configure a narrower code",
      protocol::format_code(code), protocol::get_fragment_count(code), code.parity_count(),
      server_count, server_counts.size(), usable_count)};
}

bool may_have_stripes(const proto::ClusterMap& map, const ClusterObservation& observation) {
  return map.coding().is_conversion_enabled() ||
         std::ranges::any_of(map.chunk_groups(), [&](const proto::GroupPlacement& group) {
           const auto& coding = observation.get_group(group.group()).coding;
           return coding ? coding->totals().stripe_count() > 0 : map.coding().has_code();
         });
}

bool has_faulty_disk(const proto::ServerInfo& server, const ServerObservation& observed) {
  const auto is_failed = [](const proto::DiskRecord& disk) {
    return disk.state() >= proto::DiskRecord::FAILED;
  };
  const auto is_offline = [](const proto::DiskStatus& disk) {
    return disk.condition() != proto::DiskStatus::ONLINE;
  };
  return !observed.is_reachable || std::ranges::any_of(server.disks(), is_failed) ||
         std::ranges::any_of(observed.disks, is_offline);
}

}  // namespace

std::optional<Refusal> change_coding_policy(proto::ClusterMap& map,
                                            const proto::CodingPolicyChange& change) {
  if (!protocol::is_feature_active(map, protocol::Feature::kErasureCoding)) {
    return Refusal{"erasure coding needs feature version 5; upgrade every server first"};
  }
  const bool sets_code = change.code().data_count() > 0;
  if (sets_code) {
    if (auto refusal = check_code(map, change.code())) return refusal;
  }
  proto::CodingPolicy& policy = *map.mutable_coding();
  if (sets_code) *policy.mutable_code() = change.code();
  if (change.has_code()) policy.set_is_conversion_enabled(sets_code);
  if (change.has_encode_after_seconds()) {
    policy.set_encode_after_seconds(change.encode_after_seconds());
  }
  if (change.resumes_fragment_collection()) {
    policy.set_collectable_recovery_term(
        std::max(protocol::get_history_id(map.history()), protocol::get_last_recovery_term(map)));
  }
  return std::nullopt;
}

std::optional<Refusal> check_code_capacity(const proto::ClusterMap& map,
                                           const ClusterObservation& observation) {
  if (!map.coding().has_code() || !may_have_stripes(map, observation)) return std::nullopt;
  return check_code(map, map.coding().code());
}

std::optional<Refusal> check_stripe_availability(const proto::ClusterMap& map,
                                                 const ClusterObservation& observation,
                                                 std::uint32_t server) {
  if (!may_have_stripes(map, observation)) return std::nullopt;
  const protocol::FailureDomain domain = protocol::get_failure_domain(map, server);
  for (const proto::ServerInfo& other : map.servers()) {
    const bool may_be_down = other.state() == proto::ServerInfo::DRAINED ||
                             other.drained_start_id() != 0 ||
                             !observation.get_server(other.id()).is_reachable;
    if (!may_be_down || protocol::get_failure_domain(map, other.id()) == domain) continue;
    if (is_permanent(other) || may_hold_fragments(map, observation, other.id(), map.version())) {
      return Refusal{fmt::format("server {} of another failure domain is down or drained, and a "
                                 "stripe survives only one domain",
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

// A stripe has at most one fragment on each server.
std::optional<Refusal> check_spare_fragments(const proto::ClusterMap& map,
                                             const ClusterObservation& observation,
                                             std::uint32_t server) {
  if (!may_have_stripes(map, observation)) return std::nullopt;
  std::uint32_t parity_count = map.coding().has_code() ? map.coding().code().parity_count()
                                                       : protocol::kMinParityFragmentCount;
  bool may_lack_fragments = false;
  bool has_corrupt_fragments = false;
  for (const proto::GroupPlacement& group : map.chunk_groups()) {
    const auto coding = observation.get_group(group.group()).coding.value_or(proto::CodingStatus());
    may_lack_fragments |= coding.map_version() < map.version() ||
                          coding.missing_fragment_count() + coding.offline_fragment_count() > 0;
    has_corrupt_fragments |=
        coding.totals().corrupt_fragment_count() > coding.lost_fragment_count();
    for (const auto& use : coding.totals().codes())
      parity_count = std::min(parity_count, use.code().parity_count());
  }
  const auto faulty_count =
      std::ranges::count_if(map.servers(), [&](const proto::ServerInfo& other) {
        return other.id() != server && has_faulty_disk(other, observation.get_server(other.id()));
      });
  if (!has_corrupt_fragments && (!may_lack_fragments || faulty_count < parity_count))
    return std::nullopt;
  return Refusal{
      "stripes lack other fragments, and may need those of this disk; wait for the repair, or run "
      "disk remove",
      true};
}

bool may_hold_fragments(const proto::ClusterMap& map, const ClusterObservation& observation,
                        std::uint32_t server, std::uint64_t min_map_version) {
  return std::ranges::any_of(map.chunk_groups(), [&](const proto::GroupPlacement& group) {
    const auto& coding = observation.get_group(group.group()).coding;
    if (!coding) return map.coding().has_code();
    return coding->map_version() < min_map_version ||
           absl::c_linear_search(coding->occupied_servers(), server);
  });
}

}  // namespace tetherfs::control
