// The calls that add, remove and move names.

#include <utility>

#include "base/content_limits.h"
#include "base/namespace_limits.h"
#include "base/whiteout.h"
#include "verify/model/permissions.h"
#include "verify/model/rules.h"

namespace tetherfs::verify::rules {
namespace {

// Returns the directory in which `name` is to be added.
const Object* require_free_name(Step& step, ObjectId directory, const std::string& name) {
  const Object* parent = require_parent(step, directory, name);
  if (!parent) return nullptr;
  require_access(step, *parent, kAccessWrite);
  step.errors.require_if(parent->entries.contains(name), Error::kExists);
  return parent;
}

std::uint32_t get_new_gid(const Credentials& user, const Object& parent) {
  return (parent.inode.mode & S_ISGID) != 0 ? parent.inode.gid : user.gid;
}

// Assigns the owner and group of `inode`, and adds it without a name.
const Object& add_object(Step& step, const Object& parent, Inode inode, std::uint32_t umask) {
  inode.uid = step.user.uid;
  inode.gid = get_new_gid(step.user, parent);
  if (inode.type == ObjectType::kDirectory) {
    inode.mode |= parent.inode.mode & S_ISGID;
  } else if (is_setgid_executable(inode.mode) && !acts_as_group_member(step.user, inode)) {
    inode.mode &= ~S_ISGID;
  }
  apply_default_acl_or_umask(parent.inode, umask, inode);
  return step.tree.add_object(step.new_id, std::move(inode));
}

StepReply create_object(Step& step, ObjectId directory, const std::string& name, Inode inode,
                        std::uint32_t umask = 0) {
  const Object* parent = require_free_name(step, directory, name);
  if (step.errors.must_fail()) return std::nullopt;

  const Object& object = add_object(step, *parent, std::move(inode), umask);
  step.tree.add_entry(*parent, name, object);
  return object.get_attributes();
}

StepReply create_file(Step& step, const calls::CreateFile& call) {
  const CreateOptions& options = call.options;
  Inode inode{.type = ObjectType::kFile,
              .mode = options.mode & ALLPERMS,
              .content = Content(options.content),
              .is_linkable_orphan = options.naming == FileNaming::kUnnamed};
  if (options.naming == FileNaming::kNamed)
    return create_object(step, call.directory, call.name, std::move(inode), options.umask);

  step.errors.require_if(!call.name.empty(), Error::kInvalidArgument);
  const Object* parent = require_directory(step, call.directory, kAccessExecute);
  if (parent) require_access(step, *parent, kAccessWrite);
  if (step.errors.must_fail()) return std::nullopt;
  return add_object(step, *parent, std::move(inode), options.umask).get_attributes();
}

bool is_protected_by_sticky_bit(const Credentials& user, const Object& parent,
                                const Object& child) {
  return (parent.inode.mode & S_ISVTX) != 0 && user.uid != parent.inode.uid &&
         user.uid != child.inode.uid && !has_capabilities(user, child.inode);
}

// Checks that the user may change an entry of `parent` that names `child`, which may be null.
void require_entry_access(Step& step, const Object& parent, const Object* child) {
  require_access(step, parent, kAccessWrite);
  step.errors.require_if(child && is_protected_by_sticky_bit(step.user, parent, *child),
                         Error::kNotPermitted);
}

void require_removable(Step& step, const Object& child, bool expects_directory) {
  step.errors.require_if(child.is_directory() && !expects_directory, Error::kIsDirectory);
  step.errors.require_if(!child.is_directory() && expects_directory, Error::kNotDirectory);
  step.errors.require_if(!child.entries.empty(), Error::kNotEmpty);
}

StepReply remove_name(Step& step, ObjectId directory, const std::string& name,
                      bool expects_directory) {
  const Object* parent = require_parent(step, directory, name);
  if (!parent) return std::nullopt;
  const Object* child = step.tree.find_child(*parent, name);
  step.errors.require_if(!child, Error::kNotFound);
  require_entry_access(step, *parent, child);
  if (child) require_removable(step, *child, expects_directory);
  if (step.errors.must_fail()) return std::nullopt;
  step.tree.remove_entry(*parent, name);
  return Reply();
}

// One side of a rename. Either pointer may be null.
struct RenameOperand {
  const Object* parent = nullptr;
  const Object* child = nullptr;
};

RenameOperand require_operand(Step& step, ObjectId directory, const std::string& name) {
  const Object* parent = require_parent(step, directory, name);
  return {parent, parent ? step.tree.find_child(*parent, name) : nullptr};
}

void require_movable(Step& step, const RenameOperand& from, const Object* new_parent) {
  if (!from.child || !from.child->is_directory() || from.parent == new_parent) return;
  require_access(step, *from.child, kAccessWrite);  // Its ".." changes.
  for (const Object* ancestor = new_parent; ancestor; ancestor = step.tree.find_parent(*ancestor)) {
    step.errors.require_if(ancestor == from.child, Error::kInvalidArgument);
  }
}

void require_renamable(Step& step, const RenameOperand& source, const RenameOperand& target,
                       RenameMode mode) {
  if (source.parent) require_entry_access(step, *source.parent, source.child);
  if (target.parent) require_entry_access(step, *target.parent, target.child);
  require_movable(step, source, target.parent);
  if (mode == RenameMode::kExchange) {
    require_movable(step, target, source.parent);
  } else if (source.child && target.child) {
    require_removable(step, *target.child, source.child->is_directory());
  }
}

// Linux succeeds without checking write access, and POSIX lets an implementation check it.
StepReply rename_to_same_object(Step& step, const RenameOperand& source,
                                const RenameOperand& target) {
  Step strict{.tree = step.tree, .user = step.user};
  require_entry_access(strict, *source.parent, source.child);
  require_entry_access(strict, *target.parent, target.child);
  for (const Error error : strict.errors.get_errors()) step.errors.allow_if(true, error);
  return step.errors.must_fail() ? StepReply() : Reply();
}

}  // namespace

StepReply execute(Step& step, const calls::CreateFile& call) {
  if (step.cursor.step_count > 0)
    return CreateResult{get_found_object(step).get_attributes(), false};
  const bool is_too_large = call.options.content.size() > kMaxInlineBytes;
  const Object* parent = step.tree.find_object(call.directory);
  if (!call.options.exclusive && parent && parent->entries.contains(call.name)) {
    step.errors.allow_if(is_too_large, Error::kFileTooLarge);
    return continue_at(step, require_child(step, call.directory, call.name));
  }
  step.errors.require_if(is_too_large, Error::kFileTooLarge);
  const StepReply created = create_file(step, call);
  if (!created) return std::nullopt;
  return CreateResult{std::get<Attributes>(*created), true};
}

StepReply execute(Step& step, const calls::CreateDirectory& call) {
  // Like mkdir(2) on Linux, ignores the setuid and setgid bits of the mode.
  return create_object(
      step, call.directory, call.name,
      {.type = ObjectType::kDirectory, .mode = call.options.mode & (ACCESSPERMS | S_ISVTX)},
      call.options.umask);
}

StepReply execute(Step& step, const calls::CreateSymlink& call) {
  step.errors.require_if(call.target.empty() || call.target.find('\0') != std::string::npos,
                         Error::kInvalidArgument);
  step.errors.require_if(call.target.empty(), Error::kNotFound);
  step.errors.require_if(call.target.size() > kMaxSymlinkTargetBytes, Error::kNameTooLong);
  return create_object(
      step, call.directory, call.name,
      {.type = ObjectType::kSymlink, .mode = ACCESSPERMS, .content = Content(call.target)});
}

StepReply execute(Step& step, const calls::CreateSpecialFile& call) {
  const ObjectType type = call.options.type;
  const bool is_device = type == ObjectType::kCharacterDevice || type == ObjectType::kBlockDevice;
  step.errors.require_if(!is_device && type != ObjectType::kFifo && type != ObjectType::kSocket,
                         Error::kInvalidArgument);
  const bool needs_superuser =
      is_device && !is_whiteout({.type = type, .device = call.options.device});
  step.errors.require_if(needs_superuser && !is_superuser(step.user), Error::kNotPermitted);
  return create_object(step, call.directory, call.name,
                       {.type = type,
                        .mode = call.options.mode & ALLPERMS,
                        .device = is_device ? call.options.device : 0},
                       call.options.umask);
}

StepReply execute(Step& step, const calls::CreateLink& call) {
  const Object* parent = require_free_name(step, call.directory, call.name);
  const Object* source = step.tree.find_object(call.object);
  const bool is_first_link = source && source->inode.is_linkable_orphan;
  const Object* object =
      require_object(step, call.object, is_first_link ? Via::kDescriptor : Via::kHandle);
  if (!object) return std::nullopt;
  if (!parent) step.used_orphan = nullptr;  // Error::kStale may be about the directory.
  check_lock_fence(step, call.object, LockFence::kAtInvocation);
  step.errors.require_if(object->is_directory(), Error::kNotPermitted);
  step.errors.require_if(object->links.size() >= kMaxLinkCount, Error::kTooManyLinks);
  if (step.errors.must_fail()) return std::nullopt;
  step.tree.add_entry(*parent, call.name, *object);
  if (is_first_link) {
    Inode inode = object->inode;
    inode.is_linkable_orphan = false;
    step.tree.set_inode(*object, std::move(inode));
  }
  return object->get_attributes();
}

StepReply execute(Step& step, const calls::Unlink& call) {
  return remove_name(step, call.directory, call.name, false);
}

StepReply execute(Step& step, const calls::RemoveDirectory& call) {
  return remove_name(step, call.directory, call.name, true);
}

StepReply execute(Step& step, const calls::Rename& call) {
  const RenameOperand source = require_operand(step, call.source_directory, call.source_name);
  const RenameOperand target = require_operand(step, call.target_directory, call.target_name);
  const bool is_exchange = call.mode == RenameMode::kExchange;
  step.errors.require_if(source.parent && !source.child, Error::kNotFound);
  step.errors.require_if(is_exchange && target.parent && !target.child, Error::kNotFound);
  step.errors.require_if(remove_whiteout_flag(call.mode) == RenameMode::kNoReplace && target.child,
                         Error::kExists);
  if (source.child) check_lock_fence(step, source.child->id, LockFence::kAtInvocation);
  if (is_exchange && target.child)
    check_lock_fence(step, target.child->id, LockFence::kAtInvocation);
  if (source.child && source.child == target.child) {
    return rename_to_same_object(step, source, target);
  }
  require_renamable(step, source, target, call.mode);
  if (step.errors.must_fail()) return std::nullopt;

  step.tree.remove_entry(*source.parent, call.source_name);
  if (target.child) step.tree.remove_entry(*target.parent, call.target_name);
  step.tree.add_entry(*target.parent, call.target_name, *source.child);
  if (is_exchange) step.tree.add_entry(*source.parent, call.source_name, *target.child);
  if (leaves_whiteout(call.mode)) {
    const Inode whiteout{.type = ObjectType::kCharacterDevice,
                         .uid = step.user.uid,
                         .gid = get_new_gid(step.user, *source.parent)};
    step.tree.add_entry(*source.parent, call.source_name,
                        step.tree.add_object(step.new_id, whiteout));
  }
  return Reply();
}

}  // namespace tetherfs::verify::rules
