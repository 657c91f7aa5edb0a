// Extended attributes in "user." and "trusted.", as xattr(7) describes them, and those of ACLs.

#include <string_view>
#include <utility>

#include "base/namespace_limits.h"
#include "verify/model/permissions.h"
#include "verify/model/rules.h"

namespace tetherfs::verify::rules {
namespace {

constexpr std::string_view kUserPrefix = "user.";
constexpr std::string_view kTrustedPrefix = "trusted.";

const Object* require_xattr_access(Step& step, ObjectId id, Via via, const std::string& name,
                                   std::uint32_t access_mask) {
  const bool is_trusted = name.starts_with(kTrustedPrefix);
  step.errors.require_if(!is_trusted && !name.starts_with(kUserPrefix), Error::kUnsupported);
  step.errors.require_if(
      name == kUserPrefix || name == kTrustedPrefix || name.find('\0') != std::string::npos,
      Error::kInvalidArgument);
  step.errors.require_if(name.size() > kMaxNameBytes, Error::kNameTooLong);
  const Object* object = require_object(step, id, via);
  if (!object) return nullptr;
  if (is_trusted) {
    step.errors.require_if(!is_superuser(step.user),
                           access_mask == kAccessRead ? Error::kNoAttribute : Error::kNotPermitted);
    return object;
  }
  require_access(step, *object, access_mask);
  if (access_mask == kAccessRead) return object;

  const Inode& inode = object->inode;
  const bool is_denied = object->is_directory()
                             ? (inode.mode & S_ISVTX) != 0 && !acts_as_owner(step.user, inode)
                             : inode.type != ObjectType::kFile;
  step.errors.require_if(is_denied, Error::kNotPermitted);
  return object;
}

bool is_acl_key(const std::string& key) { return key == kAccessAclName || key == kDefaultAclName; }

StepReply set_acl(Step& step, const calls::SetXattr& call) {
  const Result<Acl> acl = decode_acl(call.value.value_or(""));
  if (!acl) step.errors.require_if(true, acl.error());
  const Object* object = require_object(step, call.object, call.via);
  if (!object) return std::nullopt;
  Inode inode = object->inode;
  const bool is_applicable = call.key == kAccessAclName || object->is_directory();
  step.errors.require_if(inode.type == ObjectType::kSymlink, Error::kUnsupported);
  step.errors.require_if(!is_applicable && (!acl || !acl->empty()), Error::kAccessDenied);
  step.errors.require_if(is_applicable && !acts_as_owner(step.user, inode), Error::kNotPermitted);
  if (step.errors.must_fail()) return std::nullopt;
  if (acl->empty()) {
    inode.xattrs.erase(call.key);
  } else if (call.key == kDefaultAclName) {
    inode.xattrs[call.key] = encode_acl(*acl);
  } else {
    set_access_acl(inode, *acl);
    if (!acts_as_group_member(step.user, inode)) inode.mode &= ~S_ISGID;
  }
  step.tree.set_inode(*object, std::move(inode));
  return Reply();
}

bool exceeds_limits(const Xattrs& xattrs) {
  std::size_t byte_count = 0;
  for (const auto& [name, value] : xattrs) byte_count += name.size() + value.size();
  return xattrs.size() > kMaxXattrsPerObject || byte_count > kMaxXattrBytesPerObject;
}

}  // namespace

StepReply execute(Step& step, const calls::GetXattr& call) {
  const Object* object = is_acl_key(call.key) ? require_object(step, call.object, call.via)
                                              : require_xattr_access(step, call.object, call.via,
                                                                     call.key, kAccessRead);
  step.errors.require_if(
      object && is_acl_key(call.key) && object->inode.type == ObjectType::kSymlink,
      Error::kUnsupported);
  step.errors.require_if(object && !object->inode.xattrs.contains(call.key), Error::kNoAttribute);
  if (step.errors.must_fail()) return std::nullopt;
  return object->inode.xattrs.at(call.key);
}

StepReply execute(Step& step, const calls::ListXattrs& call) {
  const Object* object = require_object(step, call.object, call.via);
  if (!object) return std::nullopt;
  std::vector<std::string> names;
  for (const auto& [name, value] : object->inode.xattrs) {
    if (is_superuser(step.user) || !name.starts_with(kTrustedPrefix)) names.push_back(name);
  }
  return names;
}

StepReply execute(Step& step, const calls::SetXattr& call) {
  if (is_acl_key(call.key)) return set_acl(step, call);
  step.errors.require_if(call.value && call.value->size() > kMaxXattrValueBytes,
                         Error::kInvalidArgument);
  const Object* object = require_xattr_access(step, call.object, call.via, call.key, kAccessWrite);
  if (!object) return std::nullopt;
  Inode inode = object->inode;
  const bool existed = inode.xattrs.erase(call.key) > 0;
  if (call.value) inode.xattrs.emplace(call.key, *call.value);
  step.errors.require_if(existed && call.condition == XattrCondition::kMustBeAbsent,
                         Error::kExists);
  step.errors.require_if(!existed && call.condition == XattrCondition::kMustExist,
                         Error::kNoAttribute);
  step.errors.require_if(exceeds_limits(inode.xattrs), Error::kNoSpace);
  if (step.errors.must_fail()) return std::nullopt;
  step.tree.set_inode(*object, std::move(inode));
  return Reply();
}

}  // namespace tetherfs::verify::rules
