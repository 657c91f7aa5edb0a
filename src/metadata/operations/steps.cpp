#include "metadata/operations/steps.h"

#include <sys/stat.h>

#include "base/namespace_limits.h"
#include "base/planted_bug.h"
#include "base/probe.h"
#include "metadata/operations/permissions.h"
#include "metadata/projects/link_history.h"
#include "metadata/projects/retag_steps.h"
#include "metadata/writers/buffer_reports.h"
#include "metadata/writers/fence_index.h"
#include "protocol/conversions.h"

namespace tetherfs::metadata {
namespace {

Result<StepResult> check_entry(View& view, ObjectId directory_id, const std::string& name) {
  const auto directory = view.read_directory_for_entry(directory_id, name);
  if (!directory) return directory.error();

  StepResult result;
  EntryState& entry = result.entry;
  entry.target = view.find_entry(directory_id, name);
  entry.is_sealed = directory->is_sealed;
  entry.is_writable =
      !directory->is_sealed && has_access(view.get_caller(), *directory, kAccessWrite);
  entry.requires_owner = (directory->mode & S_ISVTX) != 0 && !is_root(view.get_caller()) &&
                         view.get_caller().uid() != directory->uid;
  if ((directory->mode & S_ISGID) != 0) entry.inherited_gid = directory->gid;
  entry.directory_depth = directory->depth;
  entry.project = directory->project;
  entry.directory_version = view.get_state().header.get_directory_version(directory->entry_version);
  if (directory->has_default_acl) entry.default_acl = directory->default_acl;
  return result;
}

// Returns whether a rerun may have begun to write `file` since publication.max_truncation_time.
// `publication` is a Step::AddLink or a Step::MoveLink.
bool has_later_rerun(const PartitionState& state, const Object& file, const auto& publication) {
  if (!publication.max_truncation_time) return false;
  const std::int64_t time = *publication.max_truncation_time;
  if (file.is_truncated_after(protocol::decode_time(time))) return true;
  if (!publication.guarded_session || file.type != ObjectType::kFile ||
      is_planted(PlantedBug::kGuardIgnoresFences)) {
    return false;
  }
  // Each fence with an acquisition time is in the index. The file's own cells may be uncached.
  if (!state.store.get(kFenceIndexRow, NumericColumn(to_underlying(file.id)))) return false;
  bool has_later_fence = false;
  state.writers.visit_fences(file, [&](std::uint64_t session, const proto::WriterRecord& fence) {
    has_later_fence = session != *publication.guarded_session && fence.acquisition_time() > time;
    return !has_later_fence;
  });
  return has_later_fence;
}

Result<StepResult> check_add_link(View& view, const Step& step) {
  const auto object = view.read_object(step.get_lock(), Via::kDescriptor);
  if (!object) return object.error();
  if (object->is_orphan() && !object->is_linkable_orphan()) return Error::kStale;
  if (object->is_directory()) return Error::kNotPermitted;
  if (object->is_sealed) return Error::kSealedLinkSource;
  if (object->link_count >= kMaxLinkCount) return Error::kTooManyLinks;
  if (has_later_rerun(view.get_state(), *object, *step.get_if<Step::AddLink>()))
    return Error::kWriterRevoked;
  const auto stored = check_writes_stored(*object, view.get_command_time(),
                                          step.get_if<Step::AddLink>()->write_barrier_time);
  if (!stored) return stored.error();
  // No retag reaches an unnamed file, and its only link moves all its bytes like a rename.
  const PartitionState& state = view.get_state();
  const std::uint64_t project = step.get_if<Step::AddLink>()->project;
  const auto admitted =
      object->is_orphan() && state.header.has_feature(protocol::Feature::kUnnamedFileTransfer)
          ? state.usage.check_transfer(*object, project)
          : state.usage.check_boundary(*object, project);
  if (!admitted) return admitted.error();
  return StepResult{{}, static_cast<const Attributes&>(*object)};
}

// Returns the object of `step` if the caller may take `link` from it.
Result<Object> read_linked_object(View& view, const Step& step, const Link& link,
                                  bool requires_owner) {
  auto object = view.read_object(step.get_lock(), Via::kHandle);
  if (!object) return object;
  // The coordinator read the entry without a lock. Its commit will notice the change.
  if (!view.get_state().objects.has_link(*object, link)) return Error::kNotFound;
  if (requires_owner && view.get_caller().uid() != object->uid &&
      !is_privileged(view.get_caller(), *object))
    return Error::kNotPermitted;
  return object;
}

// The interior of a removed sealed tree has no remover. A forced recovery may have lost its seal.
bool is_removal_of_interior(const PartitionState& state, const Step::RemoveLink& removal) {
  return removal.is_sealed_tree && !removal.remover_uid && removal.directory_version != 0 &&
         state.header.has_feature(protocol::Feature::kTrashVerification);
}

Result<StepResult> check_remove_link(View& view, const Step& step,
                                     const Step::RemoveLink& removal) {
  const auto object = read_linked_object(view, step, removal.link, removal.requires_owner);
  if (!object) return object.error();
  if (removal.is_sealed_tree) {
    if (!is_owner_or_root(view.get_caller(), *object)) return Error::kNotPermitted;
    if (!object->is_sealed && !is_removal_of_interior(view.get_state(), removal))
      return Error::kInvalidArgument;
  } else if (object->is_directory() && object->size > 0) {
    return Error::kNotEmpty;
  }
  if (!view.get_state().header.has_feature(protocol::Feature::kOrphanReplies)) return {};
  // The step locks the whole object, so the count holds until the commit.
  StepResult result{.attributes = {.link_count = object->link_count}};
  // The only modification that concerns a removal is the last truncation to zero.
  if (view.get_state().header.has_feature(protocol::Feature::kWriterFences))
    result.attributes.modification_time = object->truncation_time;
  // A file that may have unstored writes has no certain change time.
  if (view.get_state().header.has_feature(protocol::Feature::kConditionalRemoval) &&
      !object->has_writers) {
    result.attributes.change_time = object->change_time;
  }
  return result;
}

Result<StepResult> check_move_link(View& view, const Step& step, const Step::MoveLink& move) {
  const auto object = read_linked_object(view, step, move.old_link, move.requires_owner);
  if (!object) return object.error();
  if (move.expected_change_time &&
      move.expected_change_time != protocol::encode_time(object->change_time)) {
    return Error::kWouldBlock;
  }
  const bool changes_dot_dot =
      object->is_directory() && move.old_link.directory != move.new_link.directory;
  if (changes_dot_dot && !has_access(view.get_caller(), *object, kAccessWrite)) {
    return Error::kAccessDenied;
  }
  if (move.is_repair) return {};
  if (has_later_rerun(view.get_state(), *object, move)) return Error::kWriterRevoked;
  const auto stored =
      check_writes_stored(*object, view.get_command_time(), move.write_barrier_time);
  if (!stored) return stored.error();
  return StepResult{.project = object->project};
}

// False only if a faulty coordinator has committed a step whose check failed.
bool is_applicable(const PartitionState& state, const Step& step, const Object& object) {
  if (step.get_if<Step::CreateObject>() != nullptr) return true;
  if (object.is_linkable_orphan()) return step.get_if<Step::AddLink>() != nullptr;
  if (object.is_orphan()) {
    const auto* purge = step.get_if<Step::SetEntry>();
    return object.is_sealed && object.is_directory() && purge != nullptr && !purge->target;
  }
  if (step.is_retag()) return true;
  if (const auto* move = step.get_if<Step::MoveLink>()) {
    return state.objects.has_link(object, move->old_link);
  }
  if (const auto* removal = step.get_if<Step::RemoveLink>()) {
    return state.objects.has_link(object, removal->link);
  }
  return object.is_directory() ? step.get_if<Step::SetEntry>() != nullptr
                               : step.get_if<Step::AddLink>() != nullptr;
}

Object make_object(ObjectId id, const Step::CreateObject& creation, Timestamp time) {
  Object object{creation.attributes, creation.link};
  object.id = id;
  object.depth = creation.depth;
  object.project = creation.project;
  object.set_acls(creation.access_acl, creation.default_acl);
  mark_created(object, time);
  return object;
}

// The project of a file is that of its first link.
void add_link(PartitionState& state, const Step::AddLink& addition, Object& object) {
  if (!object.is_orphan()) return state.objects.add_link(object, addition.link);
  hit_probe<"orphan.linked">();
  state.orphans.link_orphan(object, addition.link);
  if (std::exchange(object.project, addition.project) != addition.project) count_retag(state);
}

// Call after the link is removed.
void queue_removal(PartitionState& state, const Step::RemoveLink& removal, ApplyPoint point,
                   const Object& object) {
  OrphanQueue::Item item{point.index, object.id, removal.replacement, removal.link};
  if (removal.replacement != ObjectId{} &&
      state.header.has_feature(protocol::Feature::kReplacedLinks)) {
    item.replacement_time = protocol::encode_time(point.time);
    item.has_other_links = !object.is_orphan();
  }
  if (object.is_orphan() || item.has_other_links) state.orphans.push(item);
}

// Call after the link is removed.
void add_to_trash(PartitionState& state, const Step::RemoveLink& removal, ApplyPoint point,
                  Object& object) {
  proto::TrashRecord record;
  record.set_directory(to_underlying(removal.link.directory));
  record.set_name(removal.link.name);
  if (removal.remover_uid) record.set_remover_uid(*removal.remover_uid);
  record.set_directory_version(removal.directory_version);
  const std::uint64_t project = object.is_project_root ? object.project : removal.project;
  const TrashKey key{project, point.time, object.id};
  const std::optional<TrashKey> added_key = state.trash.add_entry(object, key, record);
  if (object.is_project_root || !state.header.has_feature(protocol::Feature::kTrashVerification))
    return;
  // No retag enters a removed tree, whose entries take the project of their directory.
  if (removal.is_sealed_tree && std::exchange(object.project, project) != project)
    count_retag(state);
  // The removal of the interior of a sealed tree has no remover.
  if (removal.directory_version != 0 && removal.remover_uid)
    state.trash.add_unverified_removal(point.index, added_key.value_or(key), std::move(record));
}

}  // namespace

Result<StepResult> check_step(View& view, const Step& step) {
  if (const std::string* name = step.get_entry_name()) return check_entry(view, step.object, *name);
  if (const auto* move = step.get_if<Step::MoveLink>()) return check_move_link(view, step, *move);
  if (const auto* removal = step.get_if<Step::RemoveLink>()) {
    return check_remove_link(view, step, *removal);
  }
  if (step.get_if<Step::AddLink>() != nullptr) return check_add_link(view, step);
  if (step.get_if<Step::CreateObject>() != nullptr) return {};
  if (step.is_retag()) return check_retag_step(view, step);
  return Error::kUnsupported;
}

void apply_step(PartitionState& state, const Step& step, ApplyPoint point) {
  if (step.get_if<Step::InspectEntry>() != nullptr) return;
  auto object = state.objects.find(step.object);
  if (!object || !is_applicable(state, step, *object)) return;

  if (const auto* change = step.get_if<Step::SetEntry>()) {
    return state.entries.set(*object, change->name, change->target, point.time);
  }
  if (const auto* creation = step.get_if<Step::CreateObject>()) {
    return state.objects.put(make_object(object->id, *creation, point.time));
  }
  if (step.is_retag()) return apply_retag_step(state, step, std::move(*object), point);
  const std::uint64_t previous_link_version = object->link_version;
  const Link* removed_link = nullptr;
  if (const auto* addition = step.get_if<Step::AddLink>()) {
    add_link(state, *addition, *object);
  } else if (const auto* move = step.get_if<Step::MoveLink>()) {
    removed_link = &move->old_link;
    if (move->old_link.directory != move->new_link.directory)
      record_former_link(state, *object, point.time);
    state.objects.move_link(*object, move->old_link, move->new_link);
    if (move->is_repair) on_first_link_replaced(state, *object, point.index);
  } else {
    const auto& removal = std::get<Step::RemoveLink>(step.kind);
    removed_link = &removal.link;
    state.objects.remove_link(*object, *removed_link);
    object->is_sealed |= is_removal_of_interior(state, removal);  // TreePurger then empties it.
    add_to_trash(state, removal, point, *object);
    if (object->link_version != previous_link_version) {
      on_first_link_replaced(state, *object, point.index);
    }
    queue_removal(state, removal, point, *object);
  }
  if (step.is_publication() || object->is_orphan()) state.writers.clear_failure_marks(*object);
  object->is_published |= step.is_publication() && object->type == ObjectType::kFile &&
                          state.header.has_feature(protocol::Feature::kRegisteredWriters);
  const Timestamp previous_change_time = object->change_time;
  state.objects.mark_metadata_changed(*object, point.time);
  state.link_changes.record_change(*object, previous_change_time, removed_link);
  state.objects.put(*object);
}

bool preview_step(const PartitionState& state, const Step& step, Timestamp time, Object& object) {
  if (step.get_if<Step::InspectEntry>() != nullptr) return true;
  if (const auto* change = step.get_if<Step::SetEntry>()) {
    count_entry_change(object, state.entries.find(object.id, change->name), change->target, time);
    return true;
  }
  if (const auto* creation = step.get_if<Step::CreateObject>()) {
    object = make_object(object.id, *creation, time);
    return true;
  }
  if (step.is_retag()) {
    preview_retag_step(step, object);
    return true;
  }
  const bool has_one_link = object.is_directory() || object.link_count == 1;
  if (!has_one_link || step.get_if<Step::AddLink>() != nullptr) return false;
  if (const auto* move = step.get_if<Step::MoveLink>()) {
    object.first_link = move->new_link;
  } else {
    object.first_link = state.objects.make_removed_link(object);
    object.link_count = 0;
  }
  ++object.link_version;
  state.objects.mark_metadata_changed(object, time);
  return true;
}

}  // namespace tetherfs::metadata
