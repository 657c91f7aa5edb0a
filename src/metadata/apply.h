#pragma once

#include <any>
#include <optional>
#include <vector>

#include "metadata/operations/execution.h"

namespace tetherfs::metadata {

// The result of applying a MutateCommand. That of a staging command is whether it had an effect.
struct MutateOutcome {
  // Empty if a prerequisite is unmet. The command then had no effect and stored no reply.
  std::optional<proto::ReplyRecord> reply;
  std::optional<Lock> blocking_lock;
  // Set if the command committed intents of other partitions.
  std::optional<proto::CommitRecord> commit;
};

// The result of applying a PrepareRequest.
struct PrepareOutcome {
  std::optional<proto::PrepareReply> reply;  // Empty if no intent was stored; propose it again.
};

struct AppliedCommand {
  std::any outcome;
  std::vector<Lock> released_locks;
  absl::InlinedVector<AttemptId, 4> resolved_attempts;  // By a ResolveRequest.
  std::vector<ObjectId> unlocked_files;                 // Their advisory locks have changed.
  std::vector<WriterTable::EndedRegistration> ended_registrations;
  std::vector<ObjectId> new_orphans;
};

// The deterministic transition function of a partition.
[[nodiscard]] AppliedCommand apply_command(PartitionState& state, LogIndex index,
                                           const proto::PartitionCommand& command);

}  // namespace tetherfs::metadata
