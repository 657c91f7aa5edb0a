#pragma once

#include <cstdint>

#include "metadata/state/entry_history.h"
#include "metadata/state/header.h"

namespace tetherfs::metadata {

// The newest undo records of a partition's large directories, as replicated state. They refill the
// EntryHistory after a restart or a Raft snapshot. Needs Feature::kStoredUndoRecords.
class UndoRing {
 public:
  // Bounds the time for which load blocks the event loop. Part of the format.
  static constexpr std::uint64_t kSlotCount = 16384;

  UndoRing(storage::RowStore& store, const Header& header, EntryHistory& history)
      : store_(store), header_(header), history_(history) {}

  void load();
  // As EntryHistory::record_change.
  void record_change(const Object& directory, std::uint64_t cookie, std::string_view name,
                     std::optional<EntryTarget> previous_target);

 private:
  storage::RowStore& store_;
  const Header& header_;
  EntryHistory& history_;
  std::uint64_t next_sequence_ = 0;
};

}  // namespace tetherfs::metadata
