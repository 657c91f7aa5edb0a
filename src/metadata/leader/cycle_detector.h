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
  CycleDetector(ShardContext& shard, Priority priority) : shard_(shard), priority_(priority) {}

  // `attempt` must have a durable intent on the link of move.directory. Error::kConflict tells it
  // to release its intents and restart. Each read has its own timeout, so that a slow
  // validation which makes progress is not started over.
  Task<Result<bool>> detect_cycle(DirectoryMove move, AttemptId attempt);

  // Call after the attempt has ended. Marking the directory again at once would delay the older
  // moves, if any, that detect_cycle yielded to.
  Task<void> wait_for_older_moves();

 private:
  Task<Result<bool>> check_final_links(DirectoryMove move, AttemptId attempt,
                                       std::vector<ObjectId> possible_ancestors);
  [[nodiscard]] LinkCollector make_collector(std::optional<AttemptId> attempt) const;

  ShardContext& shard_;
  Priority priority_;
  std::vector<ObjectId> contended_route_;
};

}  // namespace tetherfs::metadata
