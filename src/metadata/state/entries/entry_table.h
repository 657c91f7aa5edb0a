#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "metadata/state/entries/entry_history.h"
#include "metadata/state/entries/undo_ring.h"
#include "metadata/state/object_table.h"

namespace tetherfs::metadata {

// Directory entries, stored in their directory's row in the order of a keyed hash of the name. That
// hash is the readdir cookie, so a cookie is valid on every replica and across changes.
class EntryTable {
 public:
  EntryTable(storage::RowStore& store, ObjectTable& objects, EntryHistory& history,
             UndoRing& undo_ring, std::uint64_t name_hash_seed);

  [[nodiscard]] std::optional<EntryTarget> find(ObjectId directory, std::string_view name) const;

  // Points `name` to `target`, or removes it, and stores `directory` with its new counts and times.
  void set(Object& directory, std::string_view name, std::optional<EntryTarget> target,
           Timestamp time);

  // Shows the entries at `version` if that can be restored, otherwise the current ones. Names with
  // equal cookies stay on one page, which may then exceed `max_entries`.
  [[nodiscard]] proto::ReadDirectoryReply list(const Object& directory, std::uint64_t version,
                                               std::uint64_t after_cookie,
                                               std::uint32_t max_entries) const;
  [[nodiscard]] bool keeps_versions(const Object& directory) const {
    return history_.is_recorded(directory);
  }
  // Loads stored undo records if `version` needs them.
  [[nodiscard]] bool can_list(const Object& directory, std::uint64_t version) const {
    if (!history_.can_restore(directory, version)) undo_ring_.restore_history(directory, version);
    return history_.can_restore(directory, version);
  }

  [[nodiscard]] std::uint64_t compute_cookie(std::string_view name) const;
  [[nodiscard]] ColumnBuffer get_column(std::string_view name) const {
    return {kEntryPrefix, {compute_cookie(name), name}};
  }
  // Returns the targets of up to `max_count` current entries from `first_column` on.
  [[nodiscard]] std::vector<ObjectId> list_targets(ObjectId directory,
                                                   std::string_view first_column,
                                                   std::size_t max_count) const;

 private:
  storage::RowStore& store_;
  ObjectTable& objects_;
  EntryHistory& history_;
  UndoRing& undo_ring_;
  std::uint64_t name_hash_seed_;
};

// Updates the counts and times of `directory`, one of whose entries changes at `time`.
void count_entry_change(Object& directory, std::optional<EntryTarget> previous,
                        std::optional<EntryTarget> target, Timestamp time);

[[nodiscard]] bool is_entry_record_valid(std::string_view bytes);
void decode_entry_cell(NamedColumn column, std::string_view value, proto::Entry& entry);

}  // namespace tetherfs::metadata
