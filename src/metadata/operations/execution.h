#pragma once

#include <optional>
#include <utility>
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
  bool needs_resolution = false;  // See View::needs_resolution.
  std::vector<Step> missing_steps;
  bool marks_directory = false;  // One of `missing_steps` gives a directory another parent.
  std::optional<DirectoryMove> unchecked_move;
  std::optional<EntryTarget> unflushed_object;  // Its writer barrier must run, without intents.

  [[nodiscard]] bool are_met() const {
    return !blocking_lock && missing_steps.empty() && !unchecked_move && !unflushed_object;
  }
  // A directory move is never staged, because no log holds the result of its validation.
  [[nodiscard]] bool allow_staging() const {
    return !blocking_lock && !missing_steps.empty() && !marks_directory && !unflushed_object;
  }
};

// One run of a mutation in its home partition.
//
// Each operation is written once, as if the whole tree were local. The coordinator runs it to learn
// which steps it must prepare, and every replica runs it again when it applies the commit entry. A
// call that cannot be answered yet returns Error::kConflict and adds to the prerequisites.
class Execution : public View {
 public:
  Execution(const PartitionState& state, const proto::Credentials& caller, const proto::Plan& plan,
            VisibleCommits commits = {});

  [[nodiscard]] const proto::Plan& get_plan() const { return plan_; }

  // Returns the result of `step`: from its intent if the plan has one, else by checking it here.
  // The step takes effect only if the whole operation succeeds.
  Result<StepResult> run_step(Step step);
  // As run_step, but requires an intent even in the home partition.
  Result<StepResult> run_prepared_step(Step step);
  // As run_prepared_step, for a step that gives a directory another parent. Its intent is the mark
  // that concurrent ancestor validations must see.
  Result<StepResult> mark_directory(Step step);

  // Returns the state of an entry of the home partition, which set_entry may then change.
  Result<EntryState> inspect_entry(const Link& entry);
  void set_entry(Link entry, std::optional<EntryTarget> target);
  // Runs the step that takes `link`, whose entry has the state `entry`, from its object.
  Result<StepResult> remove_link(const Link& link, const EntryState& entry);

  // Returns the step with which the caller removes or replaces `link`, whose entry has that state.
  [[nodiscard]] Step::RemoveLink make_removal(const Link& link, const EntryState& entry) const;

  // Drops the steps run so far, for an operation that succeeds without an effect.
  void discard_steps();

  // Returns Error::kInvalidArgument if `move` would form a cycle. Its step must be prepared.
  Result<void> check_no_cycle(DirectoryMove move);

  // Returns the verdict of the writer barrier for `object`.
  Result<void> require_flush(EntryTarget object);

  [[nodiscard]] Prerequisites take_prerequisites();
  // Returns the steps without an intent whose checks have succeeded.
  [[nodiscard]] const Steps& get_local_steps() const { return local_steps_; }
  [[nodiscard]] Steps take_local_steps() { return std::move(local_steps_); }
  [[nodiscard]] bool uses_all_intents() const {
    return std::cmp_equal(used_intents_.size(), plan_.prepared_steps_size());
  }
  // Fills the empty `record` with the decision for each partition whose intents the operation used.
  void encode_commit(Timestamp time, std::uint64_t epoch, proto::CommitRecord& record) const;
  // Returns Decision.epoch. `home_epoch` is that of the staging entry or of the commit entry.
  [[nodiscard]] std::uint64_t compute_epoch(std::uint64_t home_epoch) const;

 private:
  // The leader of a file in another partition makes this check when it receives the prepare.
  [[nodiscard]] bool has_unflushed_writers(ObjectId object) const;

  const proto::Plan& plan_;
  Prerequisites prerequisites_;
  Steps local_steps_;
  absl::InlinedVector<const proto::PreparedStep*, 4> used_intents_;
};

using PreparedSteps = google::protobuf::RepeatedPtrField<proto::PreparedStep>;

// Returns the first element for `step`, or null.
[[nodiscard]] const proto::PreparedStep* find_prepared_step(const PreparedSteps& prepared_steps,
                                                            const Step& step);

// Returns null unless the writer barrier for `object` has ended.
[[nodiscard]] const proto::Plan::FlushedObject* find_flushed_object(const proto::Plan& plan,
                                                                    ObjectId object);

// Returns the attempt that `plan` belongs to, if it has begun to prepare steps.
[[nodiscard]] std::optional<AttemptId> get_attempt(const proto::Plan& plan);

}  // namespace tetherfs::metadata
