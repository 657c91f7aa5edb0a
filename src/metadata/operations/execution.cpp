#include "metadata/operations/execution.h"

#include <algorithm>
#include <utility>

#include "base/error_table.h"
#include "base/planted_bug.h"
#include "protocol/conversions.h"

namespace tetherfs::metadata {

std::optional<AttemptId> get_attempt(const proto::Plan& plan) {
  if (!plan.has_attempt()) return std::nullopt;
  return decode(plan.attempt());
}

const proto::PreparedStep* find_prepared_step(const PreparedSteps& prepared_steps,
                                              const Step& step) {
  for (const proto::PreparedStep& prepared : prepared_steps) {
    if (ObjectId{prepared.step().object()} == step.object && decode(prepared.step()) == step) {
      return &prepared;
    }
  }
  return nullptr;
}

const proto::Plan::FlushedObject* find_flushed_object(const proto::Plan& plan, ObjectId object) {
  const auto flushed = std::ranges::find(plan.flushed_objects(), to_underlying(object),
                                         &proto::Plan::FlushedObject::object);
  return flushed == plan.flushed_objects().end() ? nullptr : &*flushed;
}

Execution::Execution(const PartitionState& state, const proto::Credentials& caller,
                     const proto::Plan& plan, VisibleCommits commits)
    : View(state, caller, get_attempt(plan), commits), plan_(plan) {}

Result<StepResult> Execution::run_step(Step step) {
  if (!get_state().is_local(step.object) ||
      (plan_.locks_home_entries() && step.get_entry_name() != nullptr)) {
    return run_prepared_step(std::move(step));
  }
  auto result = check_step(*this, step);
  if (result && step.is_publication() && has_unflushed_writers(step.object)) {
    const auto status = require_flush({step.object, ObjectType::kFile});
    if (!status) return status.error();
  }
  if (result) local_steps_.push_back(std::move(step));
  return result;
}

bool Execution::has_unflushed_writers(ObjectId object) const {
  if (plan_.writer_barrier_index() == 0) return false;
  const auto file = get_state().objects.find(object);
  return file && (file->abandoned_count != 0 || get_state().writers.has_failure_marks(*file) ||
                  !file->pending_writers.empty() ||
                  get_state().writers.has_registration_since(*file, plan_.writer_barrier_index()));
}

Result<void> Execution::require_flush(EntryTarget object) {
  if (const auto* flushed = find_flushed_object(plan_, object.id)) {
    return decode_status(flushed->error());
  }
  prerequisites_.unflushed_object = object;
  return Error::kConflict;
}

Result<StepResult> Execution::run_prepared_step(Step step) {
  const auto* flushed = step.is_publication() ? find_flushed_object(plan_, step.object) : nullptr;
  if (flushed != nullptr && flushed->error() != 0) return decode_error(flushed->error());
  const proto::PreparedStep* prepared = find_prepared_step(plan_.prepared_steps(), step);
  if (prepared == nullptr) {
    prerequisites_.missing_steps.push_back(std::move(step));
    return Error::kConflict;
  }
  auto result = decode(prepared->reply().result());
  if (result) used_intents_.push_back(prepared);
  return result;
}

Result<StepResult> Execution::mark_directory(Step step) {
  auto result = run_prepared_step(std::move(step));
  if (result.has_error(Error::kConflict)) prerequisites_.marks_directory = true;
  return result;
}

Result<EntryState> Execution::inspect_entry(const Link& entry) {
  const auto result = run_step({entry.directory, Step::InspectEntry{entry.name}});
  if (!result) return result.error();
  return result->entry;
}

void Execution::set_entry(Link entry, std::optional<EntryTarget> target) {
  local_steps_.push_back({entry.directory, Step::SetEntry{std::move(entry.name), target}});
}

Result<StepResult> Execution::remove_link(const Link& link, const EntryState& entry) {
  return run_step({entry.target->id, Step::RemoveLink{link, entry.requires_owner}});
}

Step::RemoveLink Execution::make_removal(const Link& link, const EntryState& entry) const {
  Step::RemoveLink removal{.link = link,
                           .requires_owner = entry.requires_owner,
                           .project = entry.project,
                           .directory_version = entry.directory_version};
  // Either implies that no replica is of an earlier release, which would drop the field.
  if (entry.project != 0 || entry.directory_version != 0) removal.remover_uid = get_caller().uid();
  return removal;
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
  prerequisites_.needs_resolution = needs_resolution();
  return std::move(prerequisites_);
}

std::uint64_t Execution::compute_epoch(std::uint64_t home_epoch) const {
  if (is_planted(PlantedBug::kDecisionIgnoresPrepares)) return home_epoch;
  std::uint64_t epoch = home_epoch;
  for (const auto* prepared : used_intents_) epoch = std::max(epoch, prepared->reply().epoch());
  return epoch;
}

void Execution::encode_commit(Timestamp time, std::uint64_t epoch,
                              proto::CommitRecord& record) const {
  *record.mutable_attempt() = plan_.attempt();
  const auto get_participant = [](const proto::PreparedStep* prepared) {
    return to_underlying(get_partition(ObjectId{prepared->step().object()}));
  };
  // Replicas of every release must store the same bytes: participants in ascending order.
  absl::InlinedVector<std::uint32_t, 4> partitions;
  for (const auto* prepared : used_intents_) partitions.push_back(get_participant(prepared));
  std::ranges::sort(partitions);
  partitions.erase(std::unique(partitions.begin(), partitions.end()), partitions.end());
  for (const std::uint32_t partition : partitions) {
    auto& participant = *record.add_participants();
    participant.set_partition(partition);
    participant.mutable_decision()->set_commit_time(protocol::encode_time(time));
    participant.mutable_decision()->set_epoch(epoch);
    for (const auto* prepared : used_intents_) {
      if (get_participant(prepared) != partition) continue;
      participant.mutable_decision()->add_intent_indexes(prepared->reply().intent_index());
    }
  }
}

}  // namespace tetherfs::metadata
