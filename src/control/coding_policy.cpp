#include "control/coding_policy.h"

#include <algorithm>
#include <map>
#include <string_view>

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include "chunk/retention.h"
#include "control/placement/topology.h"
#include "protocol/cluster_map.h"
#include "protocol/features.h"
#include "protocol/history.h"
#include "protocol/stripe.h"

namespace tetherfs::control {
namespace {

std::optional<Refusal> check_code(const proto::ClusterMap& map, const proto::ErasureCode& code,
                                  std::string_view remedy = "configure a narrower code") {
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
      "domains count as {}; add a server, or {}",
      protocol::format_code(code), protocol::get_fragment_count(code), code.parity_count(),
      server_count, server_counts.size(), usable_count, remedy)};
}

}  // namespace

std::optional<Refusal> change_coding_policy(proto::ClusterMap& map,
                                            const proto::CodingPolicyChange& change) {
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

bool may_have_stripes(const proto::ClusterMap& map, const ClusterObservation& observation) {
  return map.coding().is_conversion_enabled() ||
         std::ranges::any_of(map.chunk_groups(), [&](const proto::GroupPlacement& group) {
           const auto& coding = observation.get_group(group.group()).coding;
           return coding ? coding->totals().stripe_count() > 0 : map.coding().has_code();
         });
}

std::optional<Refusal> check_code_capacity(const proto::ClusterMap& map,
                                           const ClusterObservation& observation) {
  if (!map.coding().has_code() || !may_have_stripes(map, observation)) return std::nullopt;
  if (auto refusal = check_code(map, map.coding().code())) return refusal;
  for (const proto::GroupPlacement& group : map.chunk_groups()) {
    const auto& coding = observation.get_group(group.group()).coding;
    if (!coding || chunk::get_retention_term(map, GroupId{group.group()}) == 0) continue;
    for (const auto& total : coding->totals().codes()) {
      if (auto refusal =
              check_code(map, total.code(),
                         "repeat the command once status shows no stripes of an earlier code. Only "
                         "those from before the forced recovery wait until you declare it final "
                         "with configure --fragment-collection on")) {
        return refusal;
      }
    }
  }
  return std::nullopt;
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
