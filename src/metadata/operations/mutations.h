#pragma once

#include "metadata/operations/execution.h"

// The mutations, one file each. Requests have passed validate_request.
namespace tetherfs::metadata {

using MutationResult = Result<proto::MutationReply>;

// These may involve other partitions. They consist of steps and change nothing themselves.
MutationResult plan_link(const proto::Mutation& mutation, Execution& execution, Timestamp time);
MutationResult plan_remove(const proto::Mutation& mutation, Execution& execution);
MutationResult plan_rename(const proto::Mutation& mutation, Execution& execution);
MutationResult plan_repair_entry(const proto::RepairEntryRequest& request, Execution& execution);
MutationResult plan_retag(const proto::RetagRequest& request, Execution& execution);
// Creates a directory in the plan's directory_partition.
MutationResult plan_remote_create(const proto::CreateRequest& request, Execution& execution,
                                  Timestamp time);
// Creates a whiteout with the parent link `link`. The caller must point that entry to the result.
Result<EntryTarget> plan_whiteout(const Link& link, EntryState entry, Execution& execution);

// A mutation of the home partition alone, while its log entry is applied.
struct LocalMutation {
  Execution& execution;
  PartitionState& state;
  ApplyPoint point;
  std::uint64_t client = 0;

  // Returns Error::kLockLost if `lease` is set and is no longer the client's.
  Result<void> check_lease(std::uint64_t lease) const;
};

// Returns the object if the caller may make these changes.
Result<Object> authorize_set_attributes(const proto::SetAttributesRequest& request, View& view);
// Returns the object, or the error with which apply_set_attributes would refuse the caller.
Result<Object> check_set_attributes(const proto::SetAttributesRequest& request,
                                    const LocalMutation& mutation);

// These change the state once nothing can fail any more.
MutationResult apply_create(const proto::CreateRequest& request, const LocalMutation& mutation);
MutationResult apply_set_attributes(const proto::SetAttributesRequest& request,
                                    const LocalMutation& mutation);
MutationResult apply_write(const proto::WriteRequest& request, const LocalMutation& mutation);
MutationResult apply_set_xattr(const proto::SetXattrRequest& request,
                               const LocalMutation& mutation);
MutationResult apply_set_file_lock(const proto::SetFileLockRequest& request,
                                   const LocalMutation& mutation);
MutationResult apply_cancel(const proto::RequestId& id, const LocalMutation& mutation);
MutationResult apply_relink_orphan(const proto::RelinkOrphanRequest& request,
                                   const LocalMutation& mutation);

// Runs a mutation that consists of steps. Returns nothing for the other kinds.
[[nodiscard]] std::optional<MutationResult> plan_mutation(const proto::Mutation& mutation,
                                                          Execution& execution, Timestamp time);
// Runs any mutation while its log entry is applied. The caller applies the steps of `execution`.
MutationResult run_mutation(const proto::Mutation& mutation, Execution& execution,
                            PartitionState& state, ApplyPoint point);

[[nodiscard]] proto::MutationReply make_attributes_reply(const Attributes& attributes);

}  // namespace tetherfs::metadata
