#include <sys/xattr.h>

#include <cerrno>
#include <string>
#include <string_view>

#include <fmt/core.h>

#include "base/acl.h"
#include "base/config_file.h"
#include "base/escape.h"
#include "base/xattr_names.h"
#include "mount/kernel_types.h"
#include "mount/mountpoint.h"
#include "mount/operations/accept_xattr.h"
#include "mount/operations/acl_operations.h"
#include "mount/operations/operations.h"
#include "mount/operations/revoked_descriptors.h"
#include "mount/unchecked_access.h"
#include "mount/upcall.h"

// The kernel does not say whether a call came through a descriptor, so all of them reach orphans.
namespace tetherfs::mount {
namespace {

// Returns true if it has answered. This saves reading the caller's groups.
bool refuse_unsupported_name(fuse_req_t request, std::string_view name) {
  if (is_acl_name(name) ? Upcall(request).get_state().acls.is_enabled()
                        : is_supported_xattr_name(name))
    return false;
  fuse_reply_err(request, EOPNOTSUPP);
  return true;
}

Task<Reply> get_capability(Upcall upcall, fuse_ino_t node) {
  co_await upcall.get_state().files.read_capability(upcall.get_caller(), node);
  co_return Error::kUnsupported;
}

Task<Reply> get_xattr(Upcall upcall, ObjectId object, std::string name, std::size_t max_bytes) {
  auto value = co_await upcall.get_client().get_xattr(upcall.get_context(), object, std::move(name),
                                                      Via::kDescriptor);
  if (!value) co_return value.error();
  co_return XattrReply{std::move(*value), max_bytes};
}

Task<Reply> list_xattrs(Upcall upcall, ObjectId object, std::size_t max_bytes) {
  const auto names = co_await upcall.get_client().list_xattrs(upcall.get_context_without_groups(),
                                                              object, Via::kDescriptor);
  if (!names) co_return names.error();
  XattrReply reply{.max_bytes = max_bytes};
  for (const std::string& name : *names) {
    if (!is_acl_name(name) || upcall.get_state().acls.is_enabled())
      reply.data.append(name).push_back('\0');
  }
  co_return reply;
}

Task<Reply> list_writers(Upcall upcall, ObjectId file, std::size_t max_bytes) {
  using State = client::ListedWriter::State;
  const auto writers =
      co_await upcall.get_client().list_writers(upcall.get_context_without_groups(), file);
  if (!writers) co_return writers.error();
  XattrReply reply{.max_bytes = max_bytes};
  for (const client::ListedWriter& writer : *writers) {
    const char* state = kRegisteredStateName;
    if (writer.state == State::kAbandoned) state = kAbandonedStateName;
    if (writer.state == State::kLost) state = kLostStateName;
    reply.data += fmt::format("{}\n{}\n{}\n", state, escape_name(writer.host_name),
                              escape_name(writer.host_id));
  }
  co_return reply;
}

// The kernel checks no permission for a name in the namespace "system", so no group is implied.
Task<Result<void>> accept_file(const Upcall& upcall, ObjectId id) {
  const Context context = upcall.get_thread() == kUnknownThread
                              ? upcall.get_context_without_groups()
                              : upcall.get_unprivileged_context();
  const auto file = co_await upcall.get_client().get_attributes(context, id, Via::kHandle);
  if (!file) co_return file.error();
  if (file->uid != context.credentials.uid) {
    const auto is_confirmed = co_await confirm_unchecked_access(upcall, *file, kAccessWrite);
    if (!is_confirmed) co_return is_confirmed.error();
    if (!*is_confirmed) co_return Error::kAccessDenied;
  }
  upcall.get_state().operands.get_refused_renames().remove_object(id);
  co_return co_await upcall.get_client().accept_file(context, id);
}

Task<Reply> set_xattr(Upcall upcall, ObjectId object, std::string name, std::string value,
                      int flags) {
  if (flags != 0 && flags != XATTR_CREATE && flags != XATTR_REPLACE)
    co_return Error::kInvalidArgument;
  if (name == kAcceptXattrName) {
    if (!value.empty()) co_return Error::kInvalidArgument;
    co_return make_empty_reply(co_await accept_file(upcall, object));
  }
  if (const auto status = co_await check_caller_descriptor(upcall, object); !status)
    co_return status.error();
  XattrCondition condition = XattrCondition::kNone;
  if (flags == XATTR_CREATE) condition = XattrCondition::kMustBeAbsent;
  if (flags == XATTR_REPLACE) condition = XattrCondition::kMustExist;
  co_return make_empty_reply(
      co_await upcall.get_client().set_xattr(upcall.get_context(), object, std::move(name),
                                             std::move(value), condition, Via::kDescriptor));
}

Task<Reply> remove_xattr(Upcall upcall, ObjectId object, std::string name) {
  if (const auto status = co_await check_caller_descriptor(upcall, object); !status)
    co_return status.error();
  co_return make_empty_reply(co_await upcall.get_client().remove_xattr(
      upcall.get_context(), object, std::move(name), Via::kDescriptor));
}

}  // namespace

void add_xattr_operations(fuse_lowlevel_ops& operations) {
  operations.getxattr = [](fuse_req_t request, fuse_ino_t node, const char* name,
                           std::size_t size) {
    if (std::string_view(name) == "security.capability") {
      return Upcall::serve(request, get_capability, node);
    }
    if (const Upcall upcall(request); std::string_view(name) == kKeyXattrName)
      return upcall.send_reply(
          XattrReply{describe_key_restrictions(upcall.get_client().get_principal()), size});
    if (const Upcall upcall(request); std::string_view(name) == kFileSystemXattrName) {
      const FileSystemId id = upcall.get_client().get_handle(kRootId).file_system;
      return upcall.send_reply(XattrReply{format_config_id(to_underlying(id)), size});
    }
    if (std::string_view(name) == kWritersXattrName)
      return Upcall::serve(request, list_writers, get_object(request, node), size);
    if (refuse_unsupported_name(request, name)) return;
    if (name == kAccessAclName) return serve_access_acl(request, node, size);
    if (name == kDefaultAclName) {
      const Upcall upcall(request);
      return serve_acl(upcall, node, get_xattr(upcall, get_object(request, node), name, size));
    }
    Upcall::serve(request, get_xattr, get_object(request, node), name, size);
  };
  operations.listxattr = [](fuse_req_t request, fuse_ino_t node, std::size_t size) {
    Upcall::serve(request, list_xattrs, get_object(request, node), size);
  };
  operations.setxattr = [](fuse_req_t request, fuse_ino_t node, const char* name, const char* value,
                           std::size_t size, int flags) {
    if (std::string_view(name) != kAcceptXattrName && refuse_unsupported_name(request, name))
      return;
    Upcall::serve(request, set_xattr, get_object(request, node), name, std::string(value, size),
                  flags);
  };
  operations.removexattr = [](fuse_req_t request, fuse_ino_t node, const char* name) {
    if (refuse_unsupported_name(request, name)) return;
    Upcall::serve(request, remove_xattr, get_object(request, node), name);
  };
}

}  // namespace tetherfs::mount
