#include <algorithm>

#include "base/content_limits.h"
#include "metadata/operations/permissions.h"
#include "metadata/operations/queries.h"
#include "protocol/conversions.h"

namespace tetherfs::metadata {
namespace {

// Returns whether the walk can look up `name` in the object of `entry` at once and without an
// error.
bool can_descend(View& view, const proto::Entry& entry, const std::string& name) {
  const ObjectId directory{entry.id()};
  const bool is_readable = entry.type() == to_underlying(ObjectType::kDirectory) &&
                           view.get_state().is_local(directory) &&
                           view.read_directory_for_entry(directory, name);
  view.forget_conflict();
  return is_readable;
}

Result<void> add_object(const proto::LookupRequest& request, View& view,
                        proto::LookupReply& reply) {
  const ObjectId id{reply.entry().id()};
  const bool reads_content = request.detail() == proto::LookupRequest::CONTENT;
  const auto object = reads_content ? view.read_file(id, Via::kHandle, kAccessRead)
                                    : view.read_object(id, Via::kHandle);
  if (!object) return object.error();
  protocol::encode(*object, *reply.mutable_attributes());
  if (reads_content || may_prefetch_content(view.get_caller(), *object, request.prefetch_bytes())) {
    *reply.mutable_content() = view.get_state().extents.read(*object, 0, object->size);
  }
  return {};
}

}  // namespace

bool may_prefetch_content(const proto::Credentials& caller, const Object& object,
                          std::uint64_t max_bytes) {
  if (max_bytes == 0 || object.size > std::min<std::uint64_t>(max_bytes, kMaxPrefetchBytes)) {
    return false;
  }
  return object.type == ObjectType::kSymlink ||
         (object.type == ObjectType::kFile && has_access(caller, object, kAccessRead));
}

void read_entry(const View& view, ObjectId directory, const std::string& name,
                proto::Entry& entry) {
  entry.set_cookie(view.get_state().entries.compute_cookie(name));
  if (const auto target = view.find_entry(directory, name)) {
    entry.set_id(to_underlying(target->id));
    entry.set_type(to_underlying(target->type));
  }
}

Result<void> lookup_path(const proto::LookupRequest& request, View& view,
                         proto::LookupReply& reply) {
  const PartitionState& state = view.get_state();
  const auto directory =
      view.read_directory_for_entry(ObjectId{request.directory()}, request.name());
  if (!directory) return directory.error();
  proto::Entry& entry = *reply.mutable_entry();
  read_entry(view, directory->id, request.name(), entry);
  for (const std::string& name : request.further_names()) {
    if (!can_descend(view, entry, name)) break;
    proto::Entry& ancestor = *reply.add_ancestors();
    ancestor.Swap(&entry);
    read_entry(view, ObjectId{ancestor.id()}, name, entry);
  }
  if (entry.id() == 0) return request.reports_absence() ? Result<void>() : Error::kNotFound;
  if (reply.ancestors_size() < request.further_names_size() ||
      request.detail() == proto::LookupRequest::ENTRY || !state.is_local(ObjectId{entry.id()})) {
    return {};
  }
  return add_object(request, view, reply);
}

}  // namespace tetherfs::metadata
