#pragma once

#include <compare>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "metadata/state/lock.h"
#include "metadata/state/tables.h"
#include "protocol/partition.pb.h"

namespace tetherfs::metadata {

struct AttemptId {
  GroupId home{};
  Term term = 0;
  std::uint64_t counter = 0;

  auto operator<=>(const AttemptId&) const = default;
};

void encode(AttemptId attempt, proto::AttemptId& message);
[[nodiscard]] AttemptId decode(const proto::AttemptId& message);

// Returns the lock that an intent for `step` holds.
[[nodiscard]] Lock get_lock(const proto::Step& step);

// The prepared steps of undecided attempts, stored by log index and mirrored in memory.
class IntentTable {
 public:
  struct Intent {
    LogIndex index = 0;
    proto::IntentRecord record;
  };

  // A directory into which an intent would move an object, or in which it would create it.
  struct PendingParent {
    ObjectId directory{};
    Priority priority;
  };

  explicit IntentTable(storage::RowStore& store) : store_(store) {}

  void load();
  void insert(Intent intent);
  // Removes and returns the intents of `attempt`, in log order.
  [[nodiscard]] std::vector<Intent> take(AttemptId attempt);

  [[nodiscard]] bool contains(AttemptId attempt) const { return intents_.contains(attempt); }

  // Both ignore the intents of `own_attempt`.
  [[nodiscard]] bool is_locked(const Lock& lock, std::optional<AttemptId> own_attempt) const;
  [[nodiscard]] bool is_locked_by_older(const Lock& lock, std::optional<AttemptId> own_attempt,
                                        Priority priority) const;

  [[nodiscard]] std::vector<PendingParent> list_pending_parents(ObjectId object) const;

  // Returns the attempt of each intent with an index of at most `max_index`.
  [[nodiscard]] std::vector<AttemptId> list_attempts(LogIndex max_index) const;
  [[nodiscard]] std::size_t get_intent_count() const { return intents_.size(); }

 private:
  struct Holder {
    AttemptId attempt;
    Priority priority;
    std::optional<ObjectId> pending_parent;
  };
  struct IndexedIntent {
    Intent intent;
    LockIndex<Holder>::Position lock_position;
  };

  void add_to_memory(Intent intent);

  storage::RowStore& store_;
  std::multimap<AttemptId, IndexedIntent> intents_;
  LockIndex<Holder> holders_;
};

}  // namespace tetherfs::metadata
