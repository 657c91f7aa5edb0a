#pragma once

#include <optional>

#include <absl/functional/any_invocable.h>

#include "metadata/leader/leader_term.h"
#include "metadata/operations/view.h"

namespace tetherfs::metadata {

struct ReadOptions {
  const proto::Credentials& caller;
  ReadClass read_class = ReadClass::kSmall;
  // The duration of the caller's earlier attempts, by which the wait for a lock is extended. A
  // claim ends with its attempt, so no number of short attempts would pass a stream of slow
  // transactions.
  runtime::Duration age{};
  proto::Response* response = nullptr;  // If set, it gets a wait_report.
  std::optional<Priority> priority;     // By default, the time of the first wait.
  std::optional<AttemptId> attempt;     // The read belongs to this attempt, which holds locks.
};

// Runs `read` behind a read barrier, until it meets no intent whose outcome is unknown.
Task<Result<void>> read_linearizably(LeaderTerm& term, ReadOptions options,
                                     absl::AnyInvocable<Result<void>(View&)> read);

}  // namespace tetherfs::metadata
