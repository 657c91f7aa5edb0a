// The calls that read and change the content of one object.

#include <algorithm>
#include <utility>

#include "base/content_limits.h"
#include "base/namespace_limits.h"
#include "verify/model/permissions.h"
#include "verify/model/rules.h"

namespace tetherfs::verify::rules {
namespace {

const Object* require_file(Step& step, ObjectId id, Via via, std::uint32_t access_mask) {
  const Object* file = require_object(step, id, via);
  if (file) require_content_access(step, *file, via, access_mask);
  return file;
}

void set_content(Step& step, const Object& file, Content content) {
  Inode inode = file.inode;
  inode.content = std::move(content);
  if (!is_superuser(step.user)) clear_privilege_bits(step.user, inode);
  step.tree.set_inode(file, std::move(inode));
}

// Returns null if the call must fail. An empty `offset` appends.
const Object* write_data(Step& step, ObjectId id, Via via, std::optional<std::uint64_t> offset,
                         const std::string& data) {
  const Object* file = require_file(step, id, via, kAccessWrite);
  if (!offset) offset = file ? file->inode.content.get_size() : 0;
  const bool is_too_large =
      data.size() > kMaxAtomicWriteBytes || *offset > kMaxFileBytes - data.size();
  step.errors.require_if(is_too_large && !data.empty(), Error::kFileTooLarge);
  step.errors.allow_if(is_too_large && data.empty(), Error::kFileTooLarge);
  check_lock_fence(step, id, data.empty() ? LockFence::kOptional : LockFence::kAtEffect);
  if (step.errors.must_fail()) return nullptr;
  if (data.empty()) return file;

  Content content = file->inode.content;
  content.write(*offset, data);
  set_content(step, *file, std::move(content));
  return file;
}

}  // namespace

StepReply execute(Step& step, const calls::Read& call) {
  const Object* file = require_file(step, call.object, call.via, kAccessRead);
  check_lock_fence(step, call.object, LockFence::kAtEffect);
  if (step.errors.must_fail()) return std::nullopt;
  return FileContent{file->get_attributes(), file->inode.content.read(call.offset, call.length)};
}

StepReply execute(Step& step, const calls::Seek& call) {
  const Object* file = require_file(step, call.object, Via::kDescriptor, kAccessRead);
  if (step.errors.must_fail()) return std::nullopt;
  return file->inode.content.seek(call.offset, call.target);
}

StepReply execute(Step& step, const calls::Write& call) {
  const Object* file = write_data(step, call.object, call.via, call.offset, call.data);
  return file ? StepReply(file->get_attributes()) : std::nullopt;
}

StepReply execute(Step& step, const calls::Append& call) {
  const Object* file = write_data(step, call.object, Via::kDescriptor, std::nullopt, call.data);
  return file ? StepReply(Reply()) : std::nullopt;
}

StepReply execute(Step& step, const calls::PunchHole& call) {
  const Object* file = require_file(step, call.object, Via::kDescriptor, kAccessWrite);
  check_lock_fence(step, call.object, LockFence::kAtEffect);
  if (step.errors.must_fail()) return std::nullopt;
  Content content = file->inode.content;
  content.punch_hole(call.offset, call.length);
  set_content(step, *file, std::move(content));
  return Reply();
}

StepReply execute(Step& step, const calls::Extend& call) {
  step.errors.require_if(call.size > kMaxFileBytes, Error::kFileTooLarge);
  const Object* file = require_file(step, call.object, Via::kDescriptor, kAccessWrite);
  check_lock_fence(step, call.object, LockFence::kAtEffect);
  if (step.errors.must_fail()) return std::nullopt;
  Content content = file->inode.content;
  content.resize(std::max(content.get_size(), call.size));
  set_content(step, *file, std::move(content));
  return Reply();
}

StepReply execute(Step& step, const calls::ReadSymlink& call) {
  const Object* symlink = require_object(step, call.object, Via::kDescriptor);
  step.errors.require_if(symlink && symlink->inode.type != ObjectType::kSymlink,
                         Error::kInvalidArgument);
  if (step.errors.must_fail()) return std::nullopt;
  return symlink->inode.content.read(0, kMaxSymlinkTargetBytes);
}

}  // namespace tetherfs::verify::rules
