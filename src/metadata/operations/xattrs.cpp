#include <sys/stat.h>

#include "base/acl.h"
#include "base/namespace_limits.h"
#include "base/planted_bug.h"
#include "base/xattr_names.h"
#include "metadata/operations/acls.h"
#include "metadata/operations/mutations.h"
#include "metadata/operations/permissions.h"
#include "metadata/operations/queries.h"
#include "metadata/writers/writer_updates.h"

namespace tetherfs::metadata {
namespace {

// The permission bits of other types guard something else than the object's own data.
bool supports_user_xattrs(const Object& object) {
  return object.type == ObjectType::kFile || object.is_directory();
}

bool has_space(const XattrTable& xattrs, const proto::SetXattrRequest& request) {
  std::size_t xattr_count = 1;
  std::size_t byte_count = request.name().size() + request.value().size();
  xattrs.visit(ObjectId{request.object()}, [&](std::string_view name, std::string_view value) {
    if (name == request.name()) return;
    ++xattr_count;
    byte_count += name.size() + value.size();
  });
  return xattr_count <= kMaxXattrsPerObject && byte_count <= kMaxXattrBytesPerObject;
}

Result<void> check_change_permission(const proto::Credentials& caller, const Object& object,
                                     std::string_view name) {
  if (is_trusted_xattr_name(name)) return is_root(caller) ? Result<void>() : Error::kNotPermitted;
  const bool is_sticky_directory = object.is_directory() && (object.mode & S_ISVTX) != 0;
  if (!supports_user_xattrs(object) || (is_sticky_directory && !is_owner_or_root(caller, object))) {
    return Error::kNotPermitted;
  }
  if (!has_access(caller, object, kAccessWrite)) return Error::kAccessDenied;
  return {};
}

Result<void> check_read_permission(const View& view, const Object& object, std::string_view name) {
  const proto::Credentials& caller = view.get_caller();
  if (is_trusted_xattr_name(name) ? !is_root(caller) : !supports_user_xattrs(object))
    return Error::kNoAttribute;
  // The owner can no longer change the mode of a removed object.
  const bool is_restore = view.includes_trash() && is_owner_or_root(caller, object);
  if (!is_restore && !has_access(caller, object, kAccessRead)) return Error::kAccessDenied;
  return {};
}

}  // namespace

MutationResult apply_set_xattr(const proto::SetXattrRequest& request,
                               const LocalMutation& mutation) {
  const proto::Credentials& caller = mutation.execution.get_caller();
  XattrTable& xattrs = mutation.state.xattrs;
  auto object = mutation.execution.read_object(ObjectId{request.object()}, get_via(request));
  if (!object) return object.error();
  if (object->is_sealed && !is_planted(PlantedBug::kXattrIgnoresSeal)) return Error::kSealed;
  if (const auto status = check_writer_fence(mutation.state, *object, request.fence()); !status)
    return status.error();
  if (is_acl_name(request.name())) {
    if (const auto status = change_acl(request, mutation.execution, *object); !status)
      return status.error();
    // RecentLinkChanges keeps no ACL, so it must not describe the object before this change.
    mutation.state.objects.mark_metadata_changed(*object, mutation.point.time);
    mutation.state.objects.put(*object);
    return {};
  }
  const auto permitted = check_change_permission(caller, *object, request.name());
  if (!permitted) return permitted.error();

  const bool exists = xattrs.find(object->id, request.name()).has_value();
  if (exists && request.condition() == proto::SetXattrRequest::MUST_BE_ABSENT)
    return Error::kExists;
  if (!exists &&
      (!request.has_value() || request.condition() == proto::SetXattrRequest::MUST_EXIST)) {
    return Error::kNoAttribute;
  }
  if (request.has_value()) {
    if (mutation.execution.get_plan().is_out_of_space() || !has_space(xattrs, request)) {
      return Error::kNoSpace;
    }
    xattrs.put(object->id, request.name(), request.value());
  } else {
    xattrs.erase(object->id, request.name());
  }
  const Attributes previous_attributes = static_cast<const Attributes&>(*object);
  mutation.state.objects.mark_metadata_changed(*object, mutation.point.time);
  mutation.state.link_changes.record_attribute_change(previous_attributes, object->change_time);
  mutation.state.objects.put(*object);
  return {};
}

Result<void> get_xattr(const proto::GetXattrRequest& request, View& view,
                       proto::GetXattrReply& reply) {
  const XattrTable& xattrs = view.get_state().xattrs;
  const auto object = view.read_object(ObjectId{request.object()}, get_via(request));
  if (!object) return object.error();
  if (!request.has_name()) {
    if (object->has_access_acl) reply.add_names()->assign(kAccessAclName);
    if (object->has_default_acl) reply.add_names()->assign(kDefaultAclName);
    xattrs.visit(object->id, [&](std::string_view name, std::string_view /*value*/) {
      if (is_root(view.get_caller()) || !is_trusted_xattr_name(name))
        reply.add_names()->assign(name);
    });
    return {};
  }
  if (is_acl_name(request.name())) {
    const auto value =
        get_acl_value(request.name(), *object, object->access_acl, object->default_acl);
    if (!value) return value.error();
    reply.set_value(*value);
    return {};
  }
  const auto permitted = check_read_permission(view, *object, request.name());
  if (!permitted) return permitted;
  const auto value = xattrs.find(object->id, request.name());
  if (!value) return Error::kNoAttribute;
  reply.mutable_value()->assign(*value);
  return {};
}

}  // namespace tetherfs::metadata
