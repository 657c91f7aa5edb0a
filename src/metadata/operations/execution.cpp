#include "metadata/operations/execution.h"

#include <utility>

#include "base/error_table.h"
#include "base/planted_bug.h"

namespace tetherfs::metadata {

std::optional<AttemptId> get_attempt(const proto::Plan& plan) {
  if (!plan.has_attempt()) return std::nullopt;
  return decode(plan.attempt());
}

Execution::Execution(const PartitionState& state, const proto::Credentials& caller,
                     const proto::Plan& plan)
    : View(state, caller, get_attempt(plan)), plan_(plan) {}

const proto::Plan::PreparedStep* Execution::find_prepared(const proto::Step& step) const {
  for (const auto& prepared : plan_.prepared_steps()) {
    // Steps have no map field, so equal steps serialize to equal bytes within one process.
    if (prepared.step().object() == step.object() &&
        prepared.step().SerializeAsString() == step.SerializeAsString()) {
      return &prepared;
    }
  }
  return nullptr;
}

Result<proto::StepResult> Execution::run_step(proto::Step step) {
  const bool is_entry_step = step.has_inspect_entry() || step.has_set_entry();
  if (!get_state().is_local(ObjectId{step.object()}) ||
      (is_entry_step && plan_.locks_home_entries())) {
    return run_prepared_step(std::move(step));
  }
  auto result = check_step(*this, step);
  if (result) local_steps_.push_back(std::move(step));
  return result;
}

Result<proto::StepResult> Execution::run_prepared_step(proto::Step step) {
  const auto* prepared = find_prepared(step);
  if (prepared == nullptr) {
    prerequisites_.missing_steps.push_back(std::move(step));
    return Error::kConflict;
  }
  const proto::StepResult& result = prepared->reply().result();
  if (result.error() != 0) return decode_error(result.error());
  used_intents_.push_back(prepared);
  return result;
}

Result<proto::StepResult> Execution::mark_directory(proto::Step step) {
  auto result = run_prepared_step(std::move(step));
  if (result.has_error(Error::kConflict)) prerequisites_.marks_directory = true;
  return result;
}

Result<proto::EntryState> Execution::inspect_entry(const Link& entry) {
  auto result = run_step(make_inspect_entry_step(entry));
  if (!result) return result.error();
  return std::move(*result->mutable_entry());
}

void Execution::set_entry(const Link& entry, std::optional<EntryTarget> target) {
  local_steps_.push_back(make_set_entry_step(entry, target));
}

void Execution::discard_steps() {
  local_steps_.clear();
  used_intents_.clear();
}

Result<void> Execution::check_no_cycle(DirectoryMove move) {
  if (is_planted(PlantedBug::kNoAncestorValidation)) return {};
  for (const auto& ancestor_check : plan_.ancestor_checks()) {
    if (ObjectId{ancestor_check.directory()} != move.directory ||
        ObjectId{ancestor_check.new_parent()} != move.new_parent) {
      continue;
    }
    if (ancestor_check.is_cycle()) return Error::kInvalidArgument;
    return {};
  }
  prerequisites_.unchecked_move = move;
  return Error::kConflict;
}

Prerequisites Execution::take_prerequisites() {
  prerequisites_.blocking_lock = get_blocking_lock();
  return std::move(prerequisites_);
}

}  // namespace tetherfs::metadata
