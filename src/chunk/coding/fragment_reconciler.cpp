#include "chunk/coding/fragment_reconciler.h"

#include <algorithm>
#include <iterator>
#include <memory>
#include <utility>

#include <spdlog/spdlog.h>

#include "base/config_file.h"
#include "base/planted_bug.h"
#include "base/probe.h"
#include "runtime/timer.h"

namespace tetherfs::chunk {
namespace {

constexpr std::size_t kMaxConcurrentListings = 16;
// A hard disk removes this many files well within the timeout of a call.
constexpr std::size_t kDeletionBatch = 256;

// Returns a replacement of the fragment by itself, or nothing if it is no longer listed.
std::optional<proto::ChunkCommand::ReplaceFragment> make_replacement(
    const GroupContext& group, StripeTable::IndexEntry entry) {
  const std::optional<proto::StripeRecord> stripe = group.stripes.find_stripe(entry.stripe);
  for (int index = 0; stripe && index < stripe->fragments_size(); ++index) {
    const proto::FragmentRecord& fragment = stripe->fragments(index);
    if (get_key(fragment.id()) == entry.fragment) {
      return make_fragment_replacement(*stripe, index, fragment);
    }
  }
  return std::nullopt;
}

Task<Result<void>> mark_fragments_absent(const GroupContext& group,
                                         std::vector<StripeTable::IndexEntry> fragments) {
  if (fragments.empty() || is_planted(PlantedBug::kFragmentLossIgnored)) co_return {};
  hit_probe<"coding.absent_fragment_found">();
  co_return co_await mark_fragments_corrupt(group, std::move(fragments));
}

}  // namespace

Task<Result<void>> mark_fragments_corrupt(const GroupContext& group,
                                          std::vector<StripeTable::IndexEntry> fragments) {
  proto::ChunkCommand command;
  for (const StripeTable::IndexEntry& entry : fragments) {
    auto replacement = make_replacement(group, entry);
    if (!replacement || replacement->fragment().is_corrupt()) continue;
    replacement->mutable_fragment()->set_is_corrupt(true);
    *command.add_replaced_fragments() = std::move(*replacement);
  }
  if (command.replaced_fragments().empty()) co_return {};
  const proto::FragmentRecord& first = command.replaced_fragments(0).fragment();
  spdlog::warn("{} fragments of group {} on disk {} of server {} are corrupt or absent, such as {}",
               command.replaced_fragments_size(), to_underlying(group.id),
               format_config_id(first.disk()), first.server(),
               get_chunk_file_name(get_key(first.id())));
  group.shard.counters.fragments_corrupt += command.replaced_fragments_size();
  co_return co_await group.leader.log_command(std::move(command));
}

FragmentReconciler::FragmentReconciler(const GroupContext& group) : group_(group) {
  task_.spawn(follow_disks());
}

void FragmentReconciler::release_fragment(const proto::FragmentRecord& fragment) {
  DiskState& state = disks_[get_address(fragment)];
  if (group_.shard.cluster_disks.get_condition(get_address(fragment)) <= DiskCondition::kLeaving) {
    state.released_keys[get_key(fragment.id())] = group_.replica.get_applied_index() + 1;
  } else {
    state.listing_version.reset();
  }
}

bool FragmentReconciler::has_completed_listings(std::uint64_t request_count) const {
  return request_count == 0 ||
         std::ranges::all_of(group_.shard.cluster_disks.list_online_disks(),
                             [&](const OnlineDisk& disk) {
                               const auto state = disks_.find(disk.address);
                               return state != disks_.end() &&
                                      state->second.completed_request_count >= request_count;
                             });
}

FragmentReconciler::ListingVersion FragmentReconciler::get_listing_version(
    const OnlineDisk& disk) const {
  return {disk.inventory_id, request_count_,
          group_.shard.cluster_map.coding().collectable_recovery_term()};
}

bool FragmentReconciler::is_pending(const OnlineDisk& disk) const {
  const auto state = disks_.find(disk.address);
  return state == disks_.end() || state->second.listing_version != get_listing_version(disk) ||
         !state->second.released_keys.empty() || state->second.task.get_task_count() > 0;
}

std::map<ServerId, std::uint64_t> FragmentReconciler::get_listed_inventory_ids() const {
  std::map<ServerId, std::uint64_t> ids;
  for (const auto& [address, count] : group_.stripes.get_fragment_counts()) {
    if (address == kCorruptFragments) continue;
    const auto state = disks_.find(address);
    const std::uint64_t id = state == disks_.end() ? 0 : state->second.listed_inventory_id;
    std::uint64_t& common_id = ids.try_emplace(address.server, id).first->second;
    if (common_id != id) common_id = 0;
  }
  return ids;
}

std::uint32_t FragmentReconciler::count_pending_disks() const {
  return std::ranges::count_if(group_.shard.cluster_disks.list_online_disks(),
                               [this](const OnlineDisk& disk) { return is_pending(disk); });
}

std::uint64_t FragmentReconciler::count_retained_fragments() const {
  std::uint64_t fragment_count = 0;
  for (const auto& [address, state] : disks_) {
    if (group_.shard.cluster_disks.get_condition(address) <= DiskCondition::kLeaving) {
      fragment_count += state.retained_count;
    }
  }
  return fragment_count;
}

std::set<ServerId> FragmentReconciler::list_degraded_servers() const {
  std::set<ServerId> servers;
  const auto add_if_degraded = [&](DiskAddress address) {
    if (address != kCorruptFragments &&
        group_.shard.cluster_disks.get_condition(address) > DiskCondition::kLeaving) {
      servers.insert(address.server);
    }
  };
  for (const auto& [address, count] : group_.stripes.get_fragment_counts())
    add_if_degraded(address);
  std::ranges::for_each(committing_disks_, add_if_degraded);
  return servers;
}

Task<void> FragmentReconciler::follow_disks() {
  ShardContext& shard = group_.shard;
  for (runtime::MonotonicTime period_start_time = shard.loop.get_monotonic_time();;) {
    co_await runtime::sleep_for(shard.loop, shard.options.coding_interval);
    // A listing must end the writes of all earlier leaders.
    if (group_.catalog.get_watermark().term != group_.replica.get_leader_term()) continue;
    if (shard.loop.get_monotonic_time() >= period_start_time + shard.options.scrub_period) {
      period_start_time = shard.loop.get_monotonic_time();
      request_listings();
    }
    for (const OnlineDisk& disk : shard.cluster_disks.list_online_disks()) {
      runtime::TaskScope& task = disks_[disk.address].task;
      if (task.get_task_count() == 0 && is_pending(disk)) task.spawn(reconcile_disk(disk));
    }
  }
}

Task<void> FragmentReconciler::reconcile_disk(OnlineDisk disk) {
  DiskState& state = disks_[disk.address];
  const std::uint64_t request_count = request_count_;
  Result<void> status;
  if (state.listing_version != get_listing_version(disk)) {
    // The comparison cannot show the loss of a fragment that is not logged yet.
    if (committing_disks_.contains(disk.address)) co_return;
    if (active_listing_count_ == kMaxConcurrentListings) co_return;
    state.listing_version = get_listing_version(disk);
    ++active_listing_count_;
    status = co_await compare_files(disk.address);
    --active_listing_count_;
    if (status) state.listed_inventory_id = disk.inventory_id;
  }
  if (status) status = co_await delete_released_files(disk.address);
  if (status) {
    state.completed_request_count = request_count;
  } else {
    state.listing_version.reset();
  }
}

// A fragment below `watermark` that the catalog has at any later time was durable before the
// listing began. Any other may have been written since, so only a second listing decides.
Task<Result<void>> FragmentReconciler::compare_files(DiskAddress address) {
  const ChunkKey watermark = group_.catalog.get_watermark();
  const Result<std::vector<ChunkKey>> files = co_await list_files(address, watermark);
  if (!files) co_return files.error();

  std::vector<ChunkKey> unindexed_keys;
  std::vector<StripeTable::IndexEntry> undecided_entries;
  auto file = files->begin();
  for (ChunkKey first;;) {
    const auto entries = group_.stripes.list_fragments(address, first, kScanBatch);
    std::vector<StripeTable::IndexEntry> absent_entries;
    for (const StripeTable::IndexEntry& entry : entries) {
      while (file != files->end() && *file < entry.fragment) unindexed_keys.push_back(*file++);
      if (file != files->end() && *file == entry.fragment) {
        ++file;
      } else {
        (entry.fragment < watermark ? absent_entries : undecided_entries).push_back(entry);
      }
    }
    if (const auto status = co_await mark_fragments_absent(group_, std::move(absent_entries));
        !status) {
      co_return status;
    }
    if (entries.size() < kScanBatch) break;
    first = entries.back().fragment.get_successor();
    co_await runtime::sleep_for(group_.shard.loop, kScanPause);
  }
  unindexed_keys.insert(unindexed_keys.end(), file, files->end());
  if (!undecided_entries.empty()) {
    const Result<std::vector<ChunkKey>> later_files = co_await list_files(address, watermark);
    if (!later_files) co_return later_files.error();
    std::erase_if(undecided_entries, [&](const StripeTable::IndexEntry& entry) {
      return std::ranges::binary_search(*later_files, entry.fragment);
    });
    const auto status = co_await mark_fragments_absent(group_, std::move(undecided_entries));
    if (!status) co_return status;
  }

  disks_[address].retained_count = 0;
  for (std::size_t key_count = 0; const ChunkKey key : unindexed_keys) {
    if (const auto status = co_await handle_unindexed_file(address, key); !status) co_return status;
    if (++key_count % kScanBatch == 0) co_await runtime::sleep_for(group_.shard.loop, kScanPause);
  }
  co_return {};
}

Task<Result<std::vector<ChunkKey>>> FragmentReconciler::list_files(DiskAddress address,
                                                                   ChunkKey watermark) {
  std::vector<ChunkKey> keys;
  for (ChunkKey first;; first = keys.back().get_successor()) {
    proto::FragmentRequest operation;
    *operation.mutable_list()->mutable_first_fragment() = make_chunk_id(group_.id, first);
    const auto response = co_await call_disk_server(address, watermark, std::move(operation));
    if (!response) co_return response.error();
    const proto::ListFragmentsReply& page = response->list_fragments();
    std::ranges::transform(page.fragments(), std::back_inserter(keys), get_key);
    if (!page.is_truncated() || page.fragments().empty()) co_return keys;
  }
}

Task<Result<void>> FragmentReconciler::handle_unindexed_file(DiskAddress address, ChunkKey key) {
  if (const std::optional<ChunkKey> stripe = group_.stripes.find_fragment(address.server, key)) {
    // `disk add` gives a failed disk a new id, and keeps its files, including the corrupt ones.
    auto replacement = make_replacement(group_, {key, *stripe});
    if (!replacement || replacement->fragment().disk() == address.disk) co_return {};
    replacement->mutable_fragment()->set_disk(address.disk);
    proto::ChunkCommand command;
    *command.add_replaced_fragments() = std::move(*replacement);
    co_return co_await group_.leader.log_command(std::move(command));
  }
  // A forced recovery may have lost the entry of this file, and a later one may bring it back.
  const Term recovery_term = group_.replica.get_applied_membership().recovery_term();
  if (key.term < recovery_term &&
      group_.shard.cluster_map.coding().collectable_recovery_term() < recovery_term) {
    ++disks_[address].retained_count;
  } else if (!is_planted(PlantedBug::kFragmentNeverCollected)) {
    hit_probe<"coding.unlisted_fragment_found">();
    disks_[address].released_keys.try_emplace(key, group_.replica.get_applied_index());
  }
  co_return {};
}

Task<Result<void>> FragmentReconciler::delete_released_files(DiskAddress address) {
  auto& keys = disks_[address].released_keys;
  const ChunkKey watermark = group_.catalog.get_watermark();
  const auto has_decided_key = [&] {
    if (keys.empty()) return false;
    const auto [key, index] = *keys.begin();
    return (key < watermark || is_planted(PlantedBug::kFragmentDeletedAboveWatermark)) &&
           group_.replica.get_fully_replicated_index() >=
               std::min(index, group_.replica.get_applied_index());
  };
  while (has_decided_key()) {
    proto::FragmentRequest operation;
    auto& fragments = *operation.mutable_delete_files()->mutable_fragments();
    for (std::size_t key_count = 0; key_count < kDeletionBatch && has_decided_key(); ++key_count) {
      const ChunkKey key = keys.extract(keys.begin()).key();
      if (!group_.stripes.find_fragment(address.server, key)) {
        fragments.Add(make_chunk_id(group_.id, key));
      }
    }
    const auto response = co_await call_disk_server(address, watermark, std::move(operation));
    if (!response) co_return response.error();
  }
  co_return {};
}

Task<Result<proto::Response>> FragmentReconciler::call_disk_server(
    DiskAddress address, ChunkKey watermark, proto::FragmentRequest operation) const {
  operation.set_disk(address.disk);
  *operation.mutable_watermark() = make_chunk_id(group_.id, watermark);
  auto request = std::make_shared<proto::Request>();
  request->set_group(to_underlying(group_.id));
  *request->mutable_fragment() = std::move(operation);
  return group_.shard.call_server(address.server, std::move(request));
}

}  // namespace tetherfs::chunk
