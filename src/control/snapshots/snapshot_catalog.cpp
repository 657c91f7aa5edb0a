#include "control/snapshots/snapshot_catalog.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "base/escape.h"
#include "protocol/features.h"
#include "protocol/tree_snapshots.h"

namespace tetherfs::control {

namespace {

using proto::TreeSnapshot;
using proto::TreeSnapshotCatalog;
using proto::TreeSnapshotReply;
using proto::TreeSnapshotSchedule;

// Includes the snapshots that are being deleted. Each has a slot.
constexpr int kMaxRecordCount = 2 * protocol::kMaxTreeSnapshotCount;
// For a hyphen and a 64-bit number.
constexpr std::size_t kMaxSuffixBytes = 21;

std::string quote_name(std::string_view name) { return fmt::format("\"{}\"", escape_name(name)); }

template <typename Items, typename Predicate>
void erase_items(Items& items, const Predicate& predicate) {
  items.erase(std::remove_if(items.begin(), items.end(), predicate), items.end());
}

TreeSnapshot* find_mutable_snapshot(TreeSnapshotCatalog& catalog, std::uint64_t id) {
  auto& snapshots = *catalog.mutable_snapshots();
  const auto snapshot = std::ranges::find(snapshots, id, &TreeSnapshot::id);
  return snapshot == snapshots.end() ? nullptr : &*snapshot;
}

TreeSnapshotSchedule* find_schedule(TreeSnapshotCatalog& catalog, const std::string& name) {
  auto& schedules = *catalog.mutable_schedules();
  const auto schedule = std::ranges::find(schedules, name, &TreeSnapshotSchedule::name);
  return schedule == schedules.end() ? nullptr : &*schedule;
}

// Returns N if `snapshot_name` is `schedule_name`, a hyphen and N. Otherwise returns 0.
std::uint64_t parse_scheduled_number(std::string_view snapshot_name,
                                     const std::string& schedule_name) {
  const std::string prefix = schedule_name + "-";
  std::uint32_t number = 0;
  const bool has_number =
      snapshot_name.starts_with(prefix) &&
      absl::SimpleAtoi(std::string(snapshot_name.substr(prefix.size())), &number);
  return has_number ? number : 0;
}

TreeSnapshotReply check_name(std::string_view name, std::size_t max_bytes) {
  if (name.empty() || name.size() > max_bytes) {
    return make_refusal(
        fmt::format("the name has {} bytes; it must have 1 to {}", name.size(), max_bytes));
  }
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) ||
           std::string_view("._-+:").find(character) != std::string_view::npos;
  };
  if (!absl::ascii_isalnum(name.front()) || !std::ranges::all_of(name, is_allowed)) {
    return make_refusal(fmt::format(
        "the name {} is invalid: it must start with a letter or a digit, and may also contain "
        ". _ - + :",
        quote_name(name)));
  }
  if (fmt::format("{}-", name).starts_with(kUnlistedSnapshotPrefix)) {
    return make_refusal(fmt::format("the name {} is reserved", quote_name(name)));
  }
  return {};
}

TreeSnapshotReply begin_attempt(const TreeSnapshot& request, const proto::ClusterMap& map,
                                TreeSnapshotCatalog& catalog) {
  TreeSnapshotReply reply = check_creation(catalog, map, request.name());
  if (!reply.refusal().empty()) return reply;
  if (request.id() <= catalog.last_id()) {
    return make_refusal("another attempt has used the snapshot id", /*is_transient=*/true);
  }
  // Slots rotate, so that an inode number rarely repeats.
  do {
    catalog.set_last_slot((catalog.last_slot() + 1) % protocol::kTreeSnapshotSlotCount);
  } while (std::ranges::count(catalog.snapshots(), catalog.last_slot(), &TreeSnapshot::slot) > 0);
  catalog.set_last_id(request.id());
  TreeSnapshot& snapshot = *catalog.add_snapshots() = request;
  snapshot.set_state(TreeSnapshot::PENDING);
  snapshot.set_slot(catalog.last_slot());
  if (find_schedule(catalog, snapshot.schedule()) == nullptr) snapshot.clear_schedule();
  return {};
}

void advance_schedule(const TreeSnapshot& created, TreeSnapshotCatalog& catalog) {
  TreeSnapshotSchedule* schedule = find_schedule(catalog, created.schedule());
  if (schedule == nullptr) return;
  schedule->set_remaining_milliseconds(schedule->interval_milliseconds());
  schedule->set_last_number(
      std::max(schedule->last_number(), parse_scheduled_number(created.name(), schedule->name())));
  std::uint32_t kept_count = 0;
  for (TreeSnapshot& snapshot : std::views::reverse(*catalog.mutable_snapshots())) {
    if (snapshot.schedule() != schedule->name() || snapshot.state() != TreeSnapshot::READY ||
        snapshot.pin_time() != 0) {
      continue;
    }
    if (++kept_count > schedule->keep_count()) snapshot.set_state(TreeSnapshot::DELETING);
  }
}

TreeSnapshotReply finish_attempt(const proto::TreeSnapshotCommand::Finish& finish,
                                 const proto::ClusterMap& map, TreeSnapshotCatalog& catalog) {
  TreeSnapshot* snapshot = find_mutable_snapshot(catalog, finish.id());
  if (snapshot == nullptr) {
    return make_refusal("a deletion or a recovery of the control group has ended the attempt",
                        /*is_transient=*/true);
  }
  if (snapshot->state() != TreeSnapshot::PENDING)
    return make_refusal("the snapshot was deleted during its creation");
  snapshot->set_state(TreeSnapshot::DELETING);
  if (!finish.has_succeeded()) return {};
  // The snapshot could name an object of a partition that has no cut.
  if (std::cmp_not_equal(snapshot->partition_count(), map.partitions_size()) ||
      map.awaits_tree_repair()) {
    return make_refusal("the partitions have changed during the cut", /*is_transient=*/true);
  }
  snapshot->set_state(TreeSnapshot::READY);
  snapshot->set_max_hold_microseconds(finish.max_hold_microseconds());
  advance_schedule(*snapshot, catalog);
  return {};
}

TreeSnapshotReply remove_snapshot(const proto::DeleteTreeSnapshot& request,
                                  TreeSnapshotCatalog& catalog) {
  if (TreeSnapshot* snapshot = find_mutable_snapshot(catalog, request.id())) {
    if (snapshot->pin_time() != 0 && !request.is_forced()) {
      return make_refusal(fmt::format("snapshot {} is pinned; add --force to delete it",
                                      quote_name(snapshot->name())));
    }
    snapshot->set_state(TreeSnapshot::DELETING);
    return {};
  }
  // An earlier execution of the request has deleted it, or it is unlisted.
  if (!request.name().starts_with(kUnlistedSnapshotPrefix)) return {};
  if (!request.is_forced()) {
    return make_refusal(fmt::format(
        "snapshot {} may be one that a forced recovery has removed from the list; add --force to "
        "delete it",
        quote_name(request.name())));
  }
  if (catalog.snapshots_size() >= kMaxRecordCount) {
    return make_refusal("earlier deletions have not finished", /*is_transient=*/true);
  }
  TreeSnapshot& snapshot = *catalog.add_snapshots();
  snapshot.set_id(request.id());
  snapshot.set_name(request.name());
  snapshot.set_state(TreeSnapshot::DELETING);
  catalog.set_last_id(std::max(catalog.last_id(), request.id()));
  std::ranges::sort(*catalog.mutable_snapshots(), {}, &TreeSnapshot::id);
  return {};
}

TreeSnapshotReply check_schedule(const TreeSnapshotSchedule& request,
                                 const TreeSnapshotCatalog& catalog) {
  if (std::cmp_less(request.interval_milliseconds(), protocol::kMinTreeSnapshotInterval.count()) ||
      std::cmp_greater(request.interval_milliseconds(),
                       protocol::kMaxTreeSnapshotInterval.count())) {
    return make_refusal("the interval must be between 1s and 3650d");
  }
  if (request.keep_count() == 0) return make_refusal("a schedule must keep at least 1 snapshot");
  std::uint64_t keep_count = request.keep_count();
  for (const TreeSnapshotSchedule& other : catalog.schedules()) {
    if (other.name() != request.name()) keep_count += other.keep_count();
  }
  // A schedule creates a snapshot before it deletes one.
  if (keep_count >= protocol::kMaxTreeSnapshotCount) {
    return make_refusal(fmt::format("the schedules would keep {} snapshots; the maximum is {}",
                                    keep_count, protocol::kMaxTreeSnapshotCount - 1));
  }
  return check_name(request.name(), protocol::kMaxTreeSnapshotNameBytes - kMaxSuffixBytes);
}

TreeSnapshotReply set_schedule(const TreeSnapshotSchedule& request, TreeSnapshotCatalog& catalog) {
  if (request.interval_milliseconds() == 0) {
    erase_items(*catalog.mutable_schedules(),
                [&](const auto& schedule) { return schedule.name() == request.name(); });
    // A later schedule of that name must not delete them.
    for (TreeSnapshot& snapshot : *catalog.mutable_snapshots()) {
      if (snapshot.schedule() == request.name()) snapshot.clear_schedule();
    }
    return {};
  }
  TreeSnapshotReply reply = check_schedule(request, catalog);
  if (!reply.refusal().empty()) return reply;
  TreeSnapshotSchedule* schedule = find_schedule(catalog, request.name());
  if (schedule == nullptr) {
    schedule = catalog.add_schedules();
    for (const TreeSnapshot& snapshot : catalog.snapshots()) {
      if (snapshot.request_id() != 0) continue;  // A user has named it.
      schedule->set_last_number(std::max(schedule->last_number(),
                                         parse_scheduled_number(snapshot.name(), request.name())));
    }
  }
  schedule->set_name(request.name());
  schedule->set_interval_milliseconds(request.interval_milliseconds());
  schedule->set_keep_count(request.keep_count());
  schedule->set_remaining_milliseconds(
      std::min(schedule->remaining_milliseconds(), request.interval_milliseconds()));
  return {};
}

}  // namespace

TreeSnapshotReply make_refusal(std::string reason, bool is_transient) {
  TreeSnapshotReply reply;
  reply.set_refusal(std::move(reason));
  reply.set_is_refusal_transient(is_transient);
  return reply;
}

TreeSnapshotReply check_creation(const TreeSnapshotCatalog& catalog, const proto::ClusterMap& map,
                                 std::string_view name) {
  TreeSnapshotReply reply = check_name(name, protocol::kMaxTreeSnapshotNameBytes);
  if (!reply.refusal().empty()) return reply;
  if (const TreeSnapshot* other = protocol::find_tree_snapshot(catalog, name)) {
    return make_refusal(fmt::format("snapshot {} exists", quote_name(name)),
                        /*is_transient=*/other->state() == TreeSnapshot::PENDING);
  }
  if (std::cmp_greater_equal(
          std::ranges::count(catalog.snapshots(), TreeSnapshot::READY, &TreeSnapshot::state),
          protocol::kMaxTreeSnapshotCount)) {
    return make_refusal(fmt::format("the maximum of {} snapshots exists; delete one first",
                                    protocol::kMaxTreeSnapshotCount));
  }
  if (map.awaits_tree_repair()) {
    return make_refusal("a forced recovery has not repaired the tree yet", /*is_transient=*/true);
  }
  if (catalog.snapshots_size() >= kMaxRecordCount ||
      std::ranges::count(catalog.snapshots(), TreeSnapshot::PENDING, &TreeSnapshot::state) > 0) {
    return make_refusal("earlier attempts or deletions have not finished", /*is_transient=*/true);
  }
  return {};
}

std::string make_scheduled_name(const TreeSnapshotCatalog& catalog,
                                const TreeSnapshotSchedule& schedule) {
  for (std::uint64_t number = schedule.last_number() + 1;; ++number) {
    std::string name = fmt::format("{}-{}", schedule.name(), number);
    const TreeSnapshot* other = protocol::find_tree_snapshot(catalog, name);
    if (other == nullptr || other->state() == TreeSnapshot::PENDING) return name;
  }
}

TreeSnapshotReply apply_snapshot_command(const proto::TreeSnapshotCommand& command,
                                         const proto::ClusterMap& map,
                                         TreeSnapshotCatalog& catalog) {
  switch (command.operation_case()) {
    case proto::TreeSnapshotCommand::kBegin:
      return begin_attempt(command.begin(), map, catalog);
    case proto::TreeSnapshotCommand::kFinish:
      return finish_attempt(command.finish(), map, catalog);
    case proto::TreeSnapshotCommand::kRemove:
      return remove_snapshot(command.remove(), catalog);
    case proto::TreeSnapshotCommand::kSetSchedule:
      return set_schedule(command.set_schedule(), catalog);
    case proto::TreeSnapshotCommand::kForget:
      erase_items(*catalog.mutable_snapshots(),
                  [&](const TreeSnapshot& snapshot) { return snapshot.id() == command.forget(); });
      return {};
    case proto::TreeSnapshotCommand::kElapsedMilliseconds:
      for (TreeSnapshotSchedule& schedule : *catalog.mutable_schedules()) {
        const std::uint64_t remaining = schedule.remaining_milliseconds();
        schedule.set_remaining_milliseconds(remaining -
                                            std::min(remaining, command.elapsed_milliseconds()));
      }
      return {};
    default:
      return make_refusal("the operation is not supported");
  }
}

void forget_pending_snapshots(TreeSnapshotCatalog& catalog) {
  erase_items(*catalog.mutable_snapshots(), [](const TreeSnapshot& snapshot) {
    return snapshot.state() == TreeSnapshot::PENDING;
  });
}

}  // namespace tetherfs::control
