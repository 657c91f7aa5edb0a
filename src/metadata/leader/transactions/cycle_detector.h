#pragma once

#include <optional>
#include <vector>

#include "metadata/operations/execution.h"
#include "metadata/paths/link_collector.h"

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

  // Call before each attempt, with the last of its first steps. If that moves a directory and a
  // cycle is likely, waits for the pending moves on the route, which a mark would delay in turn.
  //
  // Returns true if the rename must be refused: at one instant the source named the directory, the
  // target was an absent name below it, and the caller could search the target's directory.
  Task<bool> prove_cycle(const proto::Mutation& mutation, const Step& step);

  // `attempt` must have a durable intent on the link of move.directory. Error::kConflict tells it
  // to release its intents and restart. Each read has its own timeout, so that a slow
  // validation which makes progress is not started over.
  Task<Result<bool>> detect_cycle(DirectoryMove move, AttemptId attempt);

 private:
  Task<bool> is_name_absent(const proto::Credentials& caller, const Link& entry);
  Task<Result<bool>> check_final_links(DirectoryMove move, AttemptId attempt,
                                       std::vector<ObjectId> possible_ancestors);
  [[nodiscard]] LinkCollector make_collector(std::optional<AttemptId> attempt) const;

  ShardContext& shard_;
  Priority priority_;
  // The route of the last search that reached the moved directory.
  std::optional<std::vector<ObjectId>> contended_route_;
};

}  // namespace tetherfs::metadata
