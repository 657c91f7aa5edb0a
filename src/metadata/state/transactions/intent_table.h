#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "metadata/state/tables.h"
#include "metadata/state/transactions/attempt_id.h"
#include "metadata/state/transactions/step.h"
#include "protocol/partition.pb.h"

namespace tetherfs::metadata {

// The locks of unresolved attempts, stored by log index and mirrored in memory. An intent is a
// prepared step, or the staging record of an attempt whose home is this partition.
class IntentTable {
 public:
  struct Intent {
    LogIndex index = 0;
    AttemptId attempt;
    Priority priority;
    std::uint64_t epoch = 0;   // As in IntentRecord.
    std::optional<Step> step;  // Empty if its check failed, and for a staging record.
    std::optional<Timestamp> staged_commit_time;  // Set for a staging record.
    std::string record;                           // The serialized IntentRecord.
  };

  // A directory into which an intent would move an object, or in which it would create it.
  struct PendingParent {
    ObjectId directory{};
    Priority priority;
  };

  explicit IntentTable(storage::RowStore& store) : store_(store) {}

  void load();
  void insert(LogIndex index, const proto::IntentRecord& record);
  // Removes the intents of `attempt`, and appends their locks to `released_locks`.
  void erase(AttemptId attempt, std::vector<Lock>& released_locks);

  // Visits the intents of `attempt` in log order.
  void visit_intents(AttemptId attempt, absl::FunctionRef<void(const Intent&)> visitor) const;
  void visit_locks(AttemptId attempt, absl::FunctionRef<void(const Lock&)> visitor) const;
  [[nodiscard]] bool contains(AttemptId attempt) const { return intents_.contains(attempt); }
  // Returns null unless `attempt` is staged. The pointer is valid until the next apply.
  [[nodiscard]] const Intent* find_staging_record(AttemptId attempt) const;

  // Calls `predicate` on each Intent whose lock conflicts with `lock`, until it returns true.
  template <typename Predicate>
  bool has_holder(const Lock& lock, const Predicate& predicate) const {
    return holders_.has_conflict(lock, [&](const Intent* intent) { return predicate(*intent); });
  }
  // The same for each lock on `object`, which `predicate` gets as its first argument.
  template <typename Predicate>
  bool has_lock_on(ObjectId object, const Predicate& predicate) const {
    for (auto holder = holders_.find_first(object);
         holder != holders_.end() && holder->first.object == object; ++holder) {
      if (predicate(holder->first, *holder->second)) return true;
    }
    return false;
  }
  // Ignores the intents of `own_attempt`.
  [[nodiscard]] bool is_locked(const Lock& lock, std::optional<AttemptId> own_attempt) const;
  [[nodiscard]] bool is_held_by(const Lock& lock, AttemptId attempt) const;

  [[nodiscard]] std::vector<PendingParent> list_pending_parents(ObjectId object) const;

  // Returns the attempt of each intent with an index of at most `max_index`.
  [[nodiscard]] std::vector<AttemptId> list_attempts(LogIndex max_index) const;
  // Returns the highest LogIndex if there is no intent.
  [[nodiscard]] LogIndex find_lowest_index() const;
  [[nodiscard]] std::optional<AttemptId> find_oldest_attempt(GroupId home) const;
  [[nodiscard]] bool is_empty() const { return intents_.empty(); }
  [[nodiscard]] std::size_t get_intent_count() const { return intents_.size(); }

 private:
  struct IndexedIntent {
    Intent intent;
    absl::InlinedVector<LockIndex<const Intent*>::Position, 3> lock_positions;
  };

  const Intent& add_to_memory(LogIndex index, const proto::IntentRecord& record);

  storage::RowStore& store_;
  std::multimap<AttemptId, IndexedIntent> intents_;
  LockIndex<const Intent*> holders_;
};

}  // namespace tetherfs::metadata
