#include "metadata/operations/mutations.h"
#include "metadata/writers/buffer_reports.h"

namespace tetherfs::metadata {

MutationResult plan_link(const proto::Mutation& mutation, Execution& execution, Timestamp time) {
  const proto::LinkRequest& request = mutation.link();
  const Link link{ObjectId{request.directory()}, request.name()};
  const auto entry = execution.inspect_entry(link);
  if (!entry) return entry.error();
  if (entry->target) return Error::kExists;
  if (!entry->is_writable) return entry->get_write_error();
  if (execution.get_plan().is_out_of_space()) return Error::kNoSpace;

  const auto added = execution.run_step(
      {ObjectId{request.object()},
       Step::AddLink{link, get_step_barrier_time(request), entry->project,
                     get_max_truncation_time(mutation), get_guarded_session(mutation)}});
  if (!added) return added.error();

  // The object is locked until its step is applied, so these will be its attributes.
  Attributes attributes = added->attributes;
  ++attributes.link_count;
  execution.get_state().objects.mark_metadata_changed(attributes, time);
  execution.set_entry(link, EntryTarget{attributes.id, attributes.type});
  return make_attributes_reply(attributes);
}

}  // namespace tetherfs::metadata
