#include "metadata/operations/steps.h"

#include <sys/stat.h>

#include "base/limits.h"
#include "metadata/operations/permissions.h"
#include "protocol/conversions.h"

namespace tetherfs::metadata {
namespace {

proto::Step make_step(ObjectId object) {
  proto::Step step;
  step.set_object(to_underlying(object));
  return step;
}

Result<proto::StepResult> check_entry(View& view, ObjectId directory_id, const std::string& name) {
  const auto directory = view.read_directory_for_entry(directory_id, name);
  if (!directory) return directory.error();

  proto::StepResult result;
  proto::EntryState& entry = *result.mutable_entry();
  if (const auto target = view.get_state().entries.find(directory_id, name)) {
    entry.set_target(to_underlying(target->id));
    entry.set_target_type(to_underlying(target->type));
  }
  entry.set_is_writable(has_access(view.get_caller(), *directory, kAccessWrite));
  entry.set_requires_owner((directory->mode & S_ISVTX) != 0 &&
                           !is_owner_or_root(view.get_caller(), *directory));
  if ((directory->mode & S_ISGID) != 0) entry.set_inherited_gid(directory->gid);
  entry.set_directory_depth(directory->depth);
  return result;
}

Result<proto::StepResult> check_add_link(View& view, const proto::Step& step) {
  const auto object = view.read_object(get_lock(step), Via::kHandle);
  if (!object) return object.error();
  if (object->is_directory()) return Error::kNotPermitted;
  if (object->link_count >= kMaxLinkCount) return Error::kTooManyLinks;
  proto::StepResult result;
  protocol::encode(*object, *result.mutable_attributes());
  return result;
}

// Returns the object of `step` if the caller may take `link` from it.
Result<Object> read_linked_object(View& view, const proto::Step& step,
                                  const proto::ParentLink& link, bool requires_owner) {
  auto object = view.read_object(get_lock(step), Via::kHandle);
  if (!object) return object;
  // The coordinator read the entry without a lock. Its commit will notice the change.
  if (!view.get_state().objects.has_link(*object, decode(link))) return Error::kNotFound;
  if (requires_owner && !is_owner_or_root(view.get_caller(), *object)) return Error::kNotPermitted;
  return object;
}

Result<proto::StepResult> check_remove_link(View& view, const proto::Step& step) {
  const auto& removal = step.remove_link();
  const auto object = read_linked_object(view, step, removal.link(), removal.requires_owner());
  if (!object) return object.error();
  if (object->is_directory() && object->size > 0) return Error::kNotEmpty;
  return {};
}

Result<proto::StepResult> check_move_link(View& view, const proto::Step& step) {
  const auto& move = step.move_link();
  const auto object = read_linked_object(view, step, move.old_link(), move.requires_owner());
  if (!object) return object.error();
  if (move.has_expected_change_time() &&
      move.expected_change_time() != protocol::encode_time(object->change_time)) {
    return Error::kWouldBlock;
  }
  const bool changes_dot_dot =
      object->is_directory() && move.old_link().directory() != move.new_link().directory();
  if (changes_dot_dot && !has_access(view.get_caller(), *object, kAccessWrite)) {
    return Error::kAccessDenied;
  }
  return {};
}

std::optional<EntryTarget> make_target(std::uint64_t id, std::uint32_t type) {
  if (id == 0) return std::nullopt;
  return EntryTarget{ObjectId{id}, static_cast<ObjectType>(type)};
}

Object make_directory(ObjectId id, const proto::Step::CreateDirectory& creation, Timestamp time) {
  Object directory{protocol::decode(creation.attributes()), decode(creation.link())};
  directory.id = id;
  directory.depth = creation.depth();
  mark_created(directory, time);
  return directory;
}

}  // namespace

proto::Step make_inspect_entry_step(const Link& entry) {
  proto::Step step = make_step(entry.directory);
  step.mutable_inspect_entry()->set_name(entry.name);
  return step;
}

proto::Step make_set_entry_step(const Link& entry, std::optional<EntryTarget> target) {
  proto::Step step = make_step(entry.directory);
  auto& change = *step.mutable_set_entry();
  change.set_name(entry.name);
  if (target) {
    change.set_target(to_underlying(target->id));
    change.set_target_type(to_underlying(target->type));
  }
  return step;
}

proto::Step make_add_link_step(ObjectId object, const Link& link) {
  proto::Step step = make_step(object);
  encode(link, *step.mutable_add_link()->mutable_link());
  return step;
}

proto::Step make_remove_link_step(const proto::EntryState& entry, const Link& link) {
  proto::Step step = make_step(ObjectId{entry.target()});
  auto& removal = *step.mutable_remove_link();
  encode(link, *removal.mutable_link());
  removal.set_requires_owner(entry.requires_owner());
  return step;
}

proto::Step make_move_link_step(const proto::EntryState& entry, const Link& old_link,
                                const Link& new_link) {
  proto::Step step = make_step(ObjectId{entry.target()});
  auto& move = *step.mutable_move_link();
  encode(old_link, *move.mutable_old_link());
  encode(new_link, *move.mutable_new_link());
  move.set_requires_owner(entry.requires_owner());
  return step;
}

proto::Step make_create_directory_step(GroupId partition, const Object& directory) {
  proto::Step step = make_step(make_object_id(partition, 0));
  auto& creation = *step.mutable_create_directory();
  encode(directory.first_link, *creation.mutable_link());
  protocol::encode(directory, *creation.mutable_attributes());
  creation.set_depth(directory.depth);
  return step;
}

std::optional<EntryTarget> get_target(const proto::EntryState& entry) {
  return make_target(entry.target(), entry.target_type());
}

Result<proto::StepResult> check_step(View& view, const proto::Step& step) {
  switch (step.kind_case()) {
    case proto::Step::kInspectEntry:
      return check_entry(view, ObjectId{step.object()}, step.inspect_entry().name());
    case proto::Step::kSetEntry:
      return check_entry(view, ObjectId{step.object()}, step.set_entry().name());
    case proto::Step::kAddLink:
      return check_add_link(view, step);
    case proto::Step::kRemoveLink:
      return check_remove_link(view, step);
    case proto::Step::kMoveLink:
      return check_move_link(view, step);
    case proto::Step::kCreateDirectory:
      return {};
    case proto::Step::KIND_NOT_SET:
      break;
  }
  return Error::kUnsupported;
}

void apply_step(PartitionState& state, const proto::Step& step, ApplyPoint point) {
  if (step.has_inspect_entry()) return;
  auto object = state.objects.find(ObjectId{step.object()});
  check(object.has_value(), "the object of a checked step exists");

  if (step.has_set_entry()) {
    const auto& change = step.set_entry();
    state.entries.set(*object, change.name(), make_target(change.target(), change.target_type()),
                      point.time);
    return;
  }
  if (step.has_create_directory()) {
    state.objects.put(make_directory(object->id, step.create_directory(), point.time));
    return;
  }
  if (step.has_add_link()) {
    state.objects.add_link(*object, decode(step.add_link().link()));
  } else if (step.has_move_link()) {
    const auto& move = step.move_link();
    state.objects.move_link(*object, decode(move.old_link()), decode(move.new_link()));
  } else {
    state.objects.remove_link(*object, decode(step.remove_link().link()));
    if (object->is_orphan()) state.orphans.push({point.index, object->id});
  }
  mark_changed(*object, point.time);
  state.objects.put(*object);
}

}  // namespace tetherfs::metadata
