#pragma once

#include <cstdint>
#include <functional>
#include <list>
#include <optional>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "client/request_sequencer.h"
#include "protocol/namespace.pb.h"
#include "runtime/state/state_store.h"
#include "tetherfs/result.h"

namespace tetherfs::client {

struct Call;

// Makes an operation take effect once, although a successor of this client repeats it.
//
// A mutation is saved before it is sent, and stays until its caller has used the result. If it
// belongs to an operation, it stays until that has finished, and so does the server's stored reply.
// The successor sends each saved mutation again with the same RequestId, and gives the result to
// the repeated operation in place of a new mutation.
//
// Before attach_store it does nothing. Session owns it.
class OperationLog {
 public:
  // Returns whether a Context::operation_id is that of an unfinished operation.
  using RunningPredicate = std::function<bool(std::uint64_t operation_id)>;

  // What a client needs so that a successor can learn the outcome of a mutation.
  struct Retention {
    RequestSequencer::Reservation reservation;
    runtime::StateStore::Record record{};
  };

  // A mutation of a predecessor.
  struct InheritedMutation {
    // The files cannot be restored without its outcome. Any other mutation may wait for a callback
    // to this client, and so for those files and for upcalls.
    [[nodiscard]] bool precedes_restore() const {
      return operation_id == 0 || last_write_number != 0;
    }
    [[nodiscard]] bool may_be_applied() const {
      return result || result.error() == Error::kOutcomeUnknown;
    }
    // Its registration is 0 if the mutation has none.
    [[nodiscard]] const proto::WriterUpdate& get_writer_update() const;

    Retention retention;
    GroupId partition{};
    proto::Mutation mutation;
    // As in Call.
    std::uint64_t fence_sequence = 0;
    std::uint64_t operation_id = 0;
    std::uint64_t last_write_number = 0;
    Result<proto::MutationReply> result = Error::kOutcomeUnknown;
  };

  explicit OperationLog(RequestSequencer& sequencer) : sequencer_(sequencer) {}

  void attach_store(runtime::StateStore& store, RunningPredicate is_running);
  // The caller sets the result of each that precedes_restore, and then calls the second function.
  [[nodiscard]] std::list<InheritedMutation>& get_inherited_mutations() { return inherited_; }
  void finish_recovery();

  // Commits the store. `mutation` has its RequestId.
  [[nodiscard]] runtime::StateStore::Record save_mutation(const Call& call, GroupId partition,
                                                          std::uint64_t session_index,
                                                          const proto::Mutation& mutation);
  // Returns the LockFence sequence for a call of the operation. That is `sequence`, unless the
  // operation is repeated. `has_locks` makes it save the first one.
  [[nodiscard]] std::uint64_t select_fence_sequence(std::uint64_t operation_id,
                                                    std::uint64_t sequence, bool has_locks);
  // Call when the mutation has succeeded, or may have.
  void retain_mutation(std::uint64_t operation_id, Retention retention);
  // Call when a write has entered a buffer.
  void record_accepted_bytes(std::uint64_t operation_id, std::uint64_t byte_count);
  // Returns whether it has released a reservation.
  bool finish_operation(std::uint64_t operation_id);

  // For a repeated operation

  // Gives the operation the LockFence sequence that was saved with it, or else `default_sequence`.
  void start_repetition(std::uint64_t operation_id, std::uint64_t default_sequence);
  // The caller sets the result of each, before it repeats the operation.
  [[nodiscard]] std::vector<InheritedMutation*> list_unresolved_mutations(
      std::uint64_t operation_id);
  [[nodiscard]] bool has_inherited_result(std::uint64_t operation_id) const;
  // Returns the first inherited mutation that may have been applied and was not taken, or null.
  [[nodiscard]] const proto::Mutation* find_applied_mutation(std::uint64_t operation_id) const;
  // Returns the result of the inherited mutation that has the purpose of `mutation`, once.
  [[nodiscard]] std::optional<Result<proto::MutationReply>> take_inherited_result(
      std::uint64_t operation_id, const proto::Mutation& mutation);
  // Returns the length of the prefix of its data that is buffered or committed.
  [[nodiscard]] std::uint64_t get_written_byte_count(std::uint64_t operation_id) const;

 private:
  struct Operation {
    std::vector<Retention> retentions;
    std::list<InheritedMutation> inherited_mutations;
    std::uint64_t accepted_byte_count = 0;
    runtime::StateStore::Record accepted_bytes_record;
    std::uint64_t inherited_fence_sequence = 0;  // Not 0 for a repeated operation.
    std::optional<runtime::StateStore::Record> fence_record;
  };

  RequestSequencer& sequencer_;
  runtime::StateStore* store_ = nullptr;
  RunningPredicate is_running_;
  std::list<InheritedMutation> inherited_;
  absl::flat_hash_map<std::uint64_t, Operation> operations_;
};

}  // namespace tetherfs::client
