#include "verify/model/rules.h"

#include <string_view>

#include <absl/strings/str_split.h>

#include "base/namespace_limits.h"
#include "verify/model/permissions.h"

namespace tetherfs::verify {

StepReply execute_step(Step& step, const Call& call) {
  return std::visit([&step](const auto& arguments) { return rules::execute(step, arguments); },
                    call);
}

std::vector<std::string> split_path(const std::string& path) {
  std::vector<std::string> components = absl::StrSplit(path, '/', absl::SkipEmpty());
  if (path.ends_with('/')) components.emplace_back(".");
  return components;
}

namespace rules {

const Object* require_object(Step& step, ObjectId id, Via via) {
  const Object* object = step.tree.find_object(id);
  if (object && object->has_name()) return object;
  const bool is_usable = object && via == Via::kDescriptor && !object->inode.is_collected;
  step.errors.require_if(!is_usable, Error::kStale);
  step.errors.allow_if(is_usable, Error::kStale);
  step.used_orphan = is_usable ? object : nullptr;
  return step.used_orphan;
}

const Object* require_directory(Step& step, ObjectId id, std::uint32_t access_mask) {
  const Object* directory = require_object(step, id, Via::kHandle);
  if (!directory) return nullptr;
  step.errors.require_if(!directory->is_directory(), Error::kNotDirectory);
  require_access(step, *directory, access_mask);
  return directory->is_directory() ? directory : nullptr;
}

const Object* require_parent(Step& step, ObjectId directory, const std::string& name) {
  constexpr std::string_view kForbiddenBytes("/\0", 2);
  step.errors.require_if(name.empty() || name == "." || name == ".." ||
                             name.find_first_of(kForbiddenBytes) != std::string::npos,
                         Error::kInvalidArgument);
  step.errors.require_if(name.size() > kMaxNameBytes, Error::kNameTooLong);
  return require_directory(step, directory, kAccessExecute);
}

const Object* require_child(Step& step, ObjectId directory, const std::string& name) {
  const Object* parent = require_parent(step, directory, name);
  if (!parent) return nullptr;
  const Object* child = step.tree.find_child(*parent, name);
  step.errors.require_if(!child, Error::kNotFound);
  return child;
}

void require_access(Step& step, const Object& object, std::uint32_t access_mask) {
  step.errors.require_if(!has_access(step.user, object.inode, access_mask), Error::kAccessDenied);
}

void require_regular_file(Step& step, const Object& object) {
  step.errors.require_if(object.is_directory(), Error::kIsDirectory);
  step.errors.require_if(!object.is_directory() && object.inode.type != ObjectType::kFile,
                         Error::kInvalidArgument);
}

void require_content_access(Step& step, const Object& file, Via via, std::uint32_t access_mask) {
  require_regular_file(step, file);
  if (via == Via::kHandle) require_access(step, file, access_mask);
}

StepReply continue_at(Step& step, const Object* object) {
  if (!step.errors.must_fail()) step.cursor = {step.cursor.step_count + 1, object->id};
  return std::nullopt;
}

const Object& get_found_object(const Step& step) {
  return *step.tree.find_object(step.cursor.object);
}

}  // namespace rules
}  // namespace tetherfs::verify
