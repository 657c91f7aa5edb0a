#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include "verify/history.h"
#include "verify/history_checker.h"
#include "verify/model/model.h"
#include "verify/operation_traits.h"
#include "verify/search/footprint.h"

namespace tetherfs::verify {

// A prefix of a linearization, which grows and shrinks at its end.
//
// Operations with a known result are ranked by their return. The *target* is the unfinished one of
// lowest rank, and the *pending* operations are the unfinished ones that were invoked before the
// target returned: only they can come next. The prefix grows by *moves*, each of which executes one
// step of a pending operation. After each move, every pending read or failure that fits the state
// is finished at once, which can never exclude a linearization.
class Linearization {
 public:
  struct Move {
    std::size_t operation = 0;
    std::size_t target_rank = 0;  // Before the move.
    std::size_t trail_size = 0;   // Before the move.
  };

  struct ExecutedStep {
    std::size_t operation = 0;
    Footprint footprint;
    Cursor previous_cursor;
    std::size_t previous_change_count = 0;
    std::uint64_t previous_progress_hash = 0;
  };

  // In `history`, which must outlive this object, exactly the mutations of unknown outcome have
  // Error::kOutcomeUnknown.
  Linearization(const History& history, const CheckOptions& options);

  // Returns false and changes nothing if the model rejects the step. Also rejects a move that
  // finishes the target if an earlier move for that target could have waited until after it, since
  // the search also tries that order.
  bool try_move(std::size_t operation);
  void undo_move();

  // Returns the pending operations that conflict with the target directly or through each other,
  // starting with the target. No other operation needs to precede the target. Ignores the
  // operations of unknown outcome for which `is_omitted` returns true.
  [[nodiscard]] std::vector<std::size_t> find_relevant_operations(
      absl::FunctionRef<bool(std::size_t)> is_omitted);
  [[nodiscard]] Footprint get_footprint(std::size_t operation) const;

  [[nodiscard]] bool is_complete() const { return target_rank_ == by_return_.size(); }
  [[nodiscard]] std::size_t get_target() const { return by_return_[target_rank_]; }
  [[nodiscard]] std::size_t get_target_rank() const { return target_rank_; }
  [[nodiscard]] bool is_unknown(std::size_t operation) const;
  [[nodiscard]] bool is_finished(std::size_t operation) const;
  [[nodiscard]] const History& get_history() const { return history_; }
  [[nodiscard]] const std::vector<Move>& get_moves() const { return moves_; }
  [[nodiscard]] const std::vector<ExecutedStep>& get_trail() const { return trail_; }
  [[nodiscard]] Model& get_model() { return model_; }
  [[nodiscard]] std::uint64_t get_step_count() const { return step_count_; }

  // Covers the tree and the progress of every operation with a known result.
  [[nodiscard]] std::uint64_t get_hash() const;
  // The operations of unknown outcome in the prefix, in its order.
  [[nodiscard]] const std::vector<std::size_t>& get_applied_unknowns() const {
    return applied_unknowns_;
  }

 private:
  [[nodiscard]] std::vector<std::size_t> get_pending(
      const absl::btree_set<std::size_t>& unfinished) const;
  StepOutcome execute_step(std::size_t operation);
  void undo_steps_to(std::size_t trail_size);
  void set_finished(std::size_t operation, bool is_finished);
  void finish_if_read_only(std::size_t operation);
  [[nodiscard]] bool could_delay_a_move() const;
  // Finishes pending reads and advances the target until neither is possible.
  void advance_target();
  void retire_objects(std::size_t rank);

  const History& history_;
  Model model_;
  std::vector<std::size_t> by_return_;
  std::vector<ObjectIds> last_mentioned_ids_;  // By rank.

  // Indexes of the history, and so in the order of invocation.
  absl::btree_set<std::size_t> unfinished_known_;
  absl::btree_set<std::size_t> unfinished_unknown_;
  std::vector<Cursor> cursors_;
  std::vector<std::size_t> applied_unknowns_;
  std::size_t target_rank_ = 0;
  std::uint64_t progress_hash_ = 0;

  std::vector<Move> moves_;
  std::vector<ExecutedStep> trail_;
  std::uint64_t step_count_ = 0;
};

}  // namespace tetherfs::verify
