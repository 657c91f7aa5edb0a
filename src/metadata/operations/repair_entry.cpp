#include "metadata/operations/mutations.h"
#include "metadata/operations/permissions.h"

namespace tetherfs::metadata {
namespace {

// `result` is that of a RemoveLink or MoveLink step.
bool is_link_absent(const Result<StepResult>& result) {
  return result.has_error(Error::kStale) || result.has_error(Error::kNotFound);
}

bool names_object(const Result<EntryState>& entry, ObjectId object) {
  return entry && entry->target && entry->target->id == object;
}

MutationResult remove_stale_entry(const Link& name, ObjectId object, bool is_dry_run,
                                  Execution& execution) {
  const auto entry = execution.inspect_entry(name);
  if (!entry) return entry.error();
  if (!names_object(entry, object)) return Error::kWouldBlock;
  const auto removed = execution.remove_link(name, *entry);
  if (removed.has_error(Error::kConflict)) return Error::kConflict;
  if (!is_link_absent(removed)) return Error::kWouldBlock;
  is_dry_run ? execution.discard_steps() : execution.set_entry(name, std::nullopt);
  return {};
}

MutationResult add_missing_entry(const Link& name, EntryTarget target, const Link& link,
                                 Execution& execution) {
  Step::MoveLink move{link, name, false, {}};
  move.is_repair = true;
  const auto moved = execution.run_step({target.id, std::move(move)});
  if (!moved) return is_link_absent(moved) ? Error::kWouldBlock : moved.error();
  if (link != name) {
    const auto linked_entry = execution.inspect_entry(link);
    if (linked_entry.has_error(Error::kConflict)) return Error::kConflict;
    if (names_object(linked_entry, target.id)) return Error::kWouldBlock;
  }
  const auto entry = execution.inspect_entry(name);
  if (!entry) return entry.error();
  if (entry->target) return names_object(entry, target.id) ? Error::kWouldBlock : Error::kExists;
  execution.set_entry(name, target);
  return {};
}

}  // namespace

MutationResult plan_repair_entry(const proto::RepairEntryRequest& request, Execution& execution) {
  if (!is_root(execution.get_caller())) return Error::kNotPermitted;
  const Link name{ObjectId{request.directory()}, request.name()};
  const ObjectId object{request.object()};
  if (!request.has_link()) return remove_stale_entry(name, object, request.is_dry_run(), execution);
  return add_missing_entry(name, {object, static_cast<ObjectType>(request.type())},
                           decode(request.link()), execution);
}

MutationResult apply_relink_orphan(const proto::RelinkOrphanRequest& request,
                                   const LocalMutation& mutation) {
  if (!is_root(mutation.execution.get_caller())) return Error::kNotPermitted;
  PartitionState& state = mutation.state;
  auto object = mutation.execution.read_object(ObjectId{request.object()}, Via::kDescriptor);
  if (!object) return object.has_error(Error::kStale) ? Error::kWouldBlock : object.error();
  if (!state.orphans.restore_replaced_link(*object, request.min_queue_index()))
    return Error::kWouldBlock;
  state.objects.mark_metadata_changed(*object, mutation.point.time);
  state.objects.put(*object);
  return {};
}

}  // namespace tetherfs::metadata
