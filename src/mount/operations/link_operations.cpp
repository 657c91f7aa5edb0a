#include <fstream>
#include <string>

#include "mount/kernel_types.h"
#include "mount/operations/operations.h"
#include "mount/threads/current_call.h"
#include "mount/upcall.h"

namespace tetherfs::mount {
namespace {

bool are_hard_links_protected() {
  return std::ifstream("/proc/sys/fs/protected_hardlinks").get() != '0';
}

// Applies fs.protected_hardlinks, as proc(5) defines it, to attributes that the kernel has not
// seen.
Task<Result<void>> check_link_permission(Client& client, Context context, Attributes object) {
  const uid_t uid = context.credentials.uid;
  if (uid == 0 || uid == object.uid || !are_hard_links_protected()) co_return Result<void>{};
  constexpr mode_t kExecutableSetgid = S_ISGID | S_IXGRP;
  if (object.type != ObjectType::kFile || (object.mode & S_ISUID) != 0 ||
      (object.mode & kExecutableSetgid) == kExecutableSetgid) {
    co_return Error::kNotPermitted;
  }
  const auto access = co_await client.check_access(context, object.id, kAccessRead | kAccessWrite);
  if (access) co_return Result<void>{};
  co_return access.has_error(Error::kAccessDenied) ? Error::kNotPermitted : access.error();
}

// For a descriptor, the kernel has checked permissions that another client may have changed.
Task<Result<Attributes>> link_node(const Upcall& upcall, fuse_ino_t node, ObjectId directory,
                                   const std::string& name) {
  MountState& state = upcall.get_state();
  const Context context = upcall.get_context();
  const ObjectId id = state.nodes.get_object(node);
  if (context.credentials.uid != 0) {
    const auto object = co_await state.client.get_attributes(context, id, Via::kHandle);
    if (!object) co_return object;
    // The kernel tests these two bits before its GETATTR.
    if ((object->mode & (S_ISUID | S_ISGID)) != 0 ||
        !state.permissions.record_reply(upcall.get_thread(), node, to_stat(*object))) {
      const auto permitted = co_await check_link_permission(state.client, context, *object);
      if (!permitted) co_return permitted.error();
    }
  }
  co_return co_await state.client.create_link(context, id, directory, name);
}

// Links the object that now has the name of `source`, which has lost its last name. Each further
// attempt needs another replacement of that name.
Task<Reply> link_replacement(const Upcall& upcall, OperandTracker::Lookup source,
                             ObjectId directory, const std::string& name, bool may_follow_symlink) {
  Client& client = upcall.get_client();
  const Context context = upcall.get_context();
  for (ObjectId stale_object = source.object.id;;) {
    const auto object =
        co_await client.lookup(context, get_directory(upcall, source.entry), source.entry.name);
    if (!object) co_return to_entry_error(object.error());
    if (object->id == stale_object) co_return Error::kNotFound;  // `directory` was removed.
    if (object->type == ObjectType::kDirectory) co_return Error::kNotPermitted;
    // Only the kernel can resolve it.
    if (may_follow_symlink && object->type == ObjectType::kSymlink) co_return Error::kStale;
    stale_object = object->id;
    const auto permitted = co_await check_link_permission(client, context, *object);
    if (permitted.has_error(Error::kStale)) continue;
    if (!permitted) co_return permitted.error();
    const auto linked = co_await client.create_link(context, object->id, directory, name);
    if (linked.has_error(Error::kStale)) continue;
    if (!linked || linked->type == source.object.type) co_return upcall.make_mutation_reply(linked);
    // The kernel refuses a reply with another file type. It looks the entry up before any use.
    co_return upcall.make_entry(source.object,
                                upcall.get_state().nodes.add_alias(source.object.id));
  }
}

// If `node` has lost its last name, its replacement is linked only for a caller that is known to
// have passed a name, and not a descriptor. Where the flags of linkat(2) allow both, ESTALE makes
// the kernel repeat the call once, and only a name is then looked up again.
Task<Reply> create_link(Upcall upcall, fuse_ino_t node, ObjectId directory, std::string name) {
  OperandTracker& operands = upcall.get_state().operands;
  const ObjectId object = upcall.get_state().nodes.get_object(node);
  const auto [source, refused_object] = operands.start_link(upcall.get_thread(), object);
  const auto linked = co_await link_node(upcall, node, directory, name);
  if (linked)
    upcall.get_state().sizes.record_link_reply(to_underlying(object), node, upcall.get_thread());
  if (!linked.has_error(Error::kStale) || refused_object == object) {
    co_return upcall.make_mutation_reply(linked);
  }
  const SystemCall call = co_await wait_for_system_call(upcall);
  const bool is_repetition = refused_object && call.signature != kUnknownSignature;
  if (source && (call.is_link_of_name() || is_repetition)) {
    co_return co_await link_replacement(upcall, *source, directory, name, !call.is_link_of_name());
  }
  operands.record_link_refusal(upcall.get_thread(), object);
  bind_saved_state(upcall, call);
  co_return Error::kStale;
}

}  // namespace

void add_link_operations(fuse_lowlevel_ops& operations) {
  operations.link = [](fuse_req_t request, fuse_ino_t node, fuse_ino_t parent, const char* name) {
    Upcall::serve(request, create_link, node, get_object(request, parent), name);
  };
}

}  // namespace tetherfs::mount
