#include "metadata/trash/trash_collector.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/planted_bug.h"
#include "base/probe.h"
#include "protocol/key_scope.h"
#include "protocol/trash.h"
#include "runtime/timer.h"

namespace tetherfs::metadata {
namespace {

// A further hold extends an existing one, and so covers more entries than it needs.
constexpr std::size_t kMaxHoldsPerProject = 16;

}  // namespace

void TrashCollector::start() {
  term_.spawn(collect_periodically());
  term_.spawn(count_ticks());
  removal_verifier_.start();
}

void TrashCollector::hold_entries(const proto::Query& query) {
  const proto::ListTrashRequest& request = query.list_trash();
  if (!request.holds_entries() || is_planted(PlantedBug::kTrashHoldIgnored)) return;
  const runtime::MonotonicTime end_time = term_.shard.loop.get_monotonic_time() +
                                          protocol::get_trash_hold_period(term_.shard.cluster_map);
  auto policies = term_.state.trash.list_policies();
  for (const std::uint64_t project : request.skipped_projects()) policies.erase(project);
  for (const auto& [project, policy] : policies) {
    if (!protocol::is_in_scope(query.credentials(), project)) continue;
    Holds& holds = holds_[project];
    holds[protocol::decode_time(request.min_time())] = end_time;
    if (holds.size() <= kMaxHoldsPerProject) continue;
    holds.erase(std::prev(holds.end()));
    holds.rbegin()->second = end_time;
  }
}

// The trash of a removed project keeps its retention, so a control group that has lost a project
// in a forced recovery destroys nothing.
Task<Result<void>> TrashCollector::log_policies(
    const google::protobuf::RepeatedPtrField<proto::TrashPolicy>& policies) {
  auto stored_policies = term_.state.trash.list_policies();
  proto::PartitionCommand command;
  for (const proto::TrashPolicy& policy : policies) {
    const auto stored = stored_policies.extract(policy.project());
    const std::uint64_t stored_seconds = stored ? stored.mapped().retention.count() : 0;
    // A retention of 0 is stored too, to show a later leader that it knows the project.
    if (policy.retention_seconds() > stored_seconds ||
        ((!stored || policy.retention_seconds() < stored_seconds) && !policy.is_lower_bound())) {
      *command.mutable_set_trash_policies()->add_policies() = policy;
    }
  }
  removed_projects_.clear();
  for (const auto& [project, policy] : stored_policies) removed_projects_.insert(project);
  if (!command.has_set_trash_policies()) co_return {};
  if (const auto applied = co_await term_.propose(command); !applied) co_return applied.error();
  co_return {};
}

Task<void> TrashCollector::collect_periodically() {
  const runtime::Duration interval = term_.shard.get_collection_interval();
  const std::size_t passes_per_hold =
      protocol::get_trash_hold_period(term_.shard.cluster_map) / interval + 1;
  while (true) {
    co_await runtime::sleep_for(term_.shard.loop, interval);
    wall_times_.push_back(term_.shard.clock.get_wall_time());
    has_waited_for_holds_ = wall_times_.size() > passes_per_hold;
    if (has_waited_for_holds_) wall_times_.pop_front();
    if (!term_.state.store.prefetch_cells(kTrashPolicyRow, {}, protocol::kMaxProjectCount)) {
      co_await term_.state.store.wait_for_prefetches();
    }
    std::optional<Timestamp> oldest_time;
    for (const auto& [project, policy] : term_.state.trash.list_policies()) {
      const auto time = co_await collect_project(project);
      if (time) oldest_time = std::min(oldest_time.value_or(*time), *time);
    }
    oldest_time_ = oldest_time;
  }
}

Task<void> TrashCollector::count_ticks() {
  const proto::ClusterMap& map = term_.shard.cluster_map;
  while (true) {
    co_await runtime::sleep_for(term_.shard.loop, protocol::get_trash_hold_period(map));
    if (!oldest_time_) continue;
    proto::PartitionCommand command;
    command.mutable_count_trash_tick();
    std::ignore = co_await term_.propose(command);
  }
}

Task<std::optional<Timestamp>> TrashCollector::collect_project(std::uint64_t project) {
  const PartitionState& state = term_.state;
  for (TrashKey first_key{project};;) {
    if (!state.trash.prefetch_index(first_key, 1)) co_await state.store.wait_for_prefetches();
    const auto oldest = state.trash.list_entries(first_key, Timestamp::max(), 1);
    if (oldest.empty()) break;
    first_key = oldest.front().key;
    if (!co_await expire_batch(first_key)) co_return first_key.removal_time;
  }
  // Its remaining objects are removed into its trash until they are retagged.
  if (removed_projects_.contains(project) && !state.usage.has_objects(project)) {
    proto::PartitionCommand command;
    command.mutable_set_trash_policies()->add_removed_projects(project);
    std::ignore = co_await term_.propose(command);
  }
  co_return std::nullopt;
}

Task<bool> TrashCollector::expire_batch(TrashKey first_key) {
  const PartitionState& state = term_.state;
  const auto compute_max_time = [&] {
    const Timestamp time = std::max(compute_expiry_time(first_key.project), get_eviction_time());
    const Timestamp unheld_time = compute_unheld_time(first_key.project);
    if (has_waited_for_holds_ && unheld_time < time) hit_probe<"trash.expiry_held">();
    return std::min(time, unheld_time);
  };
  if (first_key.removal_time > compute_max_time()) co_return false;
  if (!state.trash.prefetch_index(first_key, protocol::kMaxTrashBatch))
    co_await state.store.wait_for_prefetches();
  bool are_cached = true;
  for (const auto& item :
       state.trash.list_entries(first_key, compute_max_time(), protocol::kMaxTrashBatch)) {
    are_cached &= state.trash.prefetch_entry(item.key);
  }
  if (!are_cached) co_await state.store.wait_for_prefetches();

  // A hold may have arrived meanwhile.
  const Timestamp expiry_time = compute_expiry_time(first_key.project);
  proto::PartitionCommand command;
  std::uint64_t expired_count = 0;
  for (const auto& [key, is_directory] :
       state.trash.list_entries(first_key, compute_max_time(), protocol::kMaxTrashBatch)) {
    const bool has_expired = key.removal_time <= expiry_time && has_ticks_of_retention(key);
    if (!has_expired && key.removal_time > get_eviction_time()) break;
    expired_count += has_expired ? 1 : 0;
    *command.mutable_expire_trash()->add_keys() = encode(key);
  }
  const std::uint64_t key_count = command.expire_trash().keys_size();
  if (key_count == 0 || !co_await term_.propose(command)) co_return false;
  term_.shard.counters.trash_entries_expired += expired_count;
  term_.shard.counters.trash_entries_evicted += key_count - expired_count;
  co_return true;
}

Timestamp TrashCollector::compute_expiry_time(std::uint64_t project) const {
  const auto policy = term_.state.trash.find_policy(project);
  if (!policy || !has_waited_for_holds_) return Timestamp::min();
  // For an entry without a tick: a clock that has jumped ahead is corrected within a hold period.
  return std::ranges::min(wall_times_) - policy->retention;
}

Timestamp TrashCollector::compute_unheld_time(std::uint64_t project) {
  if (!has_waited_for_holds_) return Timestamp::min();
  const auto holds = holds_.find(project);
  if (holds == holds_.end()) return Timestamp::max();
  const runtime::MonotonicTime now = term_.shard.loop.get_monotonic_time();
  std::erase_if(holds->second, [&](const auto& hold) { return hold.second < now; });
  if (holds->second.empty()) return Timestamp::max();
  return std::max(holds->second.begin()->first, Timestamp()) - Timestamp::duration(1);
}

// The first tick after an entry may follow it at once.
bool TrashCollector::has_ticks_of_retention(const TrashKey& key) const {
  const PartitionState& state = term_.state;
  const auto record = state.trash.find_entry(key);
  const auto retention =
      state.trash.find_policy(key.project).value_or(TrashTable::Policy()).retention;
  if (!record || !record->has_tick_count() || retention.count() == 0) return true;
  const auto tick_count =
      static_cast<std::int64_t>(state.header->trash_tick_count() - record->tick_count());
  return (tick_count - 1) * protocol::get_trash_hold_period(term_.shard.cluster_map) >= retention;
}

}  // namespace tetherfs::metadata
