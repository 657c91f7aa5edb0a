#include "metadata/apply.h"

#include <algorithm>
#include <map>
#include <utility>

#include "base/error_table.h"
#include "base/probe.h"
#include "metadata/identifier_skip.h"
#include "metadata/operations/mutations.h"
#include "protocol/conversions.h"

namespace tetherfs::metadata {
namespace {

constexpr std::uint32_t kRootMode = 0755;

class Applier {
 public:
  Applier(PartitionState& state, ApplyPoint point, std::vector<Lock>& released_locks)
      : state_(state), point_(point), released_locks_(released_locks) {}

  void initialize(const proto::InitializeCommand& command) {
    if (state_.is_initialized()) return;
    state_.header.update([&](proto::PartitionHeader& header) {
      header.set_format_version(command.format_version());
    });
    if (state_.partition == kRootPartition) create_root();
    if (command.recovery_epoch() != 0) skip_lost_identifiers(command.recovery_epoch());
  }

  // Lost entries may have granted or released locks, so every lease ends.
  void recover(const proto::InitializeCommand& command) {
    if (!state_.is_initialized()) return initialize(command);
    skip_lost_identifiers(command.recovery_epoch());
    if (!command.defers_lock_erasure()) return state_.file_locks.expire_all();
    state_.header.update([&](proto::PartitionHeader& header) {
      header.set_min_lease(header.lease_offset() + point_.index);
    });
    state_.file_locks.end_leases_below(state_.header->min_lease());
  }

  // The commit point of every mutation: its conditions, its effect in this partition, its decision
  // for the other partitions and its stored reply are one log entry.
  MutateOutcome mutate(const proto::MutateCommand& command) {
    const proto::Mutation& mutation = command.mutation();
    MutateOutcome outcome{.reply = state_.sessions.find_reply(mutation.id())};
    if (outcome.reply) return outcome;

    Execution execution(state_, mutation.credentials(), command.plan());
    auto result = run_mutation(mutation, execution, state_, point_);
    if (result.has_error(Error::kConflict)) {
      outcome.blocking_lock = execution.get_blocking_lock();
      return outcome;
    }
    outcome.reply.emplace().set_error(encode_status(result));
    if (result) {
      *outcome.reply->mutable_reply() = std::move(*result);
      for (const proto::Step& step : execution.get_local_steps()) apply_step(state_, step, point_);
      if (command.plan().has_attempt()) outcome.commit = commit_intents(execution);
    }
    state_.sessions.store_reply(mutation.id(), *outcome.reply);
    return outcome;
  }

  PrepareOutcome prepare(const proto::PrepareRequest& request) {
    proto::IntentRecord intent;
    *intent.mutable_attempt() = request.attempt();
    *intent.mutable_priority() = request.priority();
    *intent.mutable_step() = request.step();

    View view(state_, request.credentials(), decode(request.attempt()));
    auto result = request.step().has_create_directory() ? reserve_id(*intent.mutable_step())
                                                        : check_step(view, request.step());
    if (result.has_error(Error::kConflict)) return {};
    if (result) *intent.mutable_result() = std::move(*result);
    intent.mutable_result()->set_error(encode_status(result));

    proto::PrepareReply reply;
    reply.set_intent_index(point_.index);
    *reply.mutable_result() = intent.result();
    state_.intents.insert({point_.index, std::move(intent)});
    return {std::move(reply)};
  }

  // An intent that `decision` does not name is dropped even if its attempt committed: it is a late
  // duplicate of a prepare, or a step that the commit did not need.
  void resolve(AttemptId attempt, const proto::Decision& decision) {
    const ApplyPoint commit_point{point_.index, protocol::decode_time(decision.commit_time())};
    const auto& indexes = decision.intent_indexes();
    for (const auto& [index, intent] : state_.intents.take(attempt)) {
      released_locks_.push_back(get_lock(intent.step()));
      if (intent.result().error() != 0) continue;
      if (std::find(indexes.begin(), indexes.end(), index) != indexes.end()) {
        apply_step(state_, intent.step(), commit_point);
        continue;
      }
      if (!indexes.empty()) hit_probe<"transaction.unused_intent_of_commit_dropped">();
      if (intent.step().has_create_directory()) {
        hit_probe<"transaction.reserved_id_released">();
        state_.objects.erase(ObjectId{intent.step().object()});
      }
    }
  }

  // Leaves the bytes and the attributes as they were, so no intent conflicts with it.
  bool replace_extents(const proto::ReplaceExtentsCommand& command) {
    auto file = state_.objects.find(ObjectId{command.object()});
    const auto is_unchanged = [&](const auto& old) { return state_.extents.contains(*file, old); };
    const auto is_fenced = [&](const auto& extent) { return state_.chunks.is_fenced(extent); };
    if (!file || !std::ranges::all_of(command.old_extents(), is_unchanged) ||
        std::ranges::any_of(command.new_extents(), is_fenced)) {
      hit_probe<"metadata.compaction_outdated">();
      return false;
    }
    state_.extents.write(*file, command.new_extents(), 0, point_.index);
    return true;
  }

 private:
  void create_root() {
    check(state_.objects.allocate() == kRootId, "the root is the first object");
    Object root;
    root.id = kRootId;
    root.type = ObjectType::kDirectory;
    root.mode = kRootMode;
    root.uid = state_.parameters.root_uid();
    root.gid = state_.parameters.root_gid();
    root.link_count = 2;
    mark_created(root, protocol::decode_time(state_.parameters.format_time()));
    state_.objects.put(root);
  }

  void skip_lost_identifiers(std::uint64_t epoch) {
    state_.header.update(
        [&](proto::PartitionHeader& header) { skip_identifiers_after_recovery(header, epoch); });
  }

  // Holds a number for the directory of `step` with a record that has no link.
  Result<proto::StepResult> reserve_id(proto::Step& step) {
    const auto id = state_.objects.allocate();
    if (!id) return id.error();
    Object placeholder;
    placeholder.id = *id;
    placeholder.type = ObjectType::kDirectory;
    state_.objects.put(placeholder);
    step.set_object(to_underlying(*id));
    proto::StepResult result;
    result.mutable_attributes()->set_id(to_underlying(*id));
    return result;
  }

  // Resolves the attempt's intents in this partition and records the decision for the others.
  std::optional<proto::CommitRecord> commit_intents(const Execution& execution) {
    std::map<GroupId, proto::Decision> decisions;
    for (const auto* prepared : execution.get_used_intents()) {
      auto& decision = decisions[get_partition(ObjectId{prepared->step().object()})];
      decision.add_intent_indexes(prepared->reply().intent_index());
      decision.set_commit_time(protocol::encode_time(point_.time));
    }
    const proto::AttemptId& attempt = execution.get_plan().attempt();
    resolve(decode(attempt), decisions[state_.partition]);
    decisions.erase(state_.partition);
    if (decisions.empty()) return std::nullopt;

    proto::CommitRecord record;
    *record.mutable_attempt() = attempt;
    for (auto& [partition, decision] : decisions) {
      auto& participant = *record.add_participants();
      participant.set_partition(to_underlying(partition));
      *participant.mutable_decision() = std::move(decision);
    }
    state_.commits.insert(record);
    return record;
  }

  PartitionState& state_;
  ApplyPoint point_;
  std::vector<Lock>& released_locks_;
};

}  // namespace

AppliedCommand apply_command(PartitionState& state, LogIndex index,
                             const proto::PartitionCommand& command) {
  AppliedCommand applied;
  Applier applier(state, {index, protocol::decode_time(command.time())}, applied.released_locks);
  if (command.has_identifier_skip()) {
    state.header.update([&](proto::PartitionHeader& header) {
      skip_identifiers_by_time(header, state.parameters, protocol::decode_time(command.time()),
                               command.identifier_skip());
    });
  }
  switch (command.kind_case()) {
    case proto::PartitionCommand::kMutate:
      applied.outcome = applier.mutate(command.mutate());
      if (const proto::Mutation& mutation = command.mutate().mutation();
          mutation.has_set_file_lock()) {
        applied.unlocked_files.push_back(ObjectId{mutation.set_file_lock().object()});
      }
      break;
    case proto::PartitionCommand::kPrepare:
      applied.outcome = applier.prepare(command.prepare());
      break;
    case proto::PartitionCommand::kResolve:
      applier.resolve(decode(command.resolve().attempt()), command.resolve().decision());
      break;
    case proto::PartitionCommand::kInitialize:
      applier.initialize(command.initialize());
      break;
    case proto::PartitionCommand::kRecover:
      applier.recover(command.recover());
      break;
    case proto::PartitionCommand::kForgetCommits:
      for (const auto& attempt : command.forget_commits().attempts()) state.commits.erase(attempt);
      break;
    case proto::PartitionCommand::kCollectOrphans:
      state.orphans.collect(command.collect_orphans(), index);
      break;
    case proto::PartitionCommand::kExpireSessions:
      state.sessions.expire(command.expire_sessions());
      break;
    case proto::PartitionCommand::kTrimObjects:
      state.trims.trim_next(index);
      break;
    case proto::PartitionCommand::kForgetGarbage:
      state.chunks.forget_garbage(command.forget_garbage());
      break;
    case proto::PartitionCommand::kFenceChunks:
      applied.outcome = state.chunks.fence(command.fence_chunks());
      break;
    case proto::PartitionCommand::kReplaceExtents:
      applied.outcome = applier.replace_extents(command.replace_extents());
      break;
    case proto::PartitionCommand::kClearWindowMarks:
      for (const auto& mark : command.clear_window_marks().marks()) {
        state.window_marks.clear({ObjectId{mark.object()}, mark.window(), mark.index()});
      }
      break;
    case proto::PartitionCommand::kExpireLease:
      applied.unlocked_files = state.file_locks.expire(command.expire_lease());
      break;
    case proto::PartitionCommand::KIND_NOT_SET:
      abort_process("the log holds a command that this version cannot apply");
  }
  return applied;
}

}  // namespace tetherfs::metadata
