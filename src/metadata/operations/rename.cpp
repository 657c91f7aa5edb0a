#include "base/probe.h"
#include "base/whiteout.h"
#include "metadata/operations/mutations.h"
#include "metadata/operations/permissions.h"
#include "metadata/writers/buffer_reports.h"

namespace tetherfs::metadata {
namespace {

// The move of the object at `old_link`, whose entry has the state `entry`. The arguments must
// outlive it.
class LinkMove {
 public:
  LinkMove(Execution& execution, const EntryState& entry, const Link& old_link,
           const Link& new_link, std::optional<std::int64_t> write_barrier_time,
           std::optional<std::int64_t> expected_change_time = std::nullopt, bool is_repair = false,
           std::optional<std::int64_t> max_truncation_time = std::nullopt,
           std::optional<std::uint64_t> guarded_session = std::nullopt)
      : execution_(execution), entry_(entry), old_link_(old_link), new_link_(new_link) {
    const EntryTarget moved = *entry.target;
    Step step{moved.id,
              Step::MoveLink{old_link, new_link, entry.requires_owner, expected_change_time,
                             write_barrier_time, is_repair, max_truncation_time, guarded_session}};
    if (moved.is_directory() && old_link.directory != new_link.directory) {
      directory_move_ = {moved.id, new_link.directory};
      result_ = execution.mark_directory(std::move(step));
    } else {
      result_ = execution.run_step(std::move(step));
    }
  }

  Result<void> check_step_result() const {
    if (!result_) return result_.error();
    return {};
  }

  // Gives the object the project of its new directory. Requires a successful check_step_result.
  // Within one project, this retags an object that the traversal of its directory would miss.
  Result<StepResult> inherit_project(std::uint64_t project) const {
    if (result_->project == project || is_planted(PlantedBug::kRenameKeepsProject)) return {};
    hit_probe<"projects.rename_changed_project">();
    return execution_.run_step(
        {entry_.target->id, Step::InheritProject{old_link_, new_link_, project,
                                                 /*checks_quota=*/entry_.project != project}});
  }

  Result<void> check_no_cycle() const {
    return directory_move_ ? execution_.check_no_cycle(*directory_move_) : Result<void>();
  }

 private:
  Execution& execution_;
  const EntryState& entry_;
  const Link& old_link_;
  const Link& new_link_;
  Result<StepResult> result_;
  std::optional<DirectoryMove> directory_move_;
};

// Returns the verdict of the writer barrier on the files below a directory.
Result<void> check_subtree(Execution& execution, const EntryState& entry) {
  if (!entry.target->is_directory() || !entry.is_writable ||
      execution.get_plan().writer_barrier_index() == 0 ||
      is_planted(PlantedBug::kNoDirectoryBarrier)) {
    return {};
  }
  return execution.require_flush(*entry.target);
}

// mv(1) answers EXDEV with a copy, which would publish the incomplete files of a directory.
Error select_error(Error retag_error, const Result<void>& subtree_status) {
  return retag_error == Error::kCrossesQuota && !subtree_status ? subtree_status.error()
                                                                : retag_error;
}

Result<void> replace_target(Execution& execution, EntryTarget moved, const EntryState& target_entry,
                            const Link& target, bool records_replacement) {
  const auto replaced = target_entry.target;
  if (!replaced) return {};
  if (moved.is_directory() != replaced->is_directory()) {
    return moved.is_directory() ? Error::kNotDirectory : Error::kIsDirectory;
  }
  Step::RemoveLink removal = execution.make_removal(target, target_entry);
  if (is_planted(PlantedBug::kReplacedFileSkipsTrash))
    removal.project = removal.directory_version = 0;
  if (records_replacement && !moved.is_directory() &&
      get_partition(moved.id) != get_partition(replaced->id)) {
    removal.replacement = moved.id;
  }
  const auto removed = execution.run_step({replaced->id, std::move(removal)});
  if (!removed) return removed.error();
  return {};
}

// Returns what the source entry names after a rename that is no exchange.
Result<std::optional<EntryTarget>> plan_source_target(const proto::RenameRequest& request,
                                                      const Link& source, const EntryState& entry,
                                                      Execution& execution) {
  if (!leaves_whiteout(static_cast<RenameMode>(request.mode())) ||
      is_planted(PlantedBug::kRenameOmitsWhiteout))
    return std::optional<EntryTarget>();
  const auto whiteout = plan_whiteout(source, entry, execution);
  if (!whiteout) return whiteout.error();
  return std::optional(*whiteout);
}

}  // namespace

MutationResult plan_rename(const proto::Mutation& mutation, Execution& execution) {
  const proto::RenameRequest& request = mutation.rename();
  const Link source{ObjectId{request.source_directory()}, request.source_name()};
  const Link target{ObjectId{request.target_directory()}, request.target_name()};
  const RenameMode mode = remove_whiteout_flag(static_cast<RenameMode>(request.mode()));

  const auto source_entry = execution.inspect_entry(source);
  if (!source_entry) return source_entry.error();
  const auto moved = source_entry->target;
  if (!moved) return Error::kNotFound;
  if (request.has_expected_source() && moved->id != ObjectId{request.expected_source()}) {
    return Error::kWouldBlock;
  }
  if (moved->id == ObjectId{execution.get_plan().cyclic_directory()}) {
    return Error::kInvalidArgument;
  }

  // The barrier precedes the intents, but the rename's own errors precede its verdict.
  const auto subtree_status =
      request.is_repair() ? Result<void>() : check_subtree(execution, *source_entry);
  if (subtree_status.has_error(Error::kConflict)) return Error::kConflict;

  // These steps run before any result is used, so that they are prepared in one round.
  const auto target_step =
      execution.run_step({target.directory, Step::SetEntry{target.name, moved}});
  const LinkMove move(
      execution, *source_entry, source, target, get_step_barrier_time(request),
      request.has_source_change_time() ? std::optional(request.source_change_time()) : std::nullopt,
      request.is_repair(), get_max_truncation_time(mutation), get_guarded_session(mutation));
  const auto source_target = plan_source_target(request, source, *source_entry, execution);
  if (!target_step) return target_step.error();
  const EntryState& target_entry = target_step->entry;
  const auto displaced = target_entry.target;

  if (displaced && request.has_expected_target() &&
      displaced->id != ObjectId{request.expected_target()}) {
    return Error::kWouldBlock;
  }
  if (request.required_target() != 0 &&
      (!displaced || displaced->id != ObjectId{request.required_target()})) {
    return Error::kWouldBlock;
  }
  if (displaced && mode == RenameMode::kNoReplace) return Error::kExists;
  if (!displaced && mode == RenameMode::kExchange) return Error::kNotFound;
  if (displaced && displaced->id == moved->id) {
    if (request.required_target() != 0) return Error::kWouldBlock;
    execution.discard_steps();
    return {};
  }
  if (!source_entry->is_writable && !request.is_repair()) return source_entry->get_write_error();
  if (!target_entry.is_writable) return target_entry.get_write_error();
  if (const auto status = move.check_step_result(); !status) return status.error();

  // Its result is used later, so that it is prepared in one round with the next step.
  // The step of a repair queues a retag, which checks no quota.
  auto retagged = request.is_repair() ? StepResult() : move.inherit_project(target_entry.project);
  if (mode == RenameMode::kExchange) {
    if (const auto status = check_subtree(execution, target_entry); !status) return status.error();
    const LinkMove reverse_move(execution, target_entry, target, source,
                                get_step_barrier_time(request),
                                /*expected_change_time=*/std::nullopt, /*is_repair=*/false,
                                get_max_truncation_time(mutation), get_guarded_session(mutation));
    if (const auto status = reverse_move.check_step_result(); !status) return status.error();
    const auto reverse_retagged = reverse_move.inherit_project(source_entry->project);
    if (retagged) retagged = reverse_retagged;
    if (!retagged) return select_error(retagged.error(), subtree_status);
    if (const auto status = reverse_move.check_no_cycle(); !status) return status.error();
    execution.set_entry(source, displaced);
  } else {
    // A host implies feature version 5. The partition's own version may rise during an attempt.
    const auto status = replace_target(execution, *moved, target_entry, target, request.has_host());
    if (!status) return status.error();
    if (!retagged) return select_error(retagged.error(), subtree_status);
    if (!source_target) return source_target.error();
    execution.set_entry(source, *source_target);
  }
  if (const auto status = move.check_no_cycle(); !status) return status.error();
  if (!subtree_status) return subtree_status.error();
  return {};
}

}  // namespace tetherfs::metadata
