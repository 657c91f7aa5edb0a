#include "metadata/state/intent_table.h"

namespace tetherfs::metadata {
namespace {

std::optional<ObjectId> get_pending_parent(const proto::IntentRecord& intent) {
  if (intent.result().error() != 0) return std::nullopt;
  const proto::Step& step = intent.step();
  if (step.has_move_link()) return ObjectId{step.move_link().new_link().directory()};
  if (step.has_create_directory()) return ObjectId{step.create_directory().link().directory()};
  return std::nullopt;
}

}  // namespace

void encode(AttemptId attempt, proto::AttemptId& message) {
  message.set_home(to_underlying(attempt.home));
  message.set_term(attempt.term);
  message.set_counter(attempt.counter);
}

AttemptId decode(const proto::AttemptId& message) {
  return {GroupId{message.home()}, message.term(), message.counter()};
}

Lock get_lock(const proto::Step& step) {
  const ObjectId object{step.object()};
  switch (step.kind_case()) {
    case proto::Step::kInspectEntry:
      return {object, Lock::Scope::kEntry, step.inspect_entry().name()};
    case proto::Step::kSetEntry:
      return {object, Lock::Scope::kEntry, step.set_entry().name()};
    case proto::Step::kAddLink:
    case proto::Step::kMoveLink:
      if (step.move_link().has_expected_change_time()) break;
      return {object, Lock::Scope::kLinks, {}};
    case proto::Step::kCreateDirectory:
    case proto::Step::kRemoveLink:
    case proto::Step::KIND_NOT_SET:
      break;
  }
  return {object, Lock::Scope::kObject, {}};
}

void IntentTable::load() {
  intents_.clear();
  holders_.clear();
  store_.scan_row(kIntentRow, {}, [&](std::string_view column, std::string_view value) {
    add_to_memory({read_big_endian(column), parse_record<proto::IntentRecord>(value)});
    return true;
  });
}

void IntentTable::insert(Intent intent) {
  put_record(store_, kIntentRow, make_column({intent.index}), intent.record);
  add_to_memory(std::move(intent));
}

void IntentTable::add_to_memory(Intent intent) {
  const AttemptId attempt = decode(intent.record.attempt());
  const auto position = holders_.insert(
      get_lock(intent.record.step()),
      {attempt, decode(intent.record.priority()), get_pending_parent(intent.record)});
  intents_.emplace(attempt, IndexedIntent{std::move(intent), position});
}

std::vector<IntentTable::Intent> IntentTable::take(AttemptId attempt) {
  std::vector<Intent> taken;
  const auto [begin, end] = intents_.equal_range(attempt);
  for (auto position = begin; position != end; ++position) {
    IndexedIntent& indexed = position->second;
    store_.erase(kIntentRow, make_column({indexed.intent.index}));
    holders_.erase(indexed.lock_position);
    taken.push_back(std::move(indexed.intent));
  }
  intents_.erase(begin, end);
  return taken;
}

bool IntentTable::is_locked(const Lock& lock, std::optional<AttemptId> own_attempt) const {
  return holders_.has_conflict(lock,
                               [&](const Holder& holder) { return holder.attempt != own_attempt; });
}

bool IntentTable::is_locked_by_older(const Lock& lock, std::optional<AttemptId> own_attempt,
                                     Priority priority) const {
  return holders_.has_conflict(lock, [&](const Holder& holder) {
    return holder.attempt != own_attempt && holder.priority < priority;
  });
}

std::vector<IntentTable::PendingParent> IntentTable::list_pending_parents(ObjectId object) const {
  std::vector<PendingParent> parents;
  holders_.has_conflict({object, Lock::Scope::kLinks, {}}, [&](const Holder& holder) {
    if (holder.pending_parent) parents.push_back({*holder.pending_parent, holder.priority});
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

}  // namespace tetherfs::metadata
