// The calls that read names.

#include "base/content_limits.h"
#include "verify/model/permissions.h"
#include "verify/model/rules.h"

namespace tetherfs::verify::rules {
namespace {

DirectoryEntry make_entry(const std::string& name, const Object& child) {
  return {.name = name, .id = child.get_attributes().id, .type = child.inode.type};
}

const Object* require_parent_of(Step& step, ObjectId id) {
  const Object* directory = require_directory(step, id, 0);
  if (!directory) return nullptr;
  // A lookup of ".." needs search permission, but reconnecting a handle does not.
  step.errors.allow_if(!has_access(step.user, directory->inode, kAccessExecute),
                       Error::kAccessDenied);
  return directory->id == kRootId ? directory : step.tree.find_parent(*directory);
}

// Returns what the component `name` of a path leads to from the object found so far.
const Object* require_component(Step& step, const std::string& name) {
  const Object& directory = get_found_object(step);
  // The caller passed no handle, so a directory that was removed during the walk is not stale.
  step.errors.require_if(!directory.has_name(), Error::kNotFound);
  if (step.errors.must_fail()) return nullptr;
  if (name == ".") return require_directory(step, directory.id, 0);
  if (name == "..") return require_parent_of(step, directory.id);
  return require_child(step, directory.id, name);
}

}  // namespace

StepReply execute(Step& step, const calls::LookupEntry& call) {
  const Object* child = require_child(step, call.directory, call.name);
  if (step.errors.must_fail()) return std::nullopt;
  return make_entry(call.name, *child);
}

StepReply execute(Step& step, const calls::Lookup& call) {
  if (step.cursor.step_count > 0) return get_found_object(step).get_attributes();
  return continue_at(step, require_child(step, call.directory, call.name));
}

StepReply execute(Step& step, const calls::LookupPath& call) {
  const std::vector<std::string> names = split_path(call.path);
  if (step.cursor.step_count < names.size()) {
    return continue_at(step, require_component(step, names[step.cursor.step_count]));
  }
  const Object& object = get_found_object(step);
  // A name that a rename replaces is never absent, so only a final "." or ".." may fail here.
  const bool ends_with_dots = !names.empty() && (names.back() == "." || names.back() == "..");
  step.errors.allow_if(ends_with_dots && !object.has_name(), Error::kNotFound);
  return object.get_attributes();
}

StepReply execute(Step& step, const calls::ReadFile& call) {
  if (step.cursor.step_count == 0) {
    return continue_at(step, require_child(step, call.directory, call.name));
  }
  const Object& file = get_found_object(step);
  require_regular_file(step, file);
  require_access(step, file, kAccessRead);
  step.errors.require_if(file.inode.content.get_size() > kMaxReadFileBytes, Error::kFileTooLarge);
  check_lock_fence(step, file.id, LockFence::kAtEffect);
  if (step.errors.must_fail()) return std::nullopt;
  return FileContent{file.get_attributes(), file.inode.content.read(0, kMaxReadFileBytes)};
}

StepReply execute(Step& step, const calls::ReadDirectory& call) {
  const Object* directory = require_directory(step, call.directory, kAccessRead);
  step.errors.allow_if(call.max_entries == 0, Error::kInvalidArgument);
  if (step.errors.must_fail()) return std::nullopt;
  DirectoryPage page{.is_last = true};
  for (const auto& [name, child] : directory->entries) {
    page.entries.push_back(make_entry(name, *step.tree.find_object(child)));
  }
  return page;
}

StepReply execute(Step& step, const calls::GetParent& call) {
  const Object* parent = require_parent_of(step, call.directory);
  if (!parent) return std::nullopt;
  return parent->get_attributes().id;
}

StepReply execute(Step& step, const calls::ResolvePath& call) {
  const Object* object = require_object(step, call.object, Via::kHandle);
  if (!object) return std::nullopt;
  return step.tree.get_paths(*object).front();
}

}  // namespace tetherfs::verify::rules
