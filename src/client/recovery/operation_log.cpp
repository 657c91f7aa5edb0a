#include "client/recovery/operation_log.h"

#include <algorithm>
#include <utility>

#include "base/planted_bug.h"
#include "client/session.h"
#include "protocol/saved_state.pb.h"
#include "runtime/state/saved_table.h"

namespace tetherfs::client {
namespace {

// The conditions, chunks and registrations of a repetition may differ. Only writes occur several
// times in one operation.
bool has_same_purpose(const proto::Mutation& inherited, const proto::Mutation& repeated) {
  if (inherited.write().has_attribute_changes()) return repeated.has_set_attributes();
  if (inherited.operation_case() != repeated.operation_case()) return false;
  const auto get_range = [](const proto::Extent& extent) {
    return std::pair(extent.offset(), extent.length());
  };
  return std::ranges::equal(inherited.write().extents(), repeated.write().extents(), {}, get_range,
                            get_range);
}

}  // namespace

const proto::WriterUpdate& OperationLog::InheritedMutation::get_writer_update() const {
  if (mutation.has_create()) return mutation.create().writer();
  return mutation.has_write() ? mutation.write().writer() : mutation.set_attributes().writer();
}

void OperationLog::attach_store(runtime::StateStore& store, RunningPredicate is_running) {
  store_ = &store;
  is_running_ = std::move(is_running);
  for (auto& record : store.take_records(proto::SAVED_MUTATION)) {
    const auto saved = runtime::parse_saved_message<proto::SavedMutation>(record.get_bytes());
    // The mutation of a finished operation has had its result, or was cancelled.
    const bool is_finished = saved.operation_id() != 0 && !is_running_(saved.operation_id());
    if (is_finished && saved.last_write_number() == 0) continue;
    const auto mutation = runtime::parse_saved_message<proto::Mutation>(saved.mutation());
    // The restored WriterFence counts the outcome as unknown.
    if (mutation.write().fence().action() != proto::WriterFence::CHECK) continue;
    const auto partition = static_cast<GroupId>(saved.partition());
    RequestSequencer::Reservation reservation(sequencer_, partition, saved.session_index(),
                                              mutation.id().sequence());
    inherited_.push_back({.retention = {std::move(reservation), std::move(record)},
                          .partition = partition,
                          .mutation = mutation,
                          .fence_sequence = saved.fence_sequence(),
                          .operation_id = is_finished ? 0 : saved.operation_id(),
                          .last_write_number = saved.last_write_number()});
  }
  for (auto& record : store.take_records(proto::SAVED_ACCEPTED_BYTES)) {
    if (!is_running_(record.get_key()) || is_planted(PlantedBug::kReplayedUpcallAppliesAgain))
      continue;
    Operation& operation = operations_[record.get_key()];
    operation.accepted_byte_count =
        runtime::parse_saved_message<proto::SavedAcceptedBytes>(record.get_bytes()).byte_count();
    operation.accepted_bytes_record = std::move(record);
  }
  for (auto& record : store.take_records(proto::SAVED_OPERATION_FENCE)) {
    if (!is_running_(record.get_key())) continue;
    Operation& operation = operations_[record.get_key()];
    operation.inherited_fence_sequence =
        runtime::parse_saved_message<proto::SavedOperationFence>(record.get_bytes()).sequence();
    operation.fence_record = std::move(record);
  }
}

void OperationLog::finish_recovery() {
  inherited_.remove_if([](const InheritedMutation& inherited) {
    return inherited.operation_id == 0 || is_planted(PlantedBug::kReplayedUpcallAppliesAgain);
  });
  while (!inherited_.empty()) {
    auto& mutations = operations_[inherited_.front().operation_id].inherited_mutations;
    mutations.splice(mutations.end(), inherited_, inherited_.begin());
  }
}

runtime::StateStore::Record OperationLog::save_mutation(const Call& call, GroupId partition,
                                                        std::uint64_t session_index,
                                                        const proto::Mutation& mutation) {
  if (store_ == nullptr) return {};
  proto::SavedMutation saved;
  saved.set_partition(to_underlying(partition));
  saved.set_session_index(session_index);
  mutation.SerializeToString(saved.mutable_mutation());
  saved.set_fence_sequence(call.sequence);
  saved.set_operation_id(call.operation_id);
  saved.set_last_write_number(call.last_write_number);
  auto record =
      runtime::save_message(*store_, proto::SAVED_MUTATION, mutation.id().sequence(), saved);
  store_->commit();
  return record;
}

// Each later request for an unlock commits the record.
std::uint64_t OperationLog::select_fence_sequence(std::uint64_t operation_id,
                                                  std::uint64_t sequence, bool has_locks) {
  if (store_ == nullptr || operation_id == 0) return sequence;
  const auto operation = operations_.find(operation_id);
  const bool is_known = operation != operations_.end();
  if (is_known && operation->second.inherited_fence_sequence != 0)
    sequence = operation->second.inherited_fence_sequence;
  if (has_locks && !(is_known && operation->second.fence_record) && is_running_(operation_id)) {
    proto::SavedOperationFence saved;
    saved.set_sequence(sequence);
    operations_[operation_id].fence_record =
        runtime::save_message(*store_, proto::SAVED_OPERATION_FENCE, operation_id, saved);
  }
  return sequence;
}

void OperationLog::retain_mutation(std::uint64_t operation_id, Retention retention) {
  if (store_ != nullptr && operation_id != 0 && is_running_(operation_id))
    operations_[operation_id].retentions.push_back(std::move(retention));
}

void OperationLog::record_accepted_bytes(std::uint64_t operation_id, std::uint64_t byte_count) {
  if (store_ == nullptr || !is_running_(operation_id)) return;
  Operation& operation = operations_[operation_id];
  proto::SavedAcceptedBytes saved;
  saved.set_byte_count(operation.accepted_byte_count += byte_count);
  operation.accepted_bytes_record =
      runtime::save_message(*store_, proto::SAVED_ACCEPTED_BYTES, operation_id, saved);
}

bool OperationLog::finish_operation(std::uint64_t operation_id) {
  return !operations_.empty() && operations_.erase(operation_id) > 0;
}

void OperationLog::start_repetition(std::uint64_t operation_id, std::uint64_t default_sequence) {
  Operation& operation = operations_[operation_id];
  if (operation.inherited_fence_sequence == 0)
    operation.inherited_fence_sequence = default_sequence;
  // Version 1 of the saved state has only these.
  for (const InheritedMutation& inherited : operation.inherited_mutations) {
    if (inherited.fence_sequence != 0) {
      operation.inherited_fence_sequence =
          std::min(operation.inherited_fence_sequence, inherited.fence_sequence);
    }
  }
}

std::vector<OperationLog::InheritedMutation*> OperationLog::list_unresolved_mutations(
    std::uint64_t operation_id) {
  std::vector<InheritedMutation*> mutations;
  if (!has_inherited_result(operation_id)) return mutations;
  for (InheritedMutation& inherited : operations_.at(operation_id).inherited_mutations) {
    if (!inherited.precedes_restore()) mutations.push_back(&inherited);
  }
  return mutations;
}

bool OperationLog::has_inherited_result(std::uint64_t operation_id) const {
  const auto operation = operations_.find(operation_id);
  return operation != operations_.end() && !operation->second.inherited_mutations.empty();
}

const proto::Mutation* OperationLog::find_applied_mutation(std::uint64_t operation_id) const {
  if (!has_inherited_result(operation_id)) return nullptr;
  const auto& mutations = operations_.at(operation_id).inherited_mutations;
  const auto inherited = std::ranges::find_if(mutations, &InheritedMutation::may_be_applied);
  return inherited != mutations.end() ? &inherited->mutation : nullptr;
}

std::optional<Result<proto::MutationReply>> OperationLog::take_inherited_result(
    std::uint64_t operation_id, const proto::Mutation& mutation) {
  if (!has_inherited_result(operation_id)) return std::nullopt;
  Operation& operation = operations_.at(operation_id);
  const auto inherited = std::ranges::find_if(
      operation.inherited_mutations,
      [&](const auto&
              other) {  // A refused mutation has had no effect, so its operation starts afresh.
        return other.may_be_applied() && has_same_purpose(other.mutation, mutation);
      });
  if (inherited == operation.inherited_mutations.end()) return std::nullopt;
  Result<proto::MutationReply> result = std::move(inherited->result);
  operation.retentions.push_back(std::move(inherited->retention));
  operation.inherited_mutations.erase(inherited);
  return result;
}

std::uint64_t OperationLog::get_written_byte_count(std::uint64_t operation_id) const {
  const auto operation = operations_.find(operation_id);
  if (operation == operations_.end()) return 0;
  std::uint64_t byte_count = operation->second.accepted_byte_count;
  for (const InheritedMutation& inherited : operation->second.inherited_mutations) {
    if (!inherited.result) continue;
    for (const proto::Extent& extent : inherited.mutation.write().extents())
      byte_count += extent.length();
  }
  return byte_count;
}

}  // namespace tetherfs::client
