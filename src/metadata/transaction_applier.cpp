#include "metadata/transaction_applier.h"

#include <algorithm>
#include <span>
#include <utility>

#include <absl/algorithm/container.h>

#include "base/error_table.h"
#include "base/probe.h"
#include "metadata/operations/changed_items.h"
#include "metadata/operations/mutations.h"
#include "metadata/small_arena.h"
#include "metadata/snapshots/epoch_commands.h"
#include "metadata/writers/evicted_hosts.h"
#include "metadata/writers/writer_updates.h"
#include "protocol/conversions.h"

namespace tetherfs::metadata {

MutateOutcome TransactionApplier::apply_mutation(const proto::MutateCommand& command) {
  const proto::Mutation& mutation = command.mutation();
  MutateOutcome outcome{.reply = state_.sessions.find_reply(mutation.id())};
  if (outcome.reply) return outcome;

  Execution execution(state_, mutation.credentials(), command.plan());
  execution.set_command_time(point_.time);
  auto result = run_mutation(mutation, execution, state_, point_);
  if (result.has_error(Error::kConflict)) {
    outcome.blocking_lock = execution.get_blocking_lock();
    return outcome;
  }
  outcome.reply.emplace().set_error(encode_status(result));
  if (result) {
    *outcome.reply->mutable_reply() = std::move(*result);
    for (const Step& step : execution.get_local_steps()) apply_step(state_, step, point_);
    if (command.plan().has_attempt()) outcome.commit = commit_intents(execution);
  }
  state_.sessions.store_reply(mutation.id(), *outcome.reply);
  return outcome;
}

// Resolves the attempt's intents in this partition and records the decision for the others.
std::optional<proto::CommitRecord> TransactionApplier::commit_intents(const Execution& execution) {
  proto::CommitRecord record;
  execution.encode_commit(point_.time, execution.compute_epoch(state_.header->epoch()), record);
  auto& participants = *record.mutable_participants();
  const auto home = std::ranges::find(participants, to_underlying(state_.partition),
                                      &proto::CommitRecord::Participant::partition);
  const bool has_home_intents = home != participants.end();
  resolve_intents(decode(record.attempt()),
                  has_home_intents ? home->decision() : proto::Decision::default_instance(),
                  /*keeps_provisional_records=*/false);
  if (has_home_intents) participants.erase(home);
  if (participants.empty()) return std::nullopt;
  state_.commits.insert(record);
  return record;
}

bool TransactionApplier::stage_mutation(const proto::MutateCommand& command) {
  const proto::Mutation& mutation = command.mutation();
  if (state_.sessions.find_reply(mutation.id())) return false;
  if (!check_host_epoch(state_, mutation, command.plan())) return false;
  Execution execution(state_, mutation.credentials(), command.plan());
  std::ignore = plan_mutation(mutation, execution, point_.time);
  if (!execution.take_prerequisites().allow_staging() || !check_steps_recalled(execution)) {
    hit_probe<"transaction.conflict_at_staging">();
    return false;
  }

  SmallArena arena;
  auto& record = arena.create_message<proto::IntentRecord>();
  *record.mutable_attempt() = command.plan().attempt();
  *record.mutable_priority() = command.staging_priority();
  record.set_epoch(state_.header->epoch());
  proto::IntentRecord::Staging& staging = *record.mutable_staging();
  staging.unsafe_arena_set_allocated_command(borrow_message(command));
  staging.set_commit_time(protocol::encode_time(point_.time));
  for (const Step& step : execution.get_local_steps()) encode(step, *staging.add_locked_steps());
  state_.intents.insert(point_.index, record);
  return true;
}

void TransactionApplier::record_staged_commit(const proto::StagedCommit& commit,
                                              const proto::Decision& decision) {
  const ApplyPoint commit_point{point_.index, protocol::decode_time(decision.commit_time())};
  for (const proto::Step& step : commit.steps()) {
    apply_decided_step(state_, decode(step), commit_point, decision.epoch());
  }
  // The client may have the reply already, and a later request may have passed its watermark.
  if (!state_.sessions.find_reply(commit.request_id())) {
    state_.sessions.store_reply(commit.request_id(), commit.reply());
  }
  state_.commits.insert(commit.record());
}

PrepareOutcome TransactionApplier::prepare_step(const proto::PrepareRequest& request) {
  const AttemptId attempt = decode(request.attempt());
  Step step = decode(request.step());
  PrepareOutcome outcome;
  proto::PrepareReply& reply = outcome.reply.emplace();
  if (request.is_staged()) {
    // A recovery must find the result that the coordinator got, such as the id of a directory.
    const PreparedSteps prepared_steps = list_prepared_steps(attempt);
    const proto::PreparedStep* original = find_prepared_step(prepared_steps, step);
    if (original != nullptr) reply = original->reply();
    reply.set_is_fenced(state_.provisional_commits.is_fenced(attempt));
    if (original != nullptr) return outcome;
  }

  View view(state_, request.credentials(), attempt);
  view.set_command_time(point_.time);
  const auto result =
      request.step().has_create_object() ? reserve_id(step) : check_step(view, step);
  if (result.has_error(Error::kConflict)) return {};
  reply.set_intent_index(point_.index);
  reply.set_epoch(state_.header->epoch());
  encode(step, result, *reply.mutable_result());

  SmallArena arena;
  auto& record = arena.create_message<proto::IntentRecord>();
  *record.mutable_attempt() = request.attempt();
  *record.mutable_priority() = request.priority();
  record.set_epoch(reply.epoch());
  encode(step, *record.mutable_step());
  record.unsafe_arena_set_allocated_result(borrow_message(reply.result()));
  state_.intents.insert(point_.index, record);
  return outcome;
}

// Holds a number and a share of the quotas for the object of `step`, with a record that has no
// link. The home partition cannot check those: the result of a staged attempt must stay the same.
Result<StepResult> TransactionApplier::reserve_id(Step& step) {
  const auto& creation = std::get<Step::CreateObject>(step.kind);
  const auto admitted =
      state_.usage.check_growth({creation.project, creation.attributes.uid}, {.file_count = 1});
  if (!admitted) return admitted.error();
  const auto id = state_.objects.allocate();
  if (!id) return id.error();
  Object placeholder;
  placeholder.id = step.object = *id;
  placeholder.type = ObjectType::kDirectory;
  if (state_.header.has_feature(protocol::Feature::kProjects)) {
    placeholder.project = creation.project;
    placeholder.uid = creation.attributes.uid;
    placeholder.is_orphan_in_use = true;
  }
  state_.objects.put(placeholder);
  return StepResult{{}, {.id = *id}};
}

PreparedSteps TransactionApplier::list_prepared_steps(AttemptId attempt) const {
  auto records = state_.provisional_commits.list_records(attempt);
  state_.intents.visit_intents(attempt, [&](const IntentTable::Intent& intent) {
    records.emplace_back(intent.index, parse_record<proto::IntentRecord>(intent.record));
  });
  PreparedSteps prepared_steps;
  for (auto& [index, record] : records) {
    proto::PreparedStep& prepared = *prepared_steps.Add();
    *prepared.mutable_step() = std::move(*record.mutable_step());
    if (prepared.step().has_create_object()) {
      prepared.mutable_step()->set_object(to_underlying(make_object_id(state_.partition, 0)));
    }
    prepared.mutable_reply()->set_intent_index(index);
    if (!is_planted(PlantedBug::kRecoveryIgnoresIntentEpochs))
      prepared.mutable_reply()->set_epoch(record.epoch());
    *prepared.mutable_reply()->mutable_result() = std::move(*record.mutable_result());
  }
  return prepared_steps;
}

proto::FenceAttemptReply TransactionApplier::fence_attempt(AttemptId attempt) {
  state_.provisional_commits.fence_term(attempt);
  proto::FenceAttemptReply reply;
  *reply.mutable_prepared_steps() = list_prepared_steps(attempt);
  if (!reply.prepared_steps().empty() && !state_.intents.contains(attempt)) {
    hit_probe<"transaction.recovery_found_provisional_record">();
  }
  return reply;
}

void TransactionApplier::resolve_attempt(const proto::ResolveRequest& request) {
  const AttemptId attempt = decode(request.attempt());
  const bool is_provisional = request.has_oldest_unrecorded();
  if (is_provisional) {
    state_.provisional_commits.erase_before(decode(request.oldest_unrecorded()));
  } else {
    state_.provisional_commits.erase(attempt);
  }
  resolve_intents(attempt, request.decision(),
                  is_provisional && !is_planted(PlantedBug::kNoProvisionalRecord));
  applied_.resolved_attempts.push_back(attempt);
}

void TransactionApplier::resolve_intents(AttemptId attempt, const proto::Decision& decision,
                                         bool keeps_provisional_records) {
  if (decision.commit_time() > state_.header->clock_time())
    state_.header.set_clock_time(decision.commit_time());
  const ApplyPoint commit_point{point_.index, protocol::decode_time(decision.commit_time())};
  const auto& indexes = decision.intent_indexes();
  bool has_recovered_intent = false;
  state_.intents.visit_intents(attempt, [&](const IntentTable::Intent& intent) {
    has_recovered_intent |= intent.index < state_.header->recovery_index();
    if (!intent.step) return;
    if (absl::c_linear_search(indexes, intent.index)) {
      apply_decided_step(state_, *intent.step, commit_point, decision.epoch());
      if (keeps_provisional_records) state_.provisional_commits.insert(intent);
      return;
    }
    if (!indexes.empty()) hit_probe<"transaction.unused_intent_of_commit_dropped">();
    if (intent.step->get_if<Step::CreateObject>() != nullptr) {
      hit_probe<"transaction.reserved_id_released">();
      state_.objects.erase(intent.step->object);
    }
  });
  const std::size_t first_lock_index = applied_.released_locks.size();
  state_.intents.erase(attempt, applied_.released_locks);
  if (!has_recovered_intent) return;
  for (const Lock& lock : std::span(applied_.released_locks).subspan(first_lock_index))
    mark_unlocked_file(state_, lock.object);
}

void TransactionApplier::apply_resolution_batch(
    const proto::IntentResolutionBatch& resolution_batch) {
  for (const auto& resolution : resolution_batch.resolutions()) {
    const proto::ResolveRequest& request = resolution.request();
    if (resolution.has_staged_commit() &&
        state_.intents.find_staging_record(decode(request.attempt())) != nullptr) {
      record_staged_commit(resolution.staged_commit(), request.decision());
    }
    resolve_attempt(request);
  }
  for (const auto& attempt : resolution_batch.forgotten_commits()) state_.commits.erase(attempt);
}

}  // namespace tetherfs::metadata
