#include "metadata/leader/transactions/staging.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/probe.h"
#include "metadata/operations/mutations.h"
#include "metadata/small_arena.h"

namespace tetherfs::metadata {
namespace {

constexpr runtime::Duration kRetryDelay = std::chrono::milliseconds(10);

// Runs the mutation of a staged attempt. If that commits it, fills the empty `resolution` and
// returns the reply. The coordinator and the recovery decide by this one function.
std::optional<proto::ReplyRecord> evaluate_staged_attempt(
    const proto::Mutation& mutation, Execution& execution,
    proto::IntentResolutionBatch::Resolution& resolution) {
  const IntentTable& intents = execution.get_state().intents;
  const AttemptId attempt = *get_attempt(execution.get_plan());
  const IntentTable::Intent& staging_record = *intents.find_staging_record(attempt);
  const Timestamp time = *staging_record.staged_commit_time;
  MutationResult result = *plan_mutation(mutation, execution, time);
  // No lock covers the quotas that a retag checks.
  const auto is_locked = [&](const Step& step) {
    return !step.is_retag() && intents.is_held_by(step.get_lock(), attempt);
  };
  // An unused intent would be dropped without a provisional commit record.
  if (!result || !execution.uses_all_intents() ||
      !std::ranges::all_of(execution.get_local_steps(), is_locked)) {
    return std::nullopt;
  }

  encode(attempt, *resolution.mutable_request()->mutable_attempt());
  resolution.mutable_request()->mutable_decision()->set_commit_time(protocol::encode_time(time));
  const std::uint64_t epoch = execution.compute_epoch(staging_record.epoch);
  resolution.mutable_request()->mutable_decision()->set_epoch(epoch);
  proto::StagedCommit& commit = *resolution.mutable_staged_commit();
  for (const Step& step : execution.get_local_steps()) {
    if (step.get_if<Step::InspectEntry>() == nullptr) encode(step, *commit.add_steps());
  }
  execution.encode_commit(time, epoch, *commit.mutable_record());
  *commit.mutable_request_id() = mutation.id();
  proto::ReplyRecord reply;
  *reply.mutable_reply() = std::move(*result);
  *commit.mutable_reply() = reply;
  return reply;
}

// Returns the intent or the provisional commit record of `step`, if it exists. If not, its
// attempt's coordinator will never learn of one that is not fenced.
Task<std::optional<proto::PreparedStep>> fence_step(ShardContext& shard, AttemptId attempt,
                                                    const Step& step) {
  proto::Request request = make_request(get_partition(step.object));
  encode(attempt, *request.mutable_fence_attempt()->mutable_attempt());
  while (true) {
    const auto response =
        co_await shard.partition_monitor.call_partition(request, shard.make_deadline());
    if (response.has_error(Error::kStale)) co_return std::nullopt;
    if (response) {
      const auto* prepared = find_prepared_step(response->fence_attempt().prepared_steps(), step);
      if (prepared == nullptr) co_return std::nullopt;
      co_return *prepared;
    }
    co_await runtime::sleep_for(shard.loop, kRetryDelay);
  }
}

// Adds the steps that were prepared to the plan of `staged`, and returns the attempt's resolution.
Task<proto::IntentResolutionBatch::Resolution> decide_staged_attempt(LeaderTerm& term,
                                                                     proto::MutateCommand& staged) {
  const AttemptId attempt = *get_attempt(staged.plan());
  proto::IntentResolutionBatch::Resolution resolution;
  while (true) {
    Execution execution(term.state, staged.mutation().credentials(), staged.plan());
    if (evaluate_staged_attempt(staged.mutation(), execution, resolution)) {
      hit_probe<"transaction.staged_attempt_committed_by_new_leader">();
      co_return resolution;
    }
    const std::vector<Step> missing_steps = execution.take_prerequisites().missing_steps;
    if (missing_steps.empty()) break;
    auto prepared = co_await fence_step(term.shard, attempt, missing_steps.front());
    if (!prepared) break;
    *staged.mutable_plan()->add_prepared_steps() = std::move(*prepared);
  }
  hit_probe<"transaction.staged_attempt_aborted_by_new_leader">();
  encode(attempt, *resolution.mutable_request()->mutable_attempt());
  co_return resolution;
}

// Another recovery may decide otherwise, so nobody learns of this decision before it is applied.
Task<void> recover_staged_attempt(LeaderTerm& term, AttemptRegistry& registry,
                                  proto::MutateCommand staged) {
  const proto::IntentResolutionBatch::Resolution resolution =
      co_await decide_staged_attempt(term, staged);
  proto::PartitionCommand command;
  *command.mutable_resolution_batch()->add_resolutions() = resolution;
  while (!co_await term.propose(command)) co_await runtime::sleep_for(term.shard.loop, kRetryDelay);
  std::optional<proto::CommitRecord> commit;
  if (resolution.has_staged_commit()) commit = resolution.staged_commit().record();
  registry.end_attempt(staged.plan(), std::move(commit));
}

}  // namespace

StagedAttempt::StagedAttempt(LeaderTerm& term, AttemptRegistry& registry, AttemptId attempt)
    : term_(term), registry_(registry), attempt_(attempt), timeout_(term.shard.loop) {
  timeout_.start_after(term.shard.options.intent_timeout, [this] {
    hit_probe<"transaction.staging_timed_out">();
    unstage();
  });
}

std::optional<proto::ReplyRecord> StagedAttempt::try_commit(const proto::MutateCommand& command) {
  const auto is_fenced = [](const proto::PreparedStep& step) { return step.reply().is_fenced(); };
  if (unstaged_ || std::ranges::any_of(command.plan().prepared_steps(), is_fenced)) {
    return std::nullopt;
  }
  Execution execution(term_.state, command.mutation().credentials(), command.plan());
  SmallArena arena;
  auto& resolution = arena.create_message<proto::IntentResolutionBatch::Resolution>();
  auto reply = evaluate_staged_attempt(command.mutation(), execution, resolution);
  if (!reply) return std::nullopt;

  timeout_.cancel();
  std::ignore = term_.resolution_queue.add_commit(resolution, execution.take_local_steps());
  registry_.end_staged_attempt(resolution.staged_commit().record());
  return reply;
}

void StagedAttempt::unstage() {
  if (unstaged_) return;
  unstaged_.emplace(term_.resolution_queue.add_abort(attempt_));
  term_.resolution_queue.flush();
}

Task<Result<void>> StagedAttempt::wait_until_unstaged() {
  unstage();
  runtime::Future<Result<void>>& unstaged = *unstaged_;
  co_return co_await unstaged;
}

void recover_staged_attempts(LeaderTerm& term, AttemptRegistry& registry) {
  for (const AttemptId attempt : term.state.intents.list_attempts(term.get_applied_index())) {
    const IntentTable::Intent* intent = term.state.intents.find_staging_record(attempt);
    if (intent == nullptr) continue;
    term.spawn(recover_staged_attempt(
        term, registry, parse_record<proto::IntentRecord>(intent->record).staging().command()));
  }
}

}  // namespace tetherfs::metadata
