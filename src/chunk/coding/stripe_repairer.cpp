#include "chunk/coding/stripe_repairer.h"

#include <algorithm>
#include <functional>
#include <set>
#include <utility>

#include <spdlog/spdlog.h>

#include "base/content_limits.h"
#include "base/probe.h"
#include "chunk/coding/fragment_writer.h"
#include "chunk/disks/rebalancing.h"
#include "chunk/retention.h"
#include "protocol/cluster_map.h"
#include "runtime/when_all.h"

namespace tetherfs::chunk {
namespace {

// A round without progress is followed by a pause that is this many times as long.
constexpr int kIdleTimeFactor = 4;
constexpr std::size_t kMaxMoveCount = 32;
// The next scrub finds the others.
constexpr std::size_t kMaxUnevenStripeCount = 16384;

}  // namespace

StripeRepairer::StripeRepairer(const GroupContext& group, FragmentReconciler& reconciler)
    : group_(group), reconciler_(reconciler) {
  task_.spawn(repair_periodically());
}

DiskCondition StripeRepairer::get_condition(DiskAddress address) const {
  return address == kCorruptFragments ? DiskCondition::kGone
                                      : shard_.cluster_disks.get_condition(address);
}

bool StripeRepairer::is_missing(const proto::FragmentRecord& fragment) const {
  return fragment.is_corrupt() || get_condition(get_address(fragment)) >= DiskCondition::kMissing;
}

int StripeRepairer::count_missing_fragments(const proto::StripeRecord& stripe) const {
  return static_cast<int>(std::ranges::count_if(
      stripe.fragments(), std::bind_front(&StripeRepairer::is_missing, this)));
}

StripeRepairer::DueDisks StripeRepairer::list_due_disks() const {
  DueDisks disks;
  for (const auto& [address, fragment_count] : group_.stripes.get_fragment_counts()) {
    const DiskCondition condition = get_condition(address);
    if (condition == DiskCondition::kLeaving || condition >= DiskCondition::kMissing) {
      disks[address] = condition >= DiskCondition::kMissing;
    }
  }
  return disks;
}

bool StripeRepairer::has_other_due_disk(const DueDisks& disks) const {
  return !std::ranges::includes(disks, list_due_disks());
}

Task<void> StripeRepairer::repair_periodically() {
  DueDisks disks;
  for (runtime::MonotonicTime retry_time = start_time_;;) {
    co_await runtime::sleep_for(shard_.loop, shard_.options.coding_interval);
    const runtime::MonotonicTime now = shard_.loop.get_monotonic_time();
    if (now < retry_time && !has_other_due_disk(disks)) continue;
    disks = list_due_disks();
    if (disks.empty()) {
      lacks_targets_ = false;
      publish_lost_stripes();
      while (!uneven_stripes_.empty() && !has_other_due_disk(disks)) {
        const auto move = uneven_stripes_.extract(uneven_stripes_.begin());
        const std::uint64_t previous_count = replaced_count_;
        co_await move_fragment(move.key(), move.mapped(), shard_.cluster_disks.list_online_disks());
        const std::optional<proto::StripeRecord> stripe = group_.stripes.find_stripe(move.key());
        if (stripe && replaced_count_ > previous_count) check_spread(*stripe);
      }
      co_await balance_disks();
      replaced_count_ = 0;
      start_time_ = shard_.loop.get_monotonic_time();
      continue;
    }
    const std::uint64_t initial_count = replaced_count_;
    unplaced_count_ = 0;
    co_await repair_disks(disks);
    publish_lost_stripes();
    lacks_targets_ = unplaced_count_ > 0;
    const runtime::MonotonicTime end_time = shard_.loop.get_monotonic_time();
    retry_time =
        end_time + (replaced_count_ == initial_count ? kIdleTimeFactor : 0) * (end_time - now);
  }
}

Task<void> StripeRepairer::repair_disks(const DueDisks& disks) {
  // A stripe has one fragment per disk at most, but any number of corrupt ones.
  int missing_count = disks.contains(kCorruptFragments) ? 1 : 0;
  for (const auto& [address, is_disk_missing] : disks) missing_count += is_disk_missing ? 1 : 0;
  const bool has_leaving_disk =
      std::ranges::any_of(disks, [](const auto& disk) { return !disk.second; });
  while (missing_count >= 0) {
    Pass pass{.min_missing_count = missing_count};
    const bool is_complete = co_await run_pass(disks, pass);
    co_await jobs_.wait_for_jobs();
    if (!is_complete) co_return;
    // Only a pass for stripes without missing fragments visits the leaving disks.
    missing_count =
        std::max(pass.max_skipped_count, has_leaving_disk && missing_count > 0 ? 0 : -1);
  }
}

Task<bool> StripeRepairer::run_pass(const DueDisks& disks, Pass& pass) {
  // Copies from one disk are limited to its rate, so the disks alternate.
  const std::size_t batch_size = disks.size() == 1 ? kScanBatch : 1;
  std::map<DiskAddress, ChunkKey> cursors;
  for (const auto& [address, is_disk_missing] : disks) {
    if (is_disk_missing || pass.min_missing_count == 0) cursors[address];
  }
  std::size_t visited_count = 0;
  for (auto cursor = cursors.begin(); !cursors.empty();) {
    if (cursor == cursors.end()) cursor = cursors.begin();
    const auto entries = group_.stripes.list_fragments(cursor->first, cursor->second, batch_size);
    for (const auto [fragment, key] : entries) {
      cursor->second = fragment.get_successor();
      if (++visited_count % kScanBatch == 0) {
        co_await runtime::sleep_for(shard_.loop, kScanPause);
        if (has_other_due_disk(disks)) co_return false;
      }
      const std::optional<proto::StripeRecord> stripe = group_.stripes.find_stripe(key);
      if (!stripe || active_stripes_.contains(key)) continue;
      if (const int count = count_missing_fragments(*stripe); count < pass.min_missing_count) {
        pass.max_skipped_count = std::max(pass.max_skipped_count, count);
        continue;
      }
      active_stripes_.insert(key);
      co_await jobs_.start_job(std::size_t{stripe->fragment_length()} * stripe->code().data_count(),
                               repair_stripe(key));
    }
    cursor = entries.empty() ? cursors.erase(cursor) : std::next(cursor);
  }
  co_return true;
}

Task<void> StripeRepairer::repair_stripe(ChunkKey key) {
  proto::StripeRecord stripe = group_.stripes.find_stripe(key).value_or(proto::StripeRecord());
  std::vector<OnlineDisk> targets = shard_.cluster_disks.list_online_disks();
  FragmentPlacement placement(shard_.cluster_map, targets, stripe);
  std::vector<int> indexes;
  // If the disks do not suffice for all fragments, the missing ones get them.
  for (const bool selects_missing : {true, false}) {
    for (int index = 0; index < stripe.fragments_size(); ++index) {
      const proto::FragmentRecord& fragment = stripe.fragments(index);
      if (is_missing(fragment) != selects_missing ||
          (!selects_missing && get_condition(get_address(fragment)) != DiskCondition::kLeaving)) {
        continue;
      }
      if (placement.choose_disk(index, shard_.loop.generate_random())) {
        indexes.push_back(index);
      } else {
        ++unplaced_count_;
      }
    }
  }
  if (indexes.empty()) {
    record_lost_stripe(stripe);
  } else {
    co_await replace_fragments(std::move(stripe), std::move(indexes), std::move(targets));
  }
  active_stripes_.erase(key);
}

void StripeRepairer::check_spread(const proto::StripeRecord& stripe) {
  if (stripe.fragments().empty() || uneven_stripes_.size() >= kMaxUnevenStripeCount) return;
  FragmentPlacement placement(shard_.cluster_map, shard_.cluster_disks.list_online_disks(), stripe);
  if (const std::optional<int> index = placement.find_excess_fragment()) {
    uneven_stripes_[get_key(stripe.id())] = get_address(stripe.fragments(*index));
  }
}

// Every group moves a share of the excess, and then waits until the polls show the result.
Task<void> StripeRepairer::balance_disks() {
  std::vector<OnlineDisk> disks = shard_.cluster_disks.list_online_disks();
  std::erase_if(disks, [](const OnlineDisk& disk) {
    return !disk.is_writable || disk.address.disk == kBuiltinDisk;
  });
  std::ranges::sort(disks, {}, &OnlineDisk::get_free_share);
  if (disks.empty()) co_return;
  const auto find_disk = [&](double free_share) {
    return std::ranges::lower_bound(disks, free_share, {}, &OnlineDisk::get_free_share);
  };
  const auto source_count =
      find_disk(disks.back().get_free_share() - kMaxFreeShareDifference) - disks.begin();
  if (source_count == 0) co_return;
  const OnlineDisk source = disks[shard_.loop.generate_random() % source_count];
  const auto excess_bytes = static_cast<std::uint64_t>(
      kMaxFreeShareDifference / 2 *
      static_cast<double>(std::min(source.total_bytes, disks.back().total_bytes)));
  const std::size_t move_count = std::clamp<std::size_t>(
      excess_bytes / shard_.cluster_map.chunk_groups_size() / kMaxChunkBytes, 1, kMaxMoveCount);
  disks.erase(disks.begin(), find_disk(source.get_free_share() + kMaxFreeShareDifference));

  ChunkKey& cursor = balance_cursors_[source.address];
  const auto entries =
      group_.stripes.list_fragments(source.address, std::exchange(cursor, {}), kMaxMoveCount);
  std::size_t started_count = 0;
  for (const auto [fragment, key] : entries) {
    cursor = fragment.get_successor();
    if (co_await move_fragment(key, source.address, disks) && ++started_count == move_count) break;
  }
  if (started_count > 0) {
    co_await runtime::sleep_for(shard_.loop, shard_.cluster_disks.get_poll_interval());
  }
}

Task<bool> StripeRepairer::move_fragment(ChunkKey key, DiskAddress source,
                                         std::vector<OnlineDisk> targets) {
  proto::StripeRecord stripe = group_.stripes.find_stripe(key).value_or(proto::StripeRecord());
  const auto index = static_cast<int>(std::ranges::find(stripe.fragments(), source, get_address) -
                                      stripe.fragments().begin());
  if (index == stripe.fragments_size() ||
      key.term < get_retention_term(shard_.cluster_map, group_.id)) {
    co_return false;
  }
  // The spread over the failure domains must not become less even.
  const FragmentPlacement domains(shard_.cluster_map, {}, stripe);
  const std::uint32_t peer_count = domains.count_domain_peers(index, source.server);
  std::erase_if(targets, [&](const OnlineDisk& target) {
    return domains.count_domain_peers(index, target.address.server) > peer_count;
  });
  if (!FragmentPlacement(shard_.cluster_map, targets, stripe).choose_disk(index, 0))
    co_return false;
  co_await replace_fragments(std::move(stripe), {index}, std::move(targets));
  co_return true;
}

Task<void> StripeRepairer::replace_fragments(proto::StripeRecord stripe, std::vector<int> indexes,
                                             std::vector<OnlineDisk> targets) {
  std::map<int, std::string> fragments = co_await load_fragments(stripe, indexes);
  std::erase_if(indexes, [&](int index) { return !fragments.contains(index); });
  if (indexes.empty()) co_return;
  FragmentWriter writer(group_, reconciler_, {shard_.cluster_map, std::move(targets), stripe});
  std::vector<Task<Result<proto::FragmentRecord>>> writes;
  writes.reserve(indexes.size());
  for (const int index : indexes) {
    // The receiver verifies the logged checksum, so no wrong result of a decoding is stored.
    writes.push_back(writer.store_fragment(index, std::move(fragments[index]),
                                           stripe.fragments(index).checksum()));
  }
  const auto results = co_await runtime::when_all(shard_.loop, std::move(writes));

  proto::ChunkCommand command;
  for (std::size_t rank = 0; rank < indexes.size(); ++rank) {
    if (!results[rank]) continue;
    *command.add_replaced_fragments() =
        make_fragment_replacement(stripe, indexes[rank], *results[rank]);
  }
  const int fragment_count = command.replaced_fragments_size();
  if (fragment_count == 0 || !co_await writer.commit_fragments(std::move(command))) co_return;
  replaced_count_ += fragment_count;
  shard_.counters.fragments_replaced += fragment_count;
}

Task<std::map<int, std::string>> StripeRepairer::load_fragments(const proto::StripeRecord& stripe,
                                                                std::vector<int> indexes) {
  std::map<int, std::string> fragments;
  for (const int index : indexes) {
    if (get_condition(get_address(stripe.fragments(index))) > DiskCondition::kLeaving) continue;
    auto reply = co_await group_.reader.read_fragment(
        stripe, index, {0, stripe.fragment_length(), proto::ReadFragmentRequest::REPAIR});
    if (!reply || reply->checksum() != stripe.fragments(index).checksum()) continue;
    hit_probe<"coding.fragment_copied">();
    fragments[index] = std::move(*reply->mutable_data());
  }
  std::erase_if(indexes, [&](int index) { return fragments.contains(index); });
  if (indexes.empty()) co_return fragments;

  auto rebuilt = co_await group_.reader.rebuild_fragments(stripe, indexes);
  if (!rebuilt) record_lost_stripe(stripe);
  for (std::size_t rank = 0; rebuilt && rank < indexes.size(); ++rank) {
    hit_probe<"coding.fragment_rebuilt">();
    fragments[indexes[rank]] = std::move((*rebuilt)[rank]);
  }
  co_return fragments;
}

// A stripe with enough fragments has failed for a transient cause.
void StripeRepairer::record_lost_stripe(const proto::StripeRecord& stripe) {
  const int missing_count = count_missing_fragments(stripe);
  if (std::cmp_less_equal(missing_count, stripe.code().parity_count())) return;
  next_lost_stripes_[get_key(stripe.id())] = missing_count;
}

void StripeRepairer::publish_lost_stripes() {
  if (next_lost_stripes_.size() > lost_stripes_.size()) {
    spdlog::error(
        "{} stripes of group {} lack too many fragments to be repaired; fsck lists their files",
        next_lost_stripes_.size(), to_underlying(group_.id));
  }
  lost_stripes_ = std::exchange(next_lost_stripes_, {});
  lost_fragment_count_ = 0;
  for (const auto& [key, missing_count] : lost_stripes_) lost_fragment_count_ += missing_count;
}

std::vector<ChunkKey> StripeRepairer::list_lost_stripes() const {
  std::vector<ChunkKey> keys;
  keys.reserve(lost_stripes_.size());
  for (const auto& [key, missing_count] : lost_stripes_) keys.push_back(key);
  return keys;
}

void StripeRepairer::fill_status(proto::CodingStatus& status) const {
  std::map<DiskCondition, std::uint64_t> counts;
  std::set<ServerId> servers;
  for (const auto& [address, fragment_count] : group_.stripes.get_fragment_counts()) {
    counts[get_condition(address)] += fragment_count;
    if (address != kCorruptFragments) servers.insert(address.server);
  }
  for (const ServerId server : servers) {
    if (!protocol::is_active(shard_.cluster_map, server))
      status.add_occupied_servers(to_underlying(server));
  }
  status.set_missing_fragment_count(counts[DiskCondition::kMissing] + counts[DiskCondition::kGone]);
  status.set_offline_fragment_count(counts[DiskCondition::kOffline]);
  status.set_moving_fragment_count(counts[DiskCondition::kLeaving]);
  const std::uint64_t due_count = status.missing_fragment_count() + status.moving_fragment_count();
  if (due_count == 0) return;

  status.set_lost_stripe_count(lost_stripes_.size());
  status.set_lost_fragment_count(lost_fragment_count_);
  status.set_lacks_repair_targets(lacks_targets_);
  proto::TransferProgress& repair = *status.mutable_repair();
  repair.set_finished_count(replaced_count_);
  repair.set_remaining_count(due_count);
  repair.set_elapsed_milliseconds((shard_.loop.get_monotonic_time() - start_time_) /
                                  std::chrono::milliseconds(1));
}

}  // namespace tetherfs::chunk
