#include "metadata/state/content/trim_queue.h"

#include <string>
#include <vector>

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

namespace tetherfs::metadata {
namespace {

std::string get_column(ObjectId id) { return make_column({to_underlying(id)}); }

}  // namespace

Result<void> TrimQueue::resize(Object& file, std::uint64_t size, LogIndex index) {
  if (size > file.size && file.has_dead_extents) {
    extents_.trim(file, index);
    if (file.has_dead_extents) {
      objects_.put(file);
      return Error::kConflict;
    }
  }
  const bool shrinks = size < file.size;
  file.size = size;
  if (shrinks) extents_.trim(file, index);
  if (shrinks && file.has_dead_extents) store_.put(kTrimRow, get_column(file.id), {});
  return {};
}

void TrimQueue::delete_object(ObjectId id, LogIndex index) {
  auto object = objects_.find_including_deleted(id);
  if (!object || object->is_deleted) {
    spdlog::error("the queued orphan {} has no record; run fsck", to_underlying(id));
    return;
  }
  object->is_deleted = true;
  object->is_trashed = object->has_trash_entries = false;
  object->size = 0;
  if (!erase_deleted_object(*object, index)) store_.put(kTrimRow, get_column(id), {});
}

bool TrimQueue::erase_deleted_object(Object& object, LogIndex index) {
  store_.start_freeing(objects_.get_row(object.id));
  const absl::Cleanup finish_freeing = [this] { store_.finish_freeing(); };
  if (object.allocated_bytes > 0) extents_.trim(object, index);
  // What remains after the extents is extended attributes, file locks and writers.
  const storage::RowKey row = objects_.get_row(object.id);
  std::vector<std::string> columns;
  if (object.allocated_bytes == 0) {
    store_.scan_row(row, kXattrPrefix, [&](std::string_view column, std::string_view /*value*/) {
      columns.emplace_back(column);
      return columns.size() < kMaxTrimmedCells;
    });
  }
  for (const std::string& column : columns) store_.erase(row, column);

  const bool is_empty = object.allocated_bytes == 0 && columns.size() < kMaxTrimmedCells;
  if (is_empty) {
    objects_.erase(object.id);
  } else {
    objects_.put(object);
  }
  return is_empty;
}

std::optional<ObjectId> TrimQueue::find_first() const {
  std::optional<ObjectId> first;
  store_.scan_row(kTrimRow, {}, [&](std::string_view column, std::string_view /*value*/) {
    first = ObjectId{read_big_endian(column)};
    return false;
  });
  return first;
}

bool TrimQueue::is_empty() const { return !find_first(); }

void TrimQueue::trim_next(LogIndex index) {
  const std::optional<ObjectId> id = find_first();
  if (!id) return;
  auto object = objects_.find_including_deleted(*id);
  bool is_finished = true;
  if (object && object->is_deleted) {
    is_finished = erase_deleted_object(*object, index);
  } else if (object) {
    extents_.trim(*object, index);
    objects_.put(*object);
    is_finished = !object->has_dead_extents;
  }
  if (is_finished) store_.erase(kTrimRow, get_column(*id));
}

bool TrimQueue::trim_related_file(const Object& file, LogIndex index) {
  constexpr std::size_t kMaxExaminedCount = 64;
  std::vector<ObjectId> ids;
  store_.scan_row(kTrimRow, {}, [&](std::string_view column, std::string_view /*value*/) {
    ids.push_back(ObjectId{read_big_endian(column)});
    return ids.size() < kMaxExaminedCount;
  });
  for (const ObjectId id : ids) {
    auto object = objects_.find(id);
    if (!object || !object->has_dead_extents ||
        (object->project != file.project && object->uid != file.uid)) {
      continue;
    }
    extents_.trim(*object, index);
    objects_.put(*object);
    return true;
  }
  return false;
}

}  // namespace tetherfs::metadata
