#include "metadata/leader/orphan_collector.h"

#include <utility>

#include "base/planted_bug.h"
#include "metadata/trash/removal_verification.h"
#include "runtime/timer.h"
#include "runtime/when_all.h"

namespace tetherfs::metadata {
namespace {

constexpr int kPeriodsPerGracePeriod = 4;  // The periods of OpenObjects.

Task<void> erase_if_available(ShardContext& shard, GroupId partition,
                              std::set<GroupId>& partitions) {
  if (shard.partition_monitor.is_unavailable(partition)) co_return;
  proto::Request request = make_request(partition);
  request.mutable_get_load();
  const auto response =
      co_await shard.partition_monitor.call_partition(std::move(request), shard.make_deadline());
  if (!response.has_error(Error::kUnavailable)) partitions.erase(partition);
}

}  // namespace

OrphanCollector::OrphanCollector(LeaderTerm& term, TreePurger::MutationHandler handle_mutation)
    : term_(term),
      grace_period_(term.shard.get_orphan_grace_period()),
      tree_purger_(term, std::move(handle_mutation)) {}

void OrphanCollector::start() {
  term_.spawn(inherited_orphans_.load_cohort());
  term_.spawn(collect_periodically());
}

Task<Result<proto::ReportOpenReply>> OrphanCollector::handle_report(
    const proto::ReportOpenRequest& request) {
  proto::ReportOpenReply reply;
  if (is_planted(PlantedBug::kOpenReportIgnored)) {
    reply.set_is_stored(true);
    co_return reply;
  }
  if (inherited_orphans_.is_loading()) co_return Error::kOverloaded;
  // The requeuing comes first, so that a later report can rely on its base.
  if (const auto status = co_await inherited_orphans_.requeue_reported(request); !status) {
    co_return status.error();
  }
  reply.set_is_stored(open_objects_.apply_report(request));
  co_return reply;
}

Task<void> OrphanCollector::collect_periodically() {
  runtime::EventLoop& loop = term_.shard.loop;
  const runtime::Duration interval = term_.shard.get_collection_interval();
  const runtime::Duration period = grace_period_ / kPeriodsPerGracePeriod;
  const runtime::Duration timeout = OpenObjects::kProtectedPeriodCount * period;
  // The sum of the intervals slept. Unlike the clock, it does not advance while this process is
  // paused and therefore deaf to reports.
  runtime::Duration elapsed{};
  runtime::Duration period_start{};
  while (true) {
    checkpoints_.push_back({elapsed, term_.get_applied_index()});
    co_await runtime::sleep_for(loop, interval);
    elapsed += interval;
    for (; elapsed - period_start >= period; period_start += period) open_objects_.start_period();
    if (const auto max_index = co_await inherited_orphans_.add_waited_time(interval, timeout);
        max_index && co_await collect_up_to(*max_index)) {
      inherited_orphans_.clear_cohort();
    }
    if (elapsed - checkpoints_.front().time >= timeout) {
      co_await collect_up_to(checkpoints_.front().applied_index);
      checkpoints_.pop_front();
    }
  }
}

Task<std::set<GroupId>> OrphanCollector::find_suspect_partitions(
    const std::vector<OrphanQueue::Item>& items) {
  ShardContext& shard = term_.shard;
  std::set<GroupId> partitions;
  for (const OrphanQueue::Item& item : items) {
    if (item.replacement != ObjectId{}) partitions.insert(get_partition(item.replacement));
  }
  if (partitions.empty()) co_return partitions;
  std::set<GroupId> suspects = partitions;
  std::vector<Task<void>> probes;
  probes.reserve(partitions.size());
  for (const GroupId partition : partitions)
    probes.push_back(erase_if_available(shard, partition, suspects));
  co_await runtime::when_all(shard.loop, std::move(probes));
  // Every running server has this flag before a recovered partition answers.
  co_return shard.cluster_map.awaits_tree_repair() ? partitions : suspects;
}

Task<bool> OrphanCollector::collect_up_to(LogIndex max_index) {
  if (!co_await verify_removals(term_, max_index)) co_return false;
  // An item with has_other_links keeps its index while it is retained, so a later call lists it
  // again.
  // Its file may have become an orphan since, and must not be freed either.
  std::set<ObjectId> retained_files;
  for (OrphanQueue::Item last_item = last_collected_;;) {
    const auto items = term_.state.orphans.list(last_item, max_index, kMaxOrphansPerCommand);
    if (items.empty()) co_return true;
    const std::set<GroupId> suspect_partitions = co_await find_suspect_partitions(items);
    bool are_cached = true;
    for (const OrphanQueue::Item& item : items) {
      are_cached &= term_.state.store.prefetch_cells(term_.state.objects.get_row(item.object),
                                                     kRecordColumn, /*cell_count=*/0);
    }
    if (!are_cached) co_await term_.state.store.wait_for_prefetches();
    proto::PartitionCommand command;
    std::uint64_t freed_count = 0;
    for (const OrphanQueue::Item& item : items) {
      const bool is_suspect = item.replacement != ObjectId{} &&
                              suspect_partitions.contains(get_partition(item.replacement));
      if (item.has_other_links && is_suspect) {
        retained_files.insert(item.object);
        continue;
      }
      auto& orphan = *command.mutable_collect_orphans()->add_orphans();
      orphan.set_queue_index(item.index);
      orphan.set_object(to_underlying(item.object));
      if (item.has_other_links) continue;
      orphan.set_is_open(tree_purger_.start_purge(item.object) ||
                         open_objects_.is_protected(orphan.object()) || is_suspect ||
                         retained_files.contains(item.object));
      if (orphan.is_open()) {
        orphan.set_is_in_use(open_objects_.is_in_use(orphan.object()));
      } else {
        ++freed_count;
      }
    }
    if (command.has_collect_orphans() && !co_await term_.propose(command)) co_return false;
    last_item = items.back();
    if (retained_files.empty()) last_collected_ = last_item;
    term_.shard.counters.orphans_collected += freed_count;
  }
}

}  // namespace tetherfs::metadata
