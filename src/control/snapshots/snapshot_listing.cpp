#include "control/snapshots/snapshot_listing.h"

#include <map>
#include <utility>

#include <fmt/format.h>

#include "control/snapshots/snapshot_catalog.h"
#include "protocol/tree_snapshots.h"

namespace tetherfs::control {

namespace {

using proto::TreeSnapshot;

bool is_damaged(const TreeSnapshot& snapshot, const PartitionEpochs::Replies& statuses) {
  if (snapshot.partition_count() > statuses.size()) return true;
  for (std::uint32_t partition = 0; partition < snapshot.partition_count(); ++partition) {
    if (statuses[partition] && !has_intact_snapshot(*statuses[partition], snapshot.id()))
      return true;
  }
  return false;
}

}  // namespace

proto::TreeSnapshotReply list_ready_snapshots(const proto::TreeSnapshotCatalog& catalog) {
  proto::TreeSnapshotReply reply;
  for (const TreeSnapshot& snapshot : catalog.snapshots()) {
    if (snapshot.state() == TreeSnapshot::READY)
      *reply.mutable_catalog()->add_snapshots() = snapshot;
  }
  return reply;
}

proto::TreeSnapshotReply list_all_snapshots(const proto::TreeSnapshotCatalog& earlier_catalog,
                                            const PartitionEpochs::Replies& statuses,
                                            const proto::TreeSnapshotCatalog& catalog) {
  std::map<std::uint64_t, TreeSnapshot> snapshots;
  for (const TreeSnapshot& snapshot : catalog.snapshots()) {
    TreeSnapshot& listed = snapshots[snapshot.id()] = snapshot;
    const TreeSnapshot* earlier = protocol::find_tree_snapshot(earlier_catalog, snapshot.id());
    if (snapshot.state() == TreeSnapshot::READY && earlier != nullptr &&
        earlier->state() == TreeSnapshot::READY && is_damaged(snapshot, statuses)) {
      listed.set_state(TreeSnapshot::DAMAGED);
    }
  }
  const auto was_listed = [&](std::uint64_t id) {
    return protocol::find_tree_snapshot(earlier_catalog, id) != nullptr ||
           (id > earlier_catalog.last_id() && id <= catalog.last_id());
  };
  proto::TreeSnapshotReply reply;
  for (std::uint32_t partition = 0; partition < statuses.size(); ++partition) {
    if (!statuses[partition]) {
      reply.add_unavailable_partitions(partition);
      continue;
    }
    for (const proto::EpochRecord& epoch : statuses[partition]->epochs()) {
      if (!snapshots.contains(epoch.id())) {
        if (epoch.is_deleted() || was_listed(epoch.id())) continue;
        TreeSnapshot& unlisted = snapshots[epoch.id()];
        unlisted.set_id(epoch.id());
        unlisted.set_name(fmt::format("{}{}", kUnlistedSnapshotPrefix, epoch.id()));
        unlisted.set_state(TreeSnapshot::UNLISTED);
      }
      proto::TreeSnapshotUsage& usage = *snapshots[epoch.id()].mutable_usage();
      usage.set_metadata_bytes(usage.metadata_bytes() + epoch.usage().metadata_bytes());
      usage.set_chunk_bytes(usage.chunk_bytes() + epoch.usage().chunk_bytes());
    }
  }
  for (auto& [id, snapshot] : snapshots)
    *reply.mutable_catalog()->add_snapshots() = std::move(snapshot);
  *reply.mutable_catalog()->mutable_schedules() = catalog.schedules();
  return reply;
}

}  // namespace tetherfs::control
