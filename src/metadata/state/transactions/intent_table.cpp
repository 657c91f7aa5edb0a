#include "metadata/state/transactions/intent_table.h"

#include <algorithm>
#include <limits>

#include "protocol/conversions.h"

namespace tetherfs::metadata {

void IntentTable::load() {
  intents_.clear();
  holders_.clear();
  store_.scan_row(kIntentRow, {}, [&](std::string_view column, std::string_view value) {
    add_to_memory(read_big_endian(column), parse_record<proto::IntentRecord>(value));
    return true;
  });
}

void IntentTable::insert(LogIndex index, const proto::IntentRecord& record) {
  store_.put(kIntentRow, make_column({index}), add_to_memory(index, record).record);
}

const IntentTable::Intent& IntentTable::add_to_memory(LogIndex index,
                                                      const proto::IntentRecord& record) {
  const AttemptId attempt = decode(record.attempt());
  auto& [intent, lock_positions] = intents_.emplace(attempt, IndexedIntent())->second;
  intent.index = index;
  intent.attempt = attempt;
  intent.priority = decode(record.priority());
  intent.epoch = record.epoch();
  intent.record = record.SerializeAsString();
  if (record.has_staging()) {
    intent.staged_commit_time = protocol::decode_time(record.staging().commit_time());
    for (const proto::Step& step : record.staging().locked_steps()) {
      lock_positions.push_back(holders_.insert(decode(step).get_lock(), &intent));
    }
    return intent;
  }
  Step step = decode(record.step());
  lock_positions.push_back(holders_.insert(step.get_lock(), &intent));
  if (record.result().error() == 0) intent.step = std::move(step);
  return intent;
}

void IntentTable::erase(AttemptId attempt, std::vector<Lock>& released_locks) {
  const auto [begin, end] = intents_.equal_range(attempt);
  for (auto position = begin; position != end; ++position) {
    store_.erase(kIntentRow, make_column({position->second.intent.index}));
    for (const auto lock_position : position->second.lock_positions) {
      released_locks.push_back(holders_.take_lock(lock_position));
    }
  }
  intents_.erase(begin, end);
}

void IntentTable::visit_intents(AttemptId attempt,
                                absl::FunctionRef<void(const Intent&)> visitor) const {
  const auto [begin, end] = intents_.equal_range(attempt);
  for (auto position = begin; position != end; ++position) visitor(position->second.intent);
}

void IntentTable::visit_locks(AttemptId attempt,
                              absl::FunctionRef<void(const Lock&)> visitor) const {
  const auto [begin, end] = intents_.equal_range(attempt);
  for (auto position = begin; position != end; ++position) {
    for (const auto lock_position : position->second.lock_positions) visitor(lock_position->first);
  }
}

const IntentTable::Intent* IntentTable::find_staging_record(AttemptId attempt) const {
  const Intent* record = nullptr;
  visit_intents(attempt, [&](const Intent& intent) {
    if (intent.staged_commit_time) record = &intent;
  });
  return record;
}

bool IntentTable::is_locked(const Lock& lock, std::optional<AttemptId> own_attempt) const {
  return has_holder(lock, [&](const Intent& intent) { return intent.attempt != own_attempt; });
}

bool IntentTable::is_held_by(const Lock& lock, AttemptId attempt) const {
  bool is_held = false;
  visit_locks(attempt, [&](const Lock& held_lock) { is_held |= held_lock == lock; });
  return is_held;
}

std::vector<IntentTable::PendingParent> IntentTable::list_pending_parents(ObjectId object) const {
  std::vector<PendingParent> parents;
  has_holder({object, Lock::Scope::kLinks, {}}, [&](const Intent& intent) {
    if (!intent.step) return false;
    if (const auto* move = intent.step->get_if<Step::MoveLink>()) {
      parents.push_back({move->new_link.directory, intent.priority});
    } else if (const auto* creation = intent.step->get_if<Step::CreateObject>()) {
      parents.push_back({creation->link.directory, intent.priority});
    }
    return false;
  });
  return parents;
}

std::vector<AttemptId> IntentTable::list_attempts(LogIndex max_index) const {
  std::vector<AttemptId> attempts;
  for (const auto& [attempt, indexed] : intents_) {
    if (indexed.intent.index <= max_index) attempts.push_back(attempt);
  }
  return attempts;
}

LogIndex IntentTable::find_lowest_index() const {
  LogIndex index = std::numeric_limits<LogIndex>::max();
  for (const auto& [attempt, indexed] : intents_) index = std::min(index, indexed.intent.index);
  return index;
}

std::optional<AttemptId> IntentTable::find_oldest_attempt(GroupId home) const {
  const auto oldest = intents_.lower_bound({.home = home});
  if (oldest == intents_.end() || oldest->first.home != home) return std::nullopt;
  return oldest->first;
}

}  // namespace tetherfs::metadata
