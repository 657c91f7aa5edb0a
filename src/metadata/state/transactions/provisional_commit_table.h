#pragma once

#include <utility>
#include <vector>

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "metadata/state/transactions/intent_table.h"

namespace tetherfs::metadata {

// What a participant keeps for the recovery of staged attempts.
//
// A *provisional commit record* is the record of an intent that a provisional commit has resolved.
// It holds no lock, and shows that the step was prepared until the home partition has recorded the
// commit.
class ProvisionalCommitTable {
 public:
  explicit ProvisionalCommitTable(storage::RowStore& store) : store_(store) {}

  void load();

  void insert(const IntentTable::Intent& intent);
  void erase(AttemptId attempt);
  // Erases a bounded number of the provisional commit records of end.home whose attempt precedes
  // `end`.
  void erase_before(AttemptId end);

  [[nodiscard]] std::vector<std::pair<LogIndex, proto::IntentRecord>> list_records(
      AttemptId attempt) const;
  // Returns the attempt of each provisional commit record whose intent had an index of at most
  // `max_index`.
  [[nodiscard]] std::vector<AttemptId> list_attempts(LogIndex max_index) const;
  [[nodiscard]] bool is_empty() const { return keys_.empty(); }

  // Fences every attempt of attempt.home in attempt.term or an earlier term.
  void fence_term(AttemptId attempt);
  [[nodiscard]] bool is_fenced(AttemptId attempt) const;

 private:
  using Key = std::pair<AttemptId, LogIndex>;

  void erase_range(AttemptId begin, AttemptId end);

  storage::RowStore& store_;
  absl::btree_set<Key> keys_;
  absl::flat_hash_map<GroupId, Term> fenced_terms_;
};

}  // namespace tetherfs::metadata
