#include <limits>

#include "base/namespace_limits.h"
#include "metadata/operations/acls.h"
#include "metadata/operations/queries.h"
#include "metadata/projects/retag_steps.h"
#include "metadata/state/serial_ranges.h"
#include "metadata/trash/trash_check.h"
#include "protocol/conversions.h"

namespace tetherfs::metadata {
namespace {

// In a cursor, in place of an object number.
constexpr std::uint64_t kTrashIndexNumber = std::uint64_t{1} << kMaxObjectNumberBits;

using ObjectSet = absl::flat_hash_set<std::uint64_t>;

// Adds the cells of the object table, in order, to a page.
class PageBuilder {
 public:
  PageBuilder(const PartitionState& state, proto::ScanReply& page,
              const ObjectSet* selected_objects)
      : state_(state), page_(page), selected_objects_(selected_objects) {}

  // For a page that starts within the row `number`.
  void resume_row(std::uint64_t number) {
    if (const auto record = state_.store.get({kObjectTable, number}, kRecordColumn)) {
      owner_ = state_.objects.parse_object(number, *record);
    }
  }

  void add_cell(std::uint64_t number, std::string_view column, std::string_view value) {
    if (column == kRecordColumn) {
      owner_ = state_.objects.parse_object(number, value);
    } else if (owner_.id == ObjectId{} || state_.objects.get_row(owner_.id).id != number) {
      // A row without a record is corrupt. Its cells get an owner that fsck will not find.
      owner_ = {};
      owner_.id = make_object_id(state_.partition, number);
    }
    const bool is_owner_selected = is_selected(to_underlying(owner_.id));
    if (owner_.is_deleted || (!is_owner_selected && !column.starts_with(kEntryPrefix))) return;

    if (column == kRecordColumn) {
      add_object();
    } else if (const auto entry = parse_column(kEntryPrefix, column)) {
      auto& item = *page_.add_entries();
      item.set_directory(to_underlying(owner_.id));
      decode_entry_cell(*entry, value, *item.mutable_entry());
      if (!is_owner_selected && !is_selected(item.entry().id()))
        page_.mutable_entries()->RemoveLast();
    } else if (const auto link = parse_column(kLinkPrefix, column)) {
      add_link({ObjectId{link->number}, std::string(link->name)});
    } else if (column.starts_with(kExtentPrefix)) {
      add_extent(parse_record<proto::ExtentRecord>(value));
    } else if (column == kLossColumn || column.starts_with(kAbandonedPrefix) ||
               column.starts_with(kRegistrationPrefix) || column.starts_with(kWriterFencePrefix) ||
               column.starts_with(kFailureMarkPrefix)) {
      add_writer_file();
    } else if (column.starts_with(kTrashPrefix)) {
      trash_check_.add_entry(owner_, column);
    } else if (column.starts_with(kChunkUsePrefix)) {
      add_chunk_use(column, parse_record<proto::ChunkUseRecord>(value));
    }
  }

  // Call after the last cell. Registrations leave the change time, by which fsck recognizes
  // concurrent changes, so each file is checked here at one log index.
  void check_writers() {
    for (const Object& file : writer_files_) {
      if (!state_.writers.is_consistent(file)) page_.add_writer_mismatches(to_underlying(file.id));
    }
  }

  void check_trash() { trash_check_.check_cells(); }

 private:
  [[nodiscard]] bool is_selected(std::uint64_t id) const {
    return selected_objects_ == nullptr || selected_objects_->contains(id);
  }

  void add_writer_file() {
    if (writer_files_.empty() || writer_files_.back().id != owner_.id)
      writer_files_.push_back(owner_);
  }

  void add_object() {
    trash_check_.add_object(owner_);
    if (!are_acls_valid(owner_)) page_.add_invalid_acls(to_underlying(owner_.id));
    if (!state_.orphans.is_consistent(owner_))
      page_.add_orphan_queue_mismatches(to_underlying(owner_.id));
    if (owner_.has_writer_state() || state_.writers.get_indexed_files().contains(owner_.id)) {
      add_writer_file();
    }
    if (!owner_.is_orphan() && (owner_.has_lost_write || owner_.abandoned_count != 0)) {
      page_.set_incomplete_file_count(page_.incomplete_file_count() + 1);
    }
    auto& item = *page_.add_objects();
    protocol::encode(owner_, *item.mutable_attributes());
    item.set_has_dead_extents(owner_.has_dead_extents);
    *item.mutable_project_tag() = make_project_tag(state_, owner_);
    if (!owner_.first_link.name.empty()) add_link(owner_.first_link);
  }

  void add_extent(proto::ExtentRecord record) {
    proto::Extent& extent = *record.mutable_extent();
    if (extent.has_data()) extent.set_data("");
    auto& item = *page_.add_extents();
    item.set_object(to_underlying(owner_.id));
    *item.mutable_extent() = std::move(extent);
    item.set_version(record.version());
  }

  void add_chunk_use(std::string_view column, const proto::ChunkUseRecord& record) {
    auto& item = *page_.add_chunk_uses();
    item.set_object(to_underlying(owner_.id));
    *item.mutable_chunk() = parse_use_column(column);
    item.set_referenced_bytes(record.referenced_bytes());
  }

  void add_link(const Link& link) {
    auto& item = *page_.add_links();
    item.set_object(to_underlying(owner_.id));
    encode(link, *item.mutable_link());
  }

  const PartitionState& state_;
  proto::ScanReply& page_;
  const ObjectSet* selected_objects_;
  Object owner_;  // The object of the current row.
  std::vector<Object> writer_files_;
  TrashCheck trash_check_{state_, page_};
};

void scan_objects(NamedColumn start, const PartitionState& state, std::size_t max_cell_count,
                  proto::ScanReply& page, const ObjectSet* selected_objects) {
  PageBuilder builder(state, page, selected_objects);
  builder.resume_row(start.number);
  std::size_t cell_count = 0;
  state.store.scan_table(
      {kObjectTable, start.number}, start.name,
      [&](std::uint64_t number, std::string_view column, std::string_view value) {
        if (++cell_count > max_cell_count) {
          page.set_next_cursor(make_column({}, {number, column}));
          return false;
        }
        builder.add_cell(number, column, value);
        return true;
      });
  builder.check_writers();
  builder.check_trash();
}

// A cursor is the queue index and the object of the last item.
void scan_replaced_orphans(std::string_view cursor, const PartitionState& state,
                           std::size_t max_item_count, proto::ScanReply& page) {
  OrphanQueue::Item last_item;
  if (!cursor.empty()) {
    last_item = {read_big_endian(cursor), ObjectId{get_column_number(cursor, 1)}};
  }
  const auto items =
      state.orphans.list(last_item, std::numeric_limits<LogIndex>::max(), max_item_count);
  for (const OrphanQueue::Item& item : items) {
    if (item.replacement == ObjectId{}) continue;
    const auto object = state.objects.find(item.object);
    if (!object) continue;
    auto& orphan = *page.add_replaced_orphans();
    protocol::encode(*object, *orphan.mutable_attributes());
    orphan.set_queue_index(item.index);
    item.encode_replacement(*orphan.mutable_replacement());
  }
  if (items.size() == max_item_count) {
    page.set_next_cursor(make_column({items.back().index, to_underlying(items.back().object)}));
  }
}

}  // namespace

void scan_partition(const proto::ScanRequest& request, const PartitionState& state,
                    std::size_t max_cell_count, proto::ScanReply& page,
                    const ObjectSet* selected_objects) {
  if (const ObjectId id{request.checked_object()}; id != ObjectId{}) {
    return page.set_is_object_issued(
        state.is_local(id) &&
        is_serial_used(state.store, *state.header, to_underlying(id) & kMaxSerial));
  }
  if (request.lists_replaced_orphans())
    return scan_replaced_orphans(request.cursor(), state, max_cell_count, page);
  // A cursor is the row number and the column of the next cell.
  const NamedColumn start =
      request.cursor().empty() ? NamedColumn() : *parse_column({}, request.cursor());
  page.set_intent_count(state.intents.get_intent_count());
  if (start.number != kTrashIndexNumber)
    scan_objects(start, state, max_cell_count, page, selected_objects);
  if (request.tree_snapshot() != 0) {  // It has no indexes and no usage counters.
    page.clear_writer_mismatches();
    page.clear_trash_mismatches();
    return;
  }
  if (page.next_cursor().empty() && selected_objects == nullptr) {
    const auto next_column = check_trash_index(
        state, start.number == kTrashIndexNumber ? start.name : "", max_cell_count, page);
    if (next_column) page.set_next_cursor(make_column({}, {kTrashIndexNumber, *next_column}));
  }
  if (page.next_cursor().empty()) page.set_usage_checksum(state.usage.compute_checksum());
}

}  // namespace tetherfs::metadata
