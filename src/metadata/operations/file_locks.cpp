#include "metadata/operations/mutations.h"
#include "metadata/operations/queries.h"

// A lock is taken through a descriptor and is independent of names, so no intent conflicts with it.
namespace tetherfs::metadata {

MutationResult apply_set_file_lock(const proto::SetFileLockRequest& request,
                                   const LocalMutation& mutation) {
  FileLockTable& locks = mutation.state.file_locks;
  const auto object = mutation.state.objects.find(ObjectId{request.object()});
  if (!object) return object.error();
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
  reply = view.get_state().file_locks.find_conflict(object->id, request.owner(), request.range());
  return {};
}

}  // namespace tetherfs::metadata
