#include <sys/stat.h>

#include "metadata/operations/mutations.h"
#include "metadata/operations/permissions.h"
#include "metadata/writers/writer_updates.h"
#include "protocol/conversions.h"

namespace tetherfs::metadata {
namespace {

Result<void> check_permissions(const proto::SetAttributesRequest& request,
                               const proto::Credentials& caller, const Object& object) {
  const bool is_owner = is_owner_or_root(caller, object);
  const bool requires_owner = request.has_mode() || request.access_time().has_value() ||
                              request.modification_time().has_value();
  if ((requires_owner && !is_owner) ||
      (request.has_uid() && !may_change_uid(caller, object, request.uid())) ||
      (request.has_gid() && !may_change_gid(caller, object, request.gid()))) {
    return Error::kNotPermitted;
  }
  // A truncation sets the times too, and its write permission is checked with the file.
  const bool sets_time = request.has_access_time() || request.has_modification_time();
  if (sets_time && !request.has_size() && !is_owner && !has_access(caller, object, kAccessWrite)) {
    return Error::kAccessDenied;
  }
  return {};
}

void change_owner_and_mode(const proto::SetAttributesRequest& request,
                           const proto::Credentials& caller, Object& object) {
  const bool changes_owner = request.has_uid() || request.has_gid() ||
                             (request.clears_privilege_bits() && is_owner_or_root(caller, object));
  if ((changes_owner && !object.is_directory()) || (request.has_size() && !is_root(caller))) {
    clear_privilege_bits(caller, object);
  }
  if (request.has_uid()) object.uid = request.uid();
  if (request.has_gid()) object.gid = request.gid();
  if (!request.has_mode()) return;
  object.mode = request.mode() & kModeMask;
  if (!may_keep_setgid(caller, object)) object.mode &= ~std::uint32_t{S_ISGID};
}

Timestamp get_new_time(const proto::TimeChange& change, const Object& object) {
  return change.has_value() ? protocol::decode_time(change.value()) : object.change_time;
}

}  // namespace

Result<Object> authorize_set_attributes(const proto::SetAttributesRequest& request, View& view) {
  const ObjectId id{request.object()};
  auto object = request.has_size() ? view.read_file(id, get_via(request), kAccessWrite)
                                   : view.read_object(id, get_via(request));
  if (!object) return object.error();
  if (object->is_sealed) return Error::kSealed;
  if (request.has_mode() && object->type == ObjectType::kSymlink) return Error::kUnsupported;
  const auto permitted = check_permissions(request, view.get_caller(), *object);
  if (!permitted) return permitted.error();
  return object;
}

Result<Object> check_set_attributes(const proto::SetAttributesRequest& request,
                                    const LocalMutation& mutation) {
  auto object = authorize_set_attributes(request, mutation.execution);
  if (!object) return object.error();
  if (const auto status = mutation.check_lease(request.lease()); !status) return status.error();
  if (const auto status = check_writer_fence(mutation.state, *object, request.fence()); !status)
    return status.error();
  if (request.requires_empty_file() && object->size != 0) return Error::kWouldBlock;
  if (request.has_max_truncation_time() &&
      object->is_truncated_after(protocol::decode_time(request.max_truncation_time()))) {
    return Error::kWouldBlock;
  }
  if (request.has_writer()) {
    const auto status =
        check_writer_update(mutation.state, *object, request.writer(), /*changes_content=*/true);
    if (!status) return status.error();
  }
  return object;
}

MutationResult apply_set_attributes(const proto::SetAttributesRequest& request,
                                    const LocalMutation& mutation) {
  auto object = check_set_attributes(request, mutation);
  if (!object) return object.error();
  const std::uint64_t previous_content_version = object->content_version;
  if (request.has_size()) {
    const auto status = mutation.state.trims.resize(*object, request.size(), mutation.point.index);
    if (!status) return status.error();
    mark_modified(*object, mutation.point.time);
    if (request.size() == 0 &&
        mutation.state.header.has_feature(protocol::Feature::kBufferReports)) {
      object->truncation_time = object->change_time;
      object->is_published = false;
      mutation.state.writers.clear_marks(*object);
      record_own_truncation(mutation.state.writers, *object, request.fence().session());
    }
    if (request.has_writer()) apply_writer_update(mutation, *object, request.writer());
  } else {
    const Attributes previous_attributes = static_cast<const Attributes&>(*object);
    mutation.state.objects.mark_metadata_changed(*object, mutation.point.time);
    mutation.state.link_changes.record_attribute_change(previous_attributes, object->change_time);
  }
  change_owner_and_mode(request, mutation.execution.get_caller(), *object);
  if (request.has_access_time()) object->access_time = get_new_time(request.access_time(), *object);
  if (request.has_modification_time()) {
    object->modification_time = get_new_time(request.modification_time(), *object);
  }
  mutation.state.writers.put_file(*object);
  proto::MutationReply reply = make_attributes_reply(*object);
  if (request.has_size())
    add_writer_reply(mutation.state, *object, previous_content_version, reply);
  return reply;
}

}  // namespace tetherfs::metadata
