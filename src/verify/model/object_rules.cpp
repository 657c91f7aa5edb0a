// The calls that read and change the attributes of one object.

#include "base/content_limits.h"
#include "verify/model/permissions.h"
#include "verify/model/rules.h"

namespace tetherfs::verify::rules {
namespace {

void require_ownership_change(Step& step, const Inode& inode, const AttributeChanges& changes) {
  const Credentials& user = step.user;
  const auto require_id = [&](const std::vector<IdRange>& ranges, std::uint32_t id,
                              bool is_allowed_for_owner) {
    const bool is_allowed = (user.uid == inode.uid && is_allowed_for_owner) ||
                            (has_capabilities(user, inode) && has_mapping(user, ranges, id));
    step.errors.require_if(!is_allowed, Error::kNotPermitted);
  };
  if (changes.uid)
    require_id(user.user_namespace.uid_ranges, *changes.uid, *changes.uid == inode.uid);
  if (changes.gid) {
    require_id(user.user_namespace.gid_ranges, *changes.gid,
               *changes.gid == inode.gid || is_group_member(user, *changes.gid));
  }
  step.errors.require_if(changes.mode && !acts_as_owner(user, inode), Error::kNotPermitted);
}

// As for utimensat(2), except that the kernel also requires ownership to set only one timestamp to
// the current time, and checks write permission even through a descriptor.
void require_time_change(Step& step, const Inode& inode, const calls::SetAttributes& call) {
  const auto& access_time = call.changes.access_time;
  const auto& modification_time = call.changes.modification_time;
  if ((!access_time && !modification_time) || acts_as_owner(step.user, inode)) return;
  step.errors.require_if(
      (access_time && access_time->value) || (modification_time && modification_time->value),
      Error::kNotPermitted);
  step.errors.allow_if(!access_time || !modification_time, Error::kNotPermitted);
  const bool is_denied = !has_access(step.user, inode, kAccessWrite);
  step.errors.require_if(is_denied && call.via == Via::kHandle, Error::kAccessDenied);
  step.errors.allow_if(is_denied && call.via == Via::kDescriptor, Error::kAccessDenied);
}

Inode apply_changes(const Credentials& user, Inode inode, const AttributeChanges& changes) {
  const bool is_chown = (changes.uid || changes.gid) && inode.type != ObjectType::kDirectory;
  if (is_chown || (changes.size && !is_superuser(user))) clear_privilege_bits(user, inode);
  if (changes.size) inode.content.resize(*changes.size);
  inode.uid = changes.uid.value_or(inode.uid);
  inode.gid = changes.gid.value_or(inode.gid);
  if (changes.mode) {
    inode.mode = *changes.mode & ALLPERMS;
    copy_mode_to_acl(inode);
    if (!acts_as_group_member(user, inode)) inode.mode &= ~S_ISGID;
  }
  return inode;
}

}  // namespace

StepReply execute(Step& step, const calls::GetAttributes& call) {
  const Object* object = require_object(step, call.object, call.via);
  if (!object) return std::nullopt;
  return object->get_attributes();
}

StepReply execute(Step& step, const calls::SetAttributes& call) {
  const AttributeChanges& changes = call.changes;
  step.errors.require_if(changes.size > kMaxFileBytes, Error::kFileTooLarge);
  const Object* object = require_object(step, call.object, call.via);
  if (!object) return std::nullopt;
  if (changes.size) require_content_access(step, *object, call.via, kAccessWrite);
  step.errors.require_if(changes.mode && object->inode.type == ObjectType::kSymlink,
                         Error::kUnsupported);
  check_lock_fence(step, call.object, changes.size ? LockFence::kAtEffect : LockFence::kOptional);
  require_ownership_change(step, object->inode, changes);
  require_time_change(step, object->inode, call);
  if (step.errors.must_fail()) return std::nullopt;
  step.tree.set_inode(*object, apply_changes(step.user, object->inode, changes));
  return object->get_attributes();
}

StepReply execute(Step& step, const calls::CheckAccess& call) {
  const Object* object = require_object(step, call.object, Via::kDescriptor);
  if (object) require_access(step, *object, call.access_mask);
  if (step.errors.must_fail()) return std::nullopt;
  return object->get_attributes();
}

}  // namespace tetherfs::verify::rules
