#include "metadata/snapshots/changed_objects.h"

#include <algorithm>
#include <array>
#include <limits>
#include <memory>
#include <set>
#include <vector>

#include "base/acl.h"
#include "base/units.h"
#include "metadata/snapshots/snapshot_state.h"
#include "protocol/conversions.h"
#include "protocol/tree_snapshots.h"

namespace tetherfs::metadata {

namespace {

// These bound the time for which one request occupies the event loop.
constexpr std::size_t kMaxCellsPerRow = 1024;
constexpr int kMaxLinksPerRecord = 512;
constexpr std::size_t kMaxReplyBytes = 256 * kKibibyte;
constexpr std::size_t kPrefetchedCellsPerObject = 4;
constexpr std::uint64_t kNoEnd = std::numeric_limits<std::uint64_t>::max();

// All object numbers from some first one up to `end` that have a cell in the added rows.
struct NumberPage {
  void add_row(storage::RowStore& store, storage::RowKey row, std::uint64_t first_number) {
    std::size_t cell_count = 0;
    store.scan_row(row, NumericColumn(first_number),
                   [&](std::string_view column, std::string_view /*value*/) {
                     return add_number(read_big_endian(column), ++cell_count);
                   });
    numbers.erase(numbers.lower_bound(end), numbers.end());
  }

  void add_all_objects(SnapshotStore& snapshot, std::uint64_t first_number) {
    std::size_t cell_count = 0;
    snapshot.scan_table(
        {kObjectTable, first_number}, kRecordColumn,
        [&](std::uint64_t number, std::string_view /*column*/, std::string_view /*value*/) {
          return add_number(number, ++cell_count);
        });
  }

  // Returns whether a scan continues that has visited `cell_count` cells.
  bool add_number(std::uint64_t number, std::size_t cell_count) {
    if (number >= end) return false;
    numbers.insert(number);
    if (numbers.size() > protocol::kMaxSnapshotObjectBatch)
      end = numbers.extract(*numbers.rbegin()).value();
    if (cell_count < kMaxCellsPerRow) return true;
    end = std::min(end, number + 1);
    return false;
  }

  std::set<std::uint64_t> numbers;
  std::uint64_t end = kNoEnd;
};

std::vector<storage::RowKey> list_differing_rows(const EpochTable& epochs, std::size_t old_index,
                                                 std::size_t new_index) {
  std::vector rows{epochs.get_row(kLateStepTable, old_index),
                   epochs.get_row(kLateStepTable, new_index)};
  for (std::size_t index = std::min(old_index, new_index); index < std::max(old_index, new_index);
       ++index) {
    rows.push_back(epochs.get_row(kPreservedTable, index));
  }
  return rows;
}

void add_xattrs(const PartitionState& state, const Object& object,
                proto::SnapshotObjectRecord& record) {
  const auto add_xattr = [&](std::string_view name, std::string_view value) {
    proto::SnapshotObjectRecord::Xattr& xattr = *record.add_xattrs();
    xattr.mutable_name()->assign(name);
    xattr.mutable_value()->assign(value);
  };
  for (const std::string_view name : {kAccessAclName, kDefaultAclName}) {
    if (const auto value = get_acl_value(name, object, object.access_acl, object.default_acl))
      add_xattr(name, *value);
  }
  state.xattrs.visit(object.id, add_xattr);
}

// Returns the cursor of the links that remain, or an empty string.
std::string add_links(const PartitionState& state, const Object& object, std::string_view cursor,
                      proto::SnapshotObjectRecord& record) {
  if (cursor.empty() && !object.first_link.name.empty())
    encode(object.first_link, *record.add_links());
  std::string next_cursor;
  if (object.is_directory() || object.link_count <= 1) return next_cursor;
  state.store.scan_row(state.objects.get_row(object.id), std::max(cursor, kLinkPrefix),
                       [&](std::string_view column, std::string_view /*value*/) {
                         const auto link = parse_column(kLinkPrefix, column);
                         if (!link) return false;
                         if (record.links_size() == kMaxLinksPerRecord) {
                           next_cursor = column;
                           return false;
                         }
                         encode({ObjectId{link->number}, std::string(link->name)},
                                *record.add_links());
                         return true;
                       });
  return next_cursor;
}

}  // namespace

bool list_changed_objects(const PartitionState& state, std::optional<std::size_t> old_index,
                          std::size_t new_index, std::uint64_t first_number, bool may_prefetch,
                          proto::ListChangedObjectsReply& reply) {
  storage::RowStore& store = state.epochs.get_store();
  std::vector<storage::RowKey> rows;
  if (old_index) rows = list_differing_rows(state.epochs, *old_index, new_index);
  bool are_cached = true;
  if (may_prefetch) {
    for (const storage::RowKey row : rows)
      are_cached &= store.prefetch_cells(row, NumericColumn(first_number), kMaxCellsPerRow);
  }
  if (!are_cached) return false;
  NumberPage page;
  for (const storage::RowKey row : rows) page.add_row(store, row, first_number);
  std::array snapshots{SnapshotStore(state.epochs, old_index.value_or(new_index)),
                       SnapshotStore(state.epochs, new_index)};
  if (!old_index) page.add_all_objects(snapshots[1], first_number);

  if (may_prefetch) {
    for (const std::uint64_t number : page.numbers) {
      for (SnapshotStore& snapshot : snapshots)
        are_cached &= snapshot.prefetch_cells({kObjectTable, number}, kRecordColumn, 0);
    }
  }
  if (!are_cached) return false;
  std::set<std::uint64_t> ids;
  for (const std::uint64_t number : page.numbers) {
    for (SnapshotStore& snapshot : snapshots) {
      if (const auto record = snapshot.get({kObjectTable, number}, kRecordColumn))
        ids.insert(to_underlying(state.objects.parse_object(number, *record).id));
    }
  }
  reply.mutable_objects()->Add(ids.begin(), ids.end());
  reply.set_next_number(page.end == kNoEnd ? 0 : page.end);
  return true;
}

bool read_snapshot_objects(const PartitionState& state, std::size_t index,
                           const proto::ReadSnapshotObjectsRequest& request, bool may_prefetch,
                           proto::ReadSnapshotObjectsReply& reply) {
  const auto snapshot = std::make_unique<SnapshotState>(state, index);
  bool are_cached = true;
  if (may_prefetch) {
    for (const std::uint64_t id : request.objects()) {
      are_cached &= snapshot->store.prefetch_cells(state.objects.get_row(ObjectId{id}),
                                                   kRecordColumn, kPrefetchedCellsPerObject);
    }
  }
  if (!are_cached) return false;
  std::string_view link_cursor = request.link_cursor();
  std::size_t reply_bytes = 0;
  for (const std::uint64_t id : request.objects()) {
    proto::SnapshotObjectRecord& record = *reply.add_records();
    if (const Result<Object> object = snapshot->state.objects.find(ObjectId{id})) {
      protocol::encode(*object, *record.mutable_attributes());
      record.set_may_be_incomplete(object->has_writer_state());
      if (link_cursor.empty()) add_xattrs(snapshot->state, *object, record);
      reply.set_link_cursor(add_links(snapshot->state, *object, link_cursor, record));
    }
    link_cursor = {};
    reply_bytes += record.ByteSizeLong();
    if (!reply.link_cursor().empty() || reply_bytes >= kMaxReplyBytes) break;
  }
  return true;
}

}  // namespace tetherfs::metadata
