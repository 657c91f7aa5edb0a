#pragma once

#include <optional>
#include <vector>

#include "metadata/operations/steps.h"

namespace tetherfs::metadata {

// A directory that a rename moves, and the parent that must not lie below it.
struct DirectoryMove {
  ObjectId directory{};
  ObjectId new_parent{};
};

// What must happen before a mutation can have an answer.
struct Prerequisites {
  std::optional<Lock> blocking_lock;
  std::vector<proto::Step> missing_steps;
  bool marks_directory = false;  // One of `missing_steps` gives a directory another parent.
  std::optional<DirectoryMove> unchecked_move;

  [[nodiscard]] bool are_met() const {
    return !blocking_lock && missing_steps.empty() && !unchecked_move;
  }
};

// One run of a mutation in its home partition.
//
// Each operation is written once, as if the whole tree were local. The coordinator runs it to learn
// which steps it must prepare, and every replica runs it again when it applies the commit entry. A
// call that cannot be answered yet returns Error::kConflict and adds to the prerequisites.
class Execution : public View {
 public:
  Execution(const PartitionState& state, const proto::Credentials& caller, const proto::Plan& plan);

  [[nodiscard]] const proto::Plan& get_plan() const { return plan_; }

  // Returns the result of `step`: from its intent if the plan has one, else by checking it here.
  // The step takes effect only if the whole operation succeeds.
  Result<proto::StepResult> run_step(proto::Step step);
  // As run_step, but requires an intent even in the home partition.
  Result<proto::StepResult> run_prepared_step(proto::Step step);
  // As run_prepared_step, for a step that gives a directory another parent. Its intent is the mark
  // that concurrent ancestor validations must see.
  Result<proto::StepResult> mark_directory(proto::Step step);

  // Returns the state of an entry of the home partition, which set_entry may then change.
  Result<proto::EntryState> inspect_entry(const Link& entry);
  void set_entry(const Link& entry, std::optional<EntryTarget> target);

  // Drops the steps run so far, for an operation that succeeds without an effect.
  void discard_steps();

  // Returns Error::kInvalidArgument if `move` would form a cycle. Its step must be prepared.
  Result<void> check_no_cycle(DirectoryMove move);

  [[nodiscard]] Prerequisites take_prerequisites();
  // The steps of a successful operation: those to apply here, and those that have an intent.
  [[nodiscard]] const std::vector<proto::Step>& get_local_steps() const { return local_steps_; }
  [[nodiscard]] const std::vector<const proto::Plan::PreparedStep*>& get_used_intents() const {
    return used_intents_;
  }

 private:
  [[nodiscard]] const proto::Plan::PreparedStep* find_prepared(const proto::Step& step) const;

  const proto::Plan& plan_;
  Prerequisites prerequisites_;
  std::vector<proto::Step> local_steps_;
  std::vector<const proto::Plan::PreparedStep*> used_intents_;
};

// Returns the attempt that `plan` belongs to, if it has begun to prepare steps.
[[nodiscard]] std::optional<AttemptId> get_attempt(const proto::Plan& plan);

}  // namespace tetherfs::metadata
