// The commands that change registrations and marks. writer.proto defines their effects.
#pragma once

#include "metadata/operations/mutations.h"

namespace tetherfs::metadata {

// Returns the error with which a mutation of `file` that carries `update` must fail.
// `changes_content` is false only for a write without extents.
Result<void> check_writer_update(const PartitionState& state, const Object& file,
                                 const proto::WriterUpdate& update, bool changes_content);
// Call once check_writer_update has succeeded and the mutation has changed the caller's copy
// `file`, which the caller then passes to WriterTable::put_file. A REPORT_LOSS leaves a failure
// mark only with `names_fence`: the truncation of an earlier release would not remove it.
void apply_writer_update(const LocalMutation& mutation, Object& file,
                         const proto::WriterUpdate& update, bool names_fence = false);
// As the two functions above. An empty `fence` passes, and has no effect.
Result<void> check_writer_fence(const PartitionState& state, const Object& file,
                                const proto::WriterFence& fence);
void apply_writer_fence(const LocalMutation& mutation, Object& file,
                        const proto::WriterFence& fence);
// Call for the release of a fence. Returns whether it has changed the caller's copy `file`.
bool end_charge_of_orphan(const PartitionState& state, Object& file);
// Applies Mutation.released_fences. No intent depends on a fence, so none conflicts with this.
void apply_fence_releases(PartitionState& state, const proto::Mutation& mutation);
// Call when `session`, which may be 0, has truncated `file` to zero.
void record_own_truncation(WriterTable& writers, const Object& file, std::uint64_t session);
// Returns whether `session` has failed to write `file`, which another has since truncated to zero.
[[nodiscard]] bool is_superseded_writer(const PartitionState& state, const Object& file,
                                        std::uint64_t session);
// Returns the file that `mutation` must not change until its exclusive registration has ended.
[[nodiscard]] std::optional<ObjectId> find_exclusive_operand(const PartitionState& state,
                                                             const proto::Mutation& mutation);
// `file` is the state after the mutation. Has no effect before kRegisteredWriters.
void add_writer_reply(const PartitionState& state, const Object& file,
                      std::uint64_t previous_content_version, proto::MutationReply& reply);

// Returns the file if the caller may accept it.
Result<Object> authorize_accept_file(const proto::AcceptFileRequest& request, View& view);
MutationResult apply_accept_file(const proto::AcceptFileRequest& request,
                                 const LocalMutation& mutation);

// Returns false if an intent locks the file: the result of a staged attempt must not change.
bool apply_revocation(PartitionState& state, const proto::RevokeWritersCommand& command);
// For a forced recovery at `index`, which may have lost commits of any writer. A later one would
// then follow a hole. Marks each registered or fenced file as incomplete. Has no effect before
// kWriterFences.
void revoke_all_writers(PartitionState& state, LogIndex index);
// Call for each object that an intent from before revoke_all_writers has locked, once it is erased.
void mark_unlocked_file(PartitionState& state, ObjectId id);
// Returns whether revoke_all_writers has revoked `fence`. Its cell stays until it is released.
[[nodiscard]] bool predates_recovery(const PartitionState& state, const proto::WriterRecord& fence);

}  // namespace tetherfs::metadata
