// The calls that read names.

#include "verify/model/permissions.h"
#include "verify/model/rules.h"

namespace tetherfs::verify::rules {
namespace {

DirectoryEntry make_entry(const std::string& name, const Object& child) {
  return {.name = name, .id = child.get_attributes().id, .type = child.inode.type};
}

StepReply get_found_attributes(Step& step) {
  const Object* object = require_found_object(step);
  if (!object) return std::nullopt;
  return object->get_attributes();
}

}  // namespace

StepReply execute(Step& step, const calls::LookupEntry& call) {
  const Object* child = require_child(step, call.directory, call.name);
  if (step.errors.must_fail()) return std::nullopt;
  return make_entry(call.name, *child);
}

StepReply execute(Step& step, const calls::Lookup& call) {
  if (step.cursor.step_count > 0) return get_found_attributes(step);
  return continue_at(step, require_child(step, call.directory, call.name));
}

StepReply execute(Step& step, const calls::LookupPath& call) {
  const std::vector<std::string> names = split_path(call.path);
  if (step.cursor.step_count == names.size()) return get_found_attributes(step);
  return continue_at(step, require_child(step, step.cursor.object, names[step.cursor.step_count]));
}

StepReply execute(Step& step, const calls::ReadFile& call) {
  if (step.cursor.step_count == 0) {
    return continue_at(step, require_child(step, call.directory, call.name));
  }
  const Object* file = require_found_object(step);
  if (!file) return std::nullopt;
  require_regular_file(step, *file);
  require_access(step, *file, kAccessRead);
  if (step.errors.must_fail()) return std::nullopt;
  return FileContent{file->get_attributes(), file->inode.content};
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
  const Object* directory = require_directory(step, call.directory, 0);
  if (!directory) return std::nullopt;
  // A lookup of ".." needs search permission, but reconnecting a handle does not.
  step.errors.allow_if(!has_access(step.user, directory->inode, kAccessExecute),
                       Error::kAccessDenied);
  const Object* parent = step.tree.find_parent(*directory);
  return parent ? parent->get_attributes().id : kRootId;
}

StepReply execute(Step& step, const calls::ResolvePath& call) {
  const Object* object = require_object(step, call.object, Via::kHandle);
  if (!object) return std::nullopt;
  return step.tree.get_paths(*object).front();
}

}  // namespace tetherfs::verify::rules
