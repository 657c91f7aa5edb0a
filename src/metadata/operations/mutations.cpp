#include "metadata/operations/mutations.h"

#include <algorithm>
#include <utility>

#include "base/error_table.h"
#include "base/planted_bug.h"
#include "metadata/operations/changed_items.h"
#include "metadata/sealing/seal_mutations.h"
#include "metadata/trash/trash_requests.h"
#include "metadata/writers/evicted_hosts.h"
#include "metadata/writers/writer_updates.h"
#include "protocol/conversions.h"

namespace tetherfs::metadata {
namespace {

// A link, a removal and a rename check Mutation.max_truncation_time in their steps or plans.
bool is_operand_truncated(const proto::Mutation& mutation, const PartitionState& state) {
  const std::uint64_t id = std::max({mutation.write().object(), mutation.set_attributes().object(),
                                     mutation.set_xattr().object()});
  if (id == 0 || !mutation.has_max_truncation_time()) return false;
  const auto object = state.objects.find(ObjectId{id});
  return object &&
         object->is_truncated_after(protocol::decode_time(mutation.max_truncation_time()));
}

}  // namespace

std::optional<MutationResult> plan_mutation(const proto::Mutation& mutation, Execution& execution,
                                            Timestamp time) {
  if (execution.get_plan().lacks_snapshot_space()) return MutationResult(Error::kNoSpace);
  if (mutation.has_link()) return plan_link(mutation, execution, time);
  if (mutation.has_remove()) return plan_remove(mutation, execution);
  if (mutation.has_rename()) return plan_rename(mutation, execution);
  if (mutation.has_repair_entry()) return plan_repair_entry(mutation.repair_entry(), execution);
  if (mutation.has_retag()) return plan_retag(mutation.retag(), execution);
  if (mutation.has_purge_entry()) return plan_purge(mutation.purge_entry(), execution);
  if (execution.get_plan().has_directory_partition()) {
    return plan_remote_create(mutation.create(), execution, time);
  }
  return std::nullopt;
}

MutationResult run_mutation(const proto::Mutation& mutation, Execution& execution,
                            PartitionState& state, ApplyPoint point) {
  auto result = plan_mutation(mutation, execution, point.time);
  // The conflict may be with a staged attempt of this mutation.
  if (result && result->has_error(Error::kConflict)) return Error::kConflict;
  if (const auto status = check_host_epoch(state, mutation, execution.get_plan());
      !status &&
      !(execution.get_plan().has_attempt() && is_planted(PlantedBug::kCommitIgnoresEviction))) {
    return status.error();
  }
  if (result) {
    if (*result && !check_steps_recalled(execution)) return Error::kConflict;
    return std::move(*result);
  }
  for (const auto& operand : execution.get_plan().flushed_objects()) {
    if (operand.error() != 0) return decode_error(operand.error());
  }
  if (find_exclusive_operand(state, mutation)) return Error::kConflict;
  if (is_operand_truncated(mutation, state)) return Error::kWriterRevoked;
  const LocalMutation local{execution, state, point, mutation.id().client()};
  switch (mutation.operation_case()) {
    case proto::Mutation::kCreate:
      return apply_create(mutation.create(), local);
    case proto::Mutation::kSetAttributes:
      return apply_set_attributes(mutation.set_attributes(), local);
    case proto::Mutation::kWrite:
      return apply_write(mutation.write(), local);
    case proto::Mutation::kSetXattr:
      return apply_set_xattr(mutation.set_xattr(), local);
    case proto::Mutation::kSetFileLock:
      return apply_set_file_lock(mutation.set_file_lock(), local);
    case proto::Mutation::kAcceptFile:
      return apply_accept_file(mutation.accept_file(), local);
    case proto::Mutation::kCancel:
      return apply_cancel(mutation.id(), local);
    case proto::Mutation::kRelinkOrphan:
      return apply_relink_orphan(mutation.relink_orphan(), local);
    case proto::Mutation::kPurgeTrash:
      return apply_purge_trash(mutation.purge_trash(), local);
    case proto::Mutation::kSeal:
      return apply_seal(mutation.seal(), local);
    default:
      return Error::kUnsupported;
  }
}

Result<void> LocalMutation::check_lease(std::uint64_t lease) const {
  if (lease == 0 || lease == state.file_locks.get_lease(client)) return {};
  if (is_planted(PlantedBug::kNoLockFence)) return {};
  return Error::kLockLost;
}

proto::MutationReply make_attributes_reply(const Attributes& attributes) {
  proto::MutationReply reply;
  protocol::encode(attributes, *reply.mutable_attributes());
  return reply;
}

}  // namespace tetherfs::metadata
