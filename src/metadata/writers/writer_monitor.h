#pragma once

#include <span>
#include <tuple>

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "metadata/leader/leader_term.h"
#include "metadata/writers/callback_rounds.h"

namespace tetherfs::metadata {

// Below the lifetime of a mutation's transmission, so that a killed caller's rename cannot commit.
inline constexpr runtime::Duration kMaxBarrierWait = std::chrono::seconds(1);

// Runs the barriers of one partition's files for one term. specs/writers.pml is its model.
//
//   1. Record the start: the applied log index, and the number of the last round.
//   2. While a registration from before the start exists and no later round has finished, start a
//      round or wait for the running one.
//   3. Revoke a session that is silent or stalled only if the caller may then change or publish the
//      file. A reader proceeds without that session, and a rename or a link fails.
//   4. For a publication, check the marks.
//
// Only revocations are logged. A new leader runs each barrier again, with new timeouts.
class WriterMonitor {
 public:
  // What a writer that does not answer loses.
  enum class OnTimeout : std::uint8_t { kRevoke, kRevokeFence };

  explicit WriterMonitor(LeaderTerm& term);

  void start() { term_.spawn(advance_ticks()); }
  void stop() { rounds_.stop(); }

  [[nodiscard]] const SessionActivity& get_activity() const { return activity_; }
  // Counts a mutation as a message from the session that it names.
  void record_mutation(const proto::Request& request);
  void record_heartbeat(std::uint64_t session, std::uint64_t progress, rpc::ClientAddress address) {
    activity_.record_progress(session, progress, address);
  }
  [[nodiscard]] proto::SessionStatus get_status(std::uint64_t session) const;
  void on_registration_ended(WriterTable::EndedRegistration registration) {
    rounds_.remove_session(registration.file, registration.session, registration.is_fence);
  }

  // Runs `barrier` for a file of this partition. An absent file needs no wait. Error::kOverloaded
  // means that a second has passed, and that another call continues the barrier. A publication may
  // end with an error for which is_publication_error is true.
  //
  // The result holds only if this replica still led at some instant after the barrier's cause.
  Task<Result<void>> flush_file(ObjectId id, proto::WriterBarrier barrier,
                                runtime::MonotonicTime deadline = runtime::kNoDeadline);
  // As flush_file, for a file of any partition. A request to another one ends at `deadline`.
  Task<Result<void>> flush_any_file(ObjectId id, proto::WriterBarrier barrier,
                                    runtime::MonotonicTime deadline);
  // As flush_file, with that proof.
  Task<Result<void>> handle_flush(const proto::FlushWritersRequest& request);
  Task<Result<proto::PollWriterCallbacksReply>> handle_poll(const proto::Request& request);

  // As flush_file, for a truncation to zero. It first waits until each session with a fence, other
  // than `truncating_session`, has finished its running changes or is revoked. specs/fences.pml is
  // its model.
  Task<Result<void>> flush_before_truncation(ObjectId id, proto::WriterBarrier barrier,
                                             std::uint64_t truncating_session);

  // For an exclusive registration in data of feature version 5, which blocks every change of `id`.
  Task<Result<void>> revoke_exclusive_writer(ObjectId id);

  // Recalls the file's attributes and logs `revocation`. Fails with Error::kOverloaded while an
  // intent locks the file.
  Task<Result<void>> propose_revocation(proto::RevokeWritersCommand revocation);

 private:
  struct BarrierStart {
    LogIndex index = 0;
    std::uint64_t round_number = 0;
    Tick use_tick = 0;
    // Only for the fences of a truncation.
    runtime::MonotonicTime time{};
    int repetition_count = 0;
  };
  // The client, the sequence, the file, and whether it waits for fences.
  using BarrierId = std::tuple<std::uint64_t, std::uint64_t, ObjectId, bool>;

  Task<void> advance_ticks();
  void send_callback(std::uint64_t session, proto::WriterCallback callback) const;
  // Error::kOverloaded means that `deadline` has passed.
  Task<Result<void>> await_fence_holders(ObjectId id, std::uint64_t truncating_session,
                                         BarrierStart start, runtime::MonotonicTime deadline);
  [[nodiscard]] BarrierStart find_start(const BarrierId& id) const;
  void store_start(const BarrierId& id, BarrierStart start);
  // Returns the running round that the barrier must wait for, or null.
  CallbackRounds::Round* advance_rounds(const Object& file, const proto::WriterBarrier& barrier,
                                        const BarrierStart& start);
  CallbackRounds::Round* advance_fence_round(const Object& file, std::uint64_t truncating_session,
                                             const BarrierStart& start);
  // Records that a barrier waits for `session`, and returns whether it is silent or stalled.
  [[nodiscard]] bool check_timeouts(std::uint64_t session, const CallbackRounds::Round& round);
  [[nodiscard]] bool has_timed_out_session(const CallbackRounds::Round& round);
  void handle_timeouts(const Object& file, CallbackRounds::Round& round, OnTimeout action);
  void start_revocation(const Object& file, std::span<const std::uint64_t> sessions,
                        OnTimeout action);
  Task<void> run_revocation(proto::RevokeWritersCommand revocation);
  Result<void> check_file(const Object& file, const proto::WriterBarrier& barrier) const;

  LeaderTerm& term_;
  SessionActivity activity_;
  CallbackRounds rounds_;
  absl::flat_hash_map<BarrierId, BarrierStart> starts_;  // Of the barriers that have had to wait.
  absl::flat_hash_set<ObjectId> revoking_files_;
};

// Returns whether `error` is the verdict of a barrier on a file, and not a failure to run it.
[[nodiscard]] inline bool is_publication_error(Error error) {
  return error == Error::kWriteLost || error == Error::kFileAbandoned ||
         error == Error::kWritesPending;
}

}  // namespace tetherfs::metadata
