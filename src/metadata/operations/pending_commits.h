#pragma once

#include <cstdint>
#include <utility>

#include <absl/container/node_hash_map.h>

#include "metadata/state/transactions/attempt_id.h"
#include "metadata/state/transactions/step.h"

namespace tetherfs::metadata {

// The attempts that a leader knows to be committed, and whose resolution it has not applied yet.
// Their resolutions enter the log in the order of insertion, ahead of any later command.
class PendingCommits {
 public:
  using Sequence = std::uint64_t;

  struct Commit {
    Sequence sequence = 0;
    Timestamp time;
    Steps steps;  // Those of this partition.
  };

  // Has no effect if `attempt` is present.
  void insert(AttemptId attempt, Timestamp time, Steps steps) {
    commits_.try_emplace(attempt, Commit{++last_sequence_, time, std::move(steps)});
  }
  void erase(AttemptId attempt) { commits_.erase(attempt); }

  [[nodiscard]] const Commit* find(AttemptId attempt) const {
    const auto commit = commits_.find(attempt);
    return commit == commits_.end() ? nullptr : &commit->second;
  }
  [[nodiscard]] bool is_empty() const { return commits_.empty(); }
  [[nodiscard]] Sequence get_last_sequence() const { return last_sequence_; }

 private:
  absl::node_hash_map<AttemptId, Commit> commits_;
  Sequence last_sequence_ = 0;
};

// The elements of a PendingCommits that had been inserted when this was constructed.
class VisibleCommits {
 public:
  VisibleCommits() = default;
  explicit VisibleCommits(const PendingCommits& commits)
      : commits_(&commits), last_sequence_(commits.get_last_sequence()) {}

  [[nodiscard]] const PendingCommits::Commit* find(AttemptId attempt) const {
    const auto* commit = commits_ == nullptr ? nullptr : commits_->find(attempt);
    return commit != nullptr && commit->sequence <= last_sequence_ ? commit : nullptr;
  }

 private:
  const PendingCommits* commits_ = nullptr;
  PendingCommits::Sequence last_sequence_ = 0;
};

}  // namespace tetherfs::metadata
