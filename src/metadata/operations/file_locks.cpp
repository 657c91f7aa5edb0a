#include "base/acl.h"
#include "metadata/operations/mutations.h"
#include "metadata/operations/queries.h"
#include "protocol/key_scope.h"

// A lock is taken through a descriptor and is independent of names, so no intent conflicts with it.
namespace tetherfs::metadata {
namespace {

// A host with a root-squashed key may state every user and group except 0.
bool is_private_to_root(const Object& file) {
  return (get_permissions_without_root(file, file.access_acl) & (kAccessRead | kAccessWrite)) == 0;
}

bool may_lock(const proto::Credentials& caller, const Object& file) {
  return protocol::is_in_scope(caller, file.project) &&
         (!caller.is_root_squashed() || !is_private_to_root(file));
}

}  // namespace

MutationResult apply_set_file_lock(const proto::SetFileLockRequest& request,
                                   const LocalMutation& mutation) {
  FileLockTable& locks = mutation.state.file_locks;
  const auto object = mutation.state.objects.find(ObjectId{request.object()});
  if (!object) return object.error();
  if (!may_lock(mutation.execution.get_caller(), *object) &&
      request.range().mode() != proto::FileLockRange::UNLOCKED &&
      mutation.state.header.has_feature(protocol::Feature::kSquashedLockCheck)) {
    return Error::kAccessDenied;
  }
  if (locks.find_conflict(object->id, request.owner(), request.range()).has_conflict()) {
    return Error::kWouldBlock;
  }
  const auto status = locks.set(object->id, request.owner(), request.range(),
                                mutation.state.header->lease_offset() + mutation.point.index);
  if (!status) return status.error();
  proto::MutationReply reply;
  reply.set_lease(locks.get_lease(mutation.client));
  return reply;
}

Result<void> test_file_lock(const proto::TestFileLockRequest& request, View& view,
                            proto::TestFileLockReply& reply) {
  const auto object = view.get_state().objects.find(ObjectId{request.object()});
  if (!object) return object.error();
  if (!may_lock(view.get_caller(), *object)) return Error::kAccessDenied;
  reply = view.get_state().file_locks.find_conflict(object->id, request.owner(), request.range());
  // A client's id lets any key holder release its locks and replace its stored replies.
  if (reply.conflict_client() != request.owner().client()) reply.clear_conflict_client();
  reply.clear_conflict_token();
  return {};
}

}  // namespace tetherfs::metadata
