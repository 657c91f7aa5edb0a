#include "metadata/trash/trash_check.h"

namespace tetherfs::metadata {

void TrashCheck::add_object(const Object& object) {
  if (object.is_trashed && (!object.has_trash_entries || !object.is_orphan())) {
    page_.add_trash_mismatches(to_underlying(object.id));
  } else if (object.has_trash_entries) {
    objects_without_entry_.push_back(object.id);
  }
}

void TrashCheck::add_entry(const Object& object, std::string_view column) {
  if (!object.has_trash_entries) return page_.add_trash_mismatches(to_underlying(object.id));
  std::erase(objects_without_entry_, object.id);
  keys_.push_back(parse_trash_entry_column(object.id, column));
}

void TrashCheck::check_cells() {
  for (const ObjectId object : objects_without_entry_) {
    if (!state_.trash.has_entries(object)) page_.add_trash_mismatches(to_underlying(object));
  }
  // Without either cell, the entry would never expire.
  for (const TrashKey& key : keys_) {
    if (!state_.store.get(kTrashRow, make_trash_index_column(key)) ||
        !state_.trash.find_policy(key.project)) {
      page_.add_trash_mismatches(to_underlying(key.object));
    }
  }
}

std::optional<std::string> check_trash_index(const PartitionState& state,
                                             std::string_view first_column,
                                             std::size_t max_cell_count, proto::ScanReply& page) {
  std::vector<TrashKey> keys;
  std::optional<std::string> next_column;
  state.store.scan_row(kTrashRow, first_column,
                       [&](std::string_view column, std::string_view /*value*/) {
                         if (keys.size() == max_cell_count) {
                           next_column = column;
                         } else {
                           keys.push_back(parse_trash_index_column(column));
                         }
                         return !next_column;
                       });
  for (const TrashKey& key : keys) {
    const auto object = state.objects.find_including_deleted(key.object);
    if (!object || object->is_deleted || !state.trash.find_entry(key)) {
      page.add_trash_mismatches(to_underlying(key.object));
    }
  }
  return next_column;
}

}  // namespace tetherfs::metadata
