#pragma once

#include <cstdint>

#include <absl/functional/function_ref.h>

#include "metadata/state/entries/entry_history.h"
#include "metadata/state/header.h"

namespace tetherfs::metadata {

// The newest undo records of a partition's large directories, as replicated state. They refill an
// EntryHistory that has lost them. Needs Feature::kStoredUndoRecords.
class UndoRing {
 public:
  // Bounds the time for which a scan blocks the event loop. Part of the format.
  static constexpr std::uint64_t kSlotCount = 16384;

  UndoRing(storage::RowStore& store, const Header& header, EntryHistory& history)
      : store_(store), header_(header), history_(history) {}

  void load();
  // Adds the records of `directory` from `version` on to the history, if the ring has all of them.
  void restore_history(const Object& directory, std::uint64_t version);
  // As EntryHistory::record_change.
  void record_change(const Object& directory, std::uint64_t cookie, std::string_view name,
                     std::optional<EntryTarget> previous_target);

 private:
  void visit_records(absl::FunctionRef<void(proto::EntryUndoRecord)> visitor);

  storage::RowStore& store_;
  const Header& header_;
  EntryHistory& history_;
  std::uint64_t next_sequence_ = 0;
};

}  // namespace tetherfs::metadata
