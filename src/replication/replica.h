#pragma once

#include <any>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "protocol/cluster.pb.h"
#include "protocol/raft.pb.h"
#include "raft/progress.h"
#include "runtime/event_loop.h"
#include "storage/cell_validator.h"
#include "storage/row_store.h"
#include "tetherfs/result.h"
#include "tetherfs/task.h"

namespace tetherfs::replication {

inline constexpr std::size_t kMaxAnnouncedCommands = 8;

// The deterministic state of one group, kept in the replica's RowStore. All calls run on the
// group's event loop and never from within a call to Replica.
class StateMachine {
 public:
  virtual ~StateMachine() = default;

  // Rebuilds memory from the store: before the first apply, and after a snapshot replaced the
  // store. The store of a new group is empty. Must not write.
  virtual void load() = 0;

  // A hint that the committed `commands`, from `first_index` on, are applied next. Must not write.
  virtual void announce_commands(LogIndex /*first_index*/,
                                 std::span<const std::string_view> /*commands*/) {}

  // Returns true if the rows that the committed `command` reads are cached. Otherwise prefetches
  // them. May be called for later entries than the next, and repeatedly. Must not write.
  virtual bool preload_rows(LogIndex /*index*/, std::string_view /*command*/) { return true; }

  // Applies a committed command. The result goes to the proposer, if that is this replica.
  virtual std::any apply(LogIndex index, std::string_view command) = 0;

  // Returns whether `effects`, those of the last call of apply, are all that a follower needs.
  [[nodiscard]] virtual bool can_replace_command(std::string_view /*effects*/) const {
    return false;
  }
  // Returns whether a peer's `effects` are well formed. If not, the replica applies the command.
  [[nodiscard]] virtual bool are_effects_valid(std::string_view /*effects*/) const { return true; }
  // A snapshot is refused unless all its cells pass the result, which may outlive this object.
  [[nodiscard]] virtual storage::CellValidator get_cell_validator() const {
    return storage::accept_any_cell;
  }
  // The store has received the leader's `effects` of `command`, in place of a call of apply.
  virtual void on_effects_applied(std::string_view /*command*/, std::string_view /*effects*/) {}

  // This replica leads `term` and has applied every entry of earlier terms.
  virtual void on_leadership_gained(Term term) = 0;
  // Follows each on_leadership_gained, before any entry of a later term is applied. Pending
  // proposals and barriers fail after this call.
  virtual void on_leadership_lost() = 0;
  // Makes a leader grant no further lease in its term, and returns when those that it has granted
  // end. It is called once per tick until that time has passed, and only then does a transfer
  // start.
  virtual runtime::MonotonicTime end_leases() { return {}; }
  // After end_leases: whether the transfer starts at once, and the successor waits for that time.
  [[nodiscard]] virtual bool hands_over_leases() const { return false; }

  // Returns the commands that a forced recovery appends to the surviving log.
  [[nodiscard]] virtual std::vector<std::string> make_recovery_commands(
      const proto::ForceRecoveryRequest& /*request*/) const {
    return {};
  }

  // Has a value for a group whose entries refer to chunks, which a new voter must hold.
  [[nodiscard]] virtual std::optional<raft::ChunkStatus> get_chunk_status() const { return {}; }
  // Asks the leader of such a group to accept no new chunks, so that its members can catch up.
  virtual void set_writes_paused(bool /*is_paused*/) {}
  // Asks a replica of such a group to verify all its chunk files in the background.
  virtual void start_chunk_verification() {}
};

// One member of a Raft group, as its state machine's service sees it.
class Replica {
 public:
  virtual ~Replica() = default;

  [[nodiscard]] virtual GroupId get_group() const = 0;
  [[nodiscard]] virtual storage::RowStore& get_store() = 0;
  [[nodiscard]] virtual LogIndex get_applied_index() const = 0;
  // Returns the highest applied index that every voter is known to have in its log. A follower
  // returns 0.
  [[nodiscard]] virtual LogIndex get_fully_replicated_index() const = 0;
  // Returns the term of the entry in StateMachine::apply. Valid only during that call.
  [[nodiscard]] virtual Term get_applying_term() const = 0;
  // As of the applied index, so a state machine may depend on it.
  [[nodiscard]] virtual proto::Membership get_applied_membership() const = 0;
  [[nodiscard]] virtual std::optional<ServerId> get_leader() const = 0;
  // Has a value between on_leadership_gained and on_leadership_lost.
  [[nodiscard]] virtual std::optional<Term> get_leader_term() const = 0;

  // Appends `command` if this replica leads `term`, and returns the result of applying it. Commands
  // are appended in the order in which their Tasks start. Error::kNotLeader and Error::kOverloaded
  // mean that nothing was appended; after Error::kInterrupted the command may still commit.
  virtual Task<Result<std::any>> propose(Term term, std::string command) = 0;

  // Succeeds if no later leader had answered anything when the Task started, once this replica has
  // applied every entry that was committed then. Otherwise Error::kNotLeader. Takes a round trip to
  // a majority, unless the leadership proof is younger than kReadLeaseDuration.
  virtual Task<Result<void>> wait_for_read_barrier() = 0;

  // Returns the send time of the newest round that a majority has acknowledged in this term. A
  // lease may last until kMaxLeaseDuration after it. Returns MonotonicTime::min() if there is no
  // such round, if leases are disabled, and after StateMachine::end_leases.
  [[nodiscard]] virtual runtime::MonotonicTime get_leadership_proof_time() = 0;
  // Returns when every lease of earlier terms has ended. Until then, a leader must not propose a
  // change to anything that a lease can cover.
  [[nodiscard]] virtual runtime::MonotonicTime get_earlier_lease_expiry() const = 0;
};

}  // namespace tetherfs::replication
