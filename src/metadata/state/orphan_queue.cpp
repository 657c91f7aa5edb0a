#include "metadata/state/orphan_queue.h"

#include "base/probe.h"

namespace tetherfs::metadata {

void OrphanQueue::push(Item item) {
  store_.put(kOrphanRow, NumericColumn(item.index, to_underlying(item.object)), {});
}

std::vector<OrphanQueue::Item> OrphanQueue::list(Item after, LogIndex max_index,
                                                 std::size_t max_count) const {
  std::vector<Item> items;
  store_.scan_row(kOrphanRow, make_column({after.index, to_underlying(after.object) + 1}),
                  [&](std::string_view column, std::string_view /*value*/) {
                    const LogIndex index = read_big_endian(column);
                    if (index > max_index) return false;
                    items.push_back({index, ObjectId{get_column_number(column, 1)}});
                    return items.size() < max_count;
                  });
  return items;
}

void OrphanQueue::collect(const proto::CollectOrphansCommand& command, LogIndex index) {
  for (const auto& orphan : command.orphans()) {
    const NumericColumn column(orphan.queue_index(), orphan.object());
    if (!store_.get(kOrphanRow, column)) continue;
    store_.erase(kOrphanRow, column);
    if (orphan.is_open()) {
      hit_probe<"orphan.retained_by_report">();
      push({index, ObjectId{orphan.object()}});
    } else {
      writers_.remove_from_index(ObjectId{orphan.object()});
      trims_.delete_object(ObjectId{orphan.object()}, index);
    }
  }
}

}  // namespace tetherfs::metadata
