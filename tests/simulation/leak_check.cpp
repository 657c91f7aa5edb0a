#include "simulation/leak_check.h"

#include <cstdint>
#include <map>

#include <fmt/core.h>

#include "metadata/state/entries/undo_ring.h"
#include "metadata/state/tables.h"

namespace tetherfs::simulation {

namespace {

// Above the tables of every kind of group.
constexpr std::uint8_t kTableCount = 16;

bool is_permanent(GroupId group, storage::RowKey row, std::string_view column,
                  std::string_view value) {
  if (row == metadata::kHeaderRow) return true;  // A chunk group has its header in the same row.
  if (!is_partition(group)) return false;
  if (row == metadata::kUndoRow) {
    return column < std::string_view(metadata::NumericColumn(metadata::UndoRing::kSlotCount));
  }
  if (row == metadata::kUsageRow) {  // fsck has checked that it counts only the root.
    return group == kRootPartition && value == metadata::make_column({0, 1});
  }
  const bool is_root_record =
      group == kRootPartition && column == metadata::kRecordColumn &&
      row == storage::RowKey{metadata::kObjectTable, to_underlying(kRootId)};
  return is_root_record || row == metadata::kFenceRow || row == metadata::kFencedTermRow ||
         row == metadata::kSerialRangeRow || row.table == metadata::kSessionTable;
}

std::string find_leaked_cells(ServerNode& node, GroupId group) {
  std::map<storage::RowKey, std::uint64_t> cell_counts;
  for (std::uint8_t table = 1; table < kTableCount; ++table) {
    node.get_server().get_store(group).scan_table(
        {table, 0}, {}, [&](std::uint64_t id, std::string_view column, std::string_view value) {
          if (!is_permanent(group, {table, id}, column, value)) ++cell_counts[{table, id}];
          return true;
        });
  }
  std::string text;
  for (const auto& [row, cell_count] : cell_counts) {
    text += fmt::format("{}: group {} has {} cells in table {}, row {}\n", node.get_address(),
                        to_underlying(group), cell_count, row.table, row.id);
  }
  return text;
}

}  // namespace

std::string find_leaks(Cluster& cluster) {
  std::string text;
  for (ServerNode& node : cluster.get_nodes()) {
    if (node.is_disabled()) continue;
    for (const std::string& name : node.list_chunk_files()) {
      text += fmt::format("{}: has the file {}\n", node.get_address(), name);
    }
    for (const proto::ReplicaStatus& status : node.get_server().get_replica_statuses()) {
      const GroupId group{status.group()};
      if (group != kControlGroup) text += find_leaked_cells(node, group);
    }
  }
  return text;
}

}  // namespace tetherfs::simulation
