#include "cli/coding_report.h"

#include <algorithm>
#include <cstdint>

#include <fmt/format.h>

#include "base/content_limits.h"
#include "cli/disk_report.h"
#include "protocol/stripe.h"
#include "protocol/transfer_progress.h"

namespace tetherfs::cli {
namespace {

using Json = nlohmann::ordered_json;

void add_totals(const proto::StripeTotals& group, proto::StripeTotals& sum) {
  sum.set_stripe_count(sum.stripe_count() + group.stripe_count());
  sum.set_live_bytes(sum.live_bytes() + group.live_bytes());
  sum.set_data_bytes(sum.data_bytes() + group.data_bytes());
  sum.set_fragment_count(sum.fragment_count() + group.fragment_count());
  sum.set_fragment_bytes(sum.fragment_bytes() + group.fragment_bytes());
  sum.set_corrupt_fragment_count(sum.corrupt_fragment_count() + group.corrupt_fragment_count());
  sum.mutable_codes()->MergeFrom(group.codes());
}

std::uint64_t count_replicated_bytes(const control::ClusterHealth& health) {
  std::uint64_t byte_count = 0;
  for (const control::GroupHealth& group : health.groups) {
    if (!group.leader) continue;
    byte_count += group.leader->chunk_bytes() - group.leader->coding().totals().live_bytes();
  }
  return byte_count;
}

std::uint64_t count_stripes_of_other_codes(const proto::StripeTotals& totals,
                                           const proto::ErasureCode& code) {
  std::uint64_t stripe_count = 0;
  for (const proto::StripeTotals::CodeUse& use : totals.codes()) {
    if (!protocol::are_codes_equal(use.code(), code)) stripe_count += use.stripe_count();
  }
  return stripe_count;
}

// Returns the capacity of the data disks that exceeds the share of their server or failure domain.
std::uint64_t count_unusable_bytes(const proto::ClusterMap& map) {
  protocol::DomainBytes domains;
  std::uint64_t total_bytes = 0;
  for (const proto::ServerInfo& server : map.servers()) {
    std::uint64_t server_bytes = 0;
    for (const proto::DiskRecord& disk : server.disks()) {
      if (disk.state() == proto::DiskRecord::ACTIVE) server_bytes += disk.capacity_bytes();
    }
    domains[protocol::get_failure_domain(map, server.id())].push_back(server_bytes);
    total_bytes += server_bytes;
    if (server.disks().empty()) return 0;  // The map lacks the size of a data directory.
  }
  const proto::ErasureCode& code = map.coding().code();
  if (!protocol::is_code_valid(code)) return 0;
  return total_bytes - protocol::compute_usable_bytes(domains, protocol::get_fragment_count(code),
                                                      code.parity_count());
}

bool has_coding(const control::ClusterHealth& health, const proto::CodingStatus& sum) {
  return health.map->coding().has_code() || sum.totals().stripe_count() > 0;
}

}  // namespace

proto::CodingStatus sum_coding_status(const control::ClusterHealth& health) {
  proto::CodingStatus sum;
  for (const control::GroupHealth& group_health : health.groups) {
    if (!group_health.leader) continue;
    const proto::CodingStatus& group = group_health.leader->coding();
    add_totals(group.totals(), *sum.mutable_totals());
    protocol::add_progress(group.repair(), *sum.mutable_repair());
    sum.set_missing_fragment_count(sum.missing_fragment_count() + group.missing_fragment_count());
    sum.set_offline_fragment_count(sum.offline_fragment_count() + group.offline_fragment_count());
    sum.set_moving_fragment_count(sum.moving_fragment_count() + group.moving_fragment_count());
    sum.set_lost_stripe_count(sum.lost_stripe_count() + group.lost_stripe_count());
    sum.set_lost_fragment_count(sum.lost_fragment_count() + group.lost_fragment_count());
    sum.set_retained_fragment_count(sum.retained_fragment_count() +
                                    group.retained_fragment_count());
    sum.set_unreconciled_disk_count(
        std::max(sum.unreconciled_disk_count(), group.unreconciled_disk_count()));
    if (group.lacks_conversion_targets()) sum.set_lacks_conversion_targets(true);
    if (group.lacks_repair_targets()) sum.set_lacks_repair_targets(true);
  }
  return sum;
}

std::string describe_coding_policy(const proto::ClusterMap& map) {
  const proto::CodingPolicy& policy = map.coding();
  if (policy.is_conversion_enabled()) {
    const bool has_retained_data = std::ranges::any_of(map.chunk_groups(), [&](const auto& group) {
      return group.recovery_term() > policy.collectable_recovery_term();
    });
    return fmt::format(
        "Chunks are converted to the erasure code {} after {} s.{}",
        protocol::format_code(policy.code()), protocol::get_encode_delay(policy).count(),
        has_retained_data ? " Those from before a forced recovery wait until you declare it final "
                            "with configure --fragment-collection on."
                          : "");
  }
  return policy.has_code()
             ? fmt::format("New chunks stay replicated. Stripes keep the erasure code {}.",
                           protocol::format_code(policy.code()))
             : "Erasure coding is off.";
}

std::vector<std::string> describe_coding_problems(const control::ClusterHealth& health) {
  const proto::CodingStatus sum = sum_coding_status(health);
  std::vector<std::string> problems;
  if (sum.lost_stripe_count() > 0) {
    problems.push_back(
        fmt::format("{} stripes lack too many fragments to be repaired; bring back their servers "
                    "or disks, or run fsck to list the files",
                    sum.lost_stripe_count()));
  }
  if (sum.lacks_repair_targets()) {
    problems.emplace_back(
        "some fragments cannot be replaced, because each server with space has a fragment of the "
        "stripe or is in a failure domain at its limit; add a disk or a server");
  }
  if (sum.lacks_conversion_targets() && health.map->coding().is_conversion_enabled()) {
    problems.push_back(
        fmt::format("conversion and repacking are paused, because too few active servers with "
                    "space answer for the code {}",
                    protocol::format_code(health.map->coding().code())));
  }
  if (sum.retained_fragment_count() > 0) {
    problems.push_back(
        fmt::format("{} unlisted fragments from before a forced recovery are retained; once that "
                    "recovery is final, run configure --fragment-collection on",
                    sum.retained_fragment_count()));
  }
  return problems;
}

Json encode_coding(const control::ClusterHealth& health) {
  const proto::CodingStatus sum = sum_coding_status(health);
  if (!has_coding(health, sum)) return nullptr;
  const proto::CodingPolicy& policy = health.map->coding();
  const proto::StripeTotals& totals = sum.totals();
  return {{"code", protocol::format_code(policy.code())},
          {"is_conversion_enabled", policy.is_conversion_enabled()},
          {"encode_after_seconds", protocol::get_encode_delay(policy).count()},
          {"replicated_bytes", count_replicated_bytes(health)},
          {"coded_bytes", totals.live_bytes()},
          {"garbage_bytes", totals.data_bytes() - totals.live_bytes()},
          {"fragment_bytes", totals.fragment_bytes()},
          {"unusable_bytes", count_unusable_bytes(*health.map)},
          {"stripe_count", totals.stripe_count()},
          {"other_code_stripe_count", count_stripes_of_other_codes(totals, policy.code())},
          {"lost_stripe_count", sum.lost_stripe_count()},
          {"fragment_count", totals.fragment_count()},
          {"missing_fragment_count", sum.missing_fragment_count()},
          {"offline_fragment_count", sum.offline_fragment_count()},
          {"moving_fragment_count", sum.moving_fragment_count()},
          {"retained_fragment_count", sum.retained_fragment_count()},
          {"unreconciled_disk_count", sum.unreconciled_disk_count()},
          {"repair", encode_transfer(sum.repair())}};
}

void print_coding(const control::ClusterHealth& health) {
  const proto::CodingStatus sum = sum_coding_status(health);
  if (!has_coding(health, sum)) return;
  const proto::StripeTotals& totals = sum.totals();
  fmt::print(
      "\n{}\n{} are replicated. {} are in {} stripes, which take {} and include {} of garbage.\n",
      describe_coding_policy(*health.map), format_size(count_replicated_bytes(health)),
      format_size(totals.live_bytes()), totals.stripe_count(), format_size(totals.fragment_bytes()),
      format_size(totals.data_bytes() - totals.live_bytes()));
  if (const auto count = count_stripes_of_other_codes(totals, health.map->coding().code());
      count > 0) {
    fmt::print("{} stripes still have an earlier code.\n", count);
  }
  if (const std::uint64_t byte_count = count_unusable_bytes(*health.map);
      byte_count > kMaxChunkBytes) {
    fmt::print("Stripes cannot use {} of the disks, because the failure domains differ in size.\n",
               format_size(byte_count));
  }
  if (sum.repair().remaining_count() > 0) {
    fmt::print("Repairing stripes: {}\n", describe_transfer(sum.repair(), "fragments"));
  }
}

}  // namespace tetherfs::cli
