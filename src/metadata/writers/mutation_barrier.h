#pragma once

#include "metadata/writers/subtree_barriers.h"
#include "metadata/writers/writer_monitor.h"

namespace tetherfs::metadata {

// The writer barrier of one mutation, on the leader of its home partition. Each transmission of the
// mutation has its own instance, and continues the waits of the earlier ones.
//
// Callers must hold no intent: it would block the commits for which the barrier waits.
class MutationBarrier {
 public:
  // `mutation` must outlive the instance.
  MutationBarrier(LeaderTerm& term, WriterMonitor& monitor, SubtreeBarriers& subtrees,
                  const proto::Mutation& mutation)
      : term_(term), monitor_(monitor), subtrees_(subtrees), mutation_(mutation) {}

  // Returns whether the mutation is a rename or a link.
  [[nodiscard]] bool is_publication() const {
    return mutation_.has_rename() || mutation_.has_link();
  }
  // Returns Plan.writer_barrier_index.
  [[nodiscard]] LogIndex get_barrier_index() const;

  // Checks the caller's permission for a write, a change of attributes or an acceptance. Gives
  // Error::kConflict if it is refused and an intent may change that.
  [[nodiscard]] Result<void> authorize_operand() const;

  // Returns whether the mutation is a truncation or an acceptance of a file that has writers or
  // fences.
  [[nodiscard]] bool has_unflushed_operand() const;
  // Runs the barrier of such a mutation. After an error, the client must send it again.
  Task<Result<void>> flush_operand();

  Task<Result<void>> revoke_exclusive_writer(ObjectId file) {
    return monitor_.revoke_exclusive_writer(file);
  }

  // Runs the barrier of a publication for `object`, a file or a directory of any partition. An
  // error for which is_publication_error is true answers the mutation. After another, the client
  // must send it again.
  Task<Result<void>> flush_object(EntryTarget object, runtime::MonotonicTime deadline);
  // Replaces an error that a client of an earlier release does not know.
  [[nodiscard]] Result<void> convert_verdict(Result<void> verdict) const;

 private:
  [[nodiscard]] ObjectId get_operand() const;
  [[nodiscard]] bool truncates_to_zero() const {
    return mutation_.set_attributes().has_size() && mutation_.set_attributes().size() == 0;
  }
  [[nodiscard]] proto::WriterBarrier make_barrier(proto::WriterBarrier::Purpose purpose) const;

  LeaderTerm& term_;
  WriterMonitor& monitor_;
  SubtreeBarriers& subtrees_;
  const proto::Mutation& mutation_;
};

// Returns whether the participant must refuse `step` until its barrier has run. That is never so
// before kRegisteredWriters, because replicas of an earlier release ignore Plan.flushed_objects.
[[nodiscard]] bool is_flush_required(const PartitionState& state, const proto::Step& step);

}  // namespace tetherfs::metadata
