#pragma once

#include <optional>
#include <vector>

#include "metadata/link_collector.h"
#include "metadata/operations/execution.h"

namespace tetherfs::metadata {

// Decides whether the directory moves of one mutation would form a cycle.
//
// Suppose that concurrent renames formed one. The rename that began its last read last did so after
// all the others had marked their directories, so it saw each of their links either pending or
// final. It accepts a move only if no pending or final link leads back to the moved directory, or
// if a chain without pending links leads to the root. It therefore did not commit.
class CycleDetector {
 public:
  CycleDetector(ShardContext& shard, Priority priority, runtime::MonotonicTime deadline)
      : shard_(shard), priority_(priority), deadline_(deadline) {}

  // `attempt` must have a durable intent on the link of move.directory. Error::kConflict tells it
  // to release its intents and restart.
  Task<Result<bool>> detect_cycle(DirectoryMove move, AttemptId attempt);

  // Call after the attempt has ended. Marking the directory again at once would delay the older
  // move, if any, that detect_cycle yielded to.
  Task<void> wait_for_older_move();

 private:
  Task<Result<bool>> check_final_links(DirectoryMove move, LinkCollector& collector,
                                       std::vector<ObjectId> possible_ancestors);

  ShardContext& shard_;
  Priority priority_;
  runtime::MonotonicTime deadline_;
  std::optional<ObjectId> older_move_;  // The directory that it moves.
};

}  // namespace tetherfs::metadata
