#include "metadata/operations/mutations.h"
#include "protocol/conversions.h"

namespace tetherfs::metadata {

MutationResult plan_remove(const proto::Mutation& mutation, Execution& execution) {
  const proto::RemoveRequest& request = mutation.remove();
  const Link link{ObjectId{request.directory()}, request.name()};
  const auto entry = execution.inspect_entry(link);
  if (!entry) return entry.error();
  const auto target = entry->target;
  if (!target) return Error::kNotFound;
  if (!entry->is_writable) return entry->get_write_error();
  if (target->is_directory() != request.is_directory()) {
    return target->is_directory() ? Error::kIsDirectory : Error::kNotDirectory;
  }
  if (request.required_object() != 0 && ObjectId{request.required_object()} != target->id) {
    return Error::kWouldBlock;
  }

  Step::RemoveLink removal = execution.make_removal(link, *entry);
  removal.is_sealed_tree = request.is_sealed_tree();
  const auto removed = execution.run_step({target->id, std::move(removal)});
  // An entry outlives its object if a forced recovery of the object's partition has lost that.
  if (!removed && !removed.has_error(Error::kStale)) return removed.error();
  // See check_remove_link.
  const Timestamp truncation_time = removed ? removed->attributes.modification_time : Timestamp();
  if (mutation.has_max_truncation_time() && truncation_time != Timestamp() &&
      truncation_time > protocol::decode_time(mutation.max_truncation_time())) {
    return Error::kWriterRevoked;
  }
  if (removed && request.has_required_change_time() &&
      removed->attributes.change_time != protocol::decode_time(request.required_change_time())) {
    return Error::kWouldBlock;
  }
  execution.set_entry(link, std::nullopt);
  proto::MutationReply reply;
  if (removed && !target->is_directory() && removed->attributes.link_count == 1)
    reply.set_orphaned_object(to_underlying(target->id));
  return reply;
}

}  // namespace tetherfs::metadata
