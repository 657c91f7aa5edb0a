#include "metadata/sealing/seal_mutations.h"

#include "base/error_table.h"
#include "metadata/operations/permissions.h"
#include "protocol/conversions.h"

namespace tetherfs::metadata {

MutationResult apply_seal(const proto::SealRequest& request, const LocalMutation& mutation) {
  auto object = mutation.execution.read_object(ObjectId{request.object()}, Via::kHandle);
  if (!object) return object.error();
  if (object->is_sealed) return {};
  if (!is_owner_or_root(mutation.execution.get_caller(), *object)) return Error::kNotPermitted;
  if (object->has_lost_write) return Error::kWriteLost;
  if (object->abandoned_count != 0) return Error::kFileAbandoned;
  if (object->has_writer_state()) return Error::kWritesPending;
  if (protocol::encode_time(object->change_time) != request.expected_change_time())
    return Error::kWouldBlock;
  if (request.entry_error() != 0) return decode_error(request.entry_error());

  const Attributes previous_attributes = static_cast<const Attributes&>(*object);
  mutation.state.objects.mark_metadata_changed(*object, mutation.point.time);
  mutation.state.link_changes.record_attribute_change(previous_attributes, object->change_time);
  object->is_sealed = true;
  mutation.state.objects.put(*object);
  return make_attributes_reply(*object);
}

MutationResult plan_purge(const proto::PurgeEntryRequest& request, Execution& execution) {
  const Link link{ObjectId{request.directory()}, request.name()};
  const auto directory =
      execution.read_object({link.directory, Lock::Scope::kEntry, link.name}, Via::kDescriptor);
  if (!directory) return directory.error();
  if (!directory->is_orphan() || !directory->is_sealed) return Error::kInvalidArgument;
  const auto target = execution.find_entry(link.directory, link.name);
  if (!target) return {};
  const std::uint64_t version =
      execution.get_state().header.get_directory_version(directory->entry_version);
  const auto removed =
      execution.run_step({target->id, Step::RemoveLink{.link = link,
                                                       .is_sealed_tree = target->is_directory(),
                                                       .project = directory->project,
                                                       .directory_version = version}});
  // Any other error means that a forced recovery has lost the object or its link. fsck then
  // finds what remains.
  if (removed.has_error(Error::kConflict)) return Error::kConflict;
  execution.set_entry(link, std::nullopt);
  return {};
}

}  // namespace tetherfs::metadata
