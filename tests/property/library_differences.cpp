#include "property/library_differences.h"

#include <algorithm>
#include <cerrno>

#include "base/acl.h"
#include "base/namespace_limits.h"

namespace tetherfs::property_test {
namespace {

namespace fs = std::filesystem;

bool has_symlink(const Listing& tree, fs::path path) {
  for (; !path.empty(); path = path.parent_path()) {
    const auto object = tree.find(path);
    if (object != tree.end() && object->second == ObjectType::kSymlink) return true;
  }
  return false;
}

bool has_long_name(const fs::path& path) {
  return std::ranges::any_of(
      path, [](const fs::path& name) { return name.native().size() > kMaxNameBytes; });
}

bool has_xattr_name(CallKind kind) {
  return kind == CallKind::kSetXattr || kind == CallKind::kGetXattr ||
         kind == CallKind::kRemoveXattr;
}

bool is_directory(const Listing& tree, const std::string& path) {
  return tree.contains(path) && tree.at(path) == ObjectType::kDirectory;
}

bool applies_to_rename(const Call& call, const Listing& tree, int error) {
  switch (error) {
    case ENAMETOOLONG:
      return has_long_name(call.target);
    case ENOENT:
      return !tree.contains(call.path);
    case ENOTDIR:
      return is_directory(tree, call.path) && tree.contains(call.target) &&
             !is_directory(tree, call.target);
    case EISDIR:
      return !is_directory(tree, call.path) && is_directory(tree, call.target);
    case ENOTEMPTY:
      return std::ranges::any_of(tree, [&call](const auto& object) {
        return object.first.starts_with(call.target + "/");
      });
    default:
      return (error == EACCES || error == EPERM) && call.user.uid != 0;
  }
}

}  // namespace

bool has_library_equivalent(const Call& call, const Listing& tree) {
  const fs::path path = call.path;

  return !has_symlink(tree, follows_last_symlink(call.kind) ? path : path.parent_path()) &&
         !(has_second_path(call.kind) && has_symlink(tree, fs::path(call.target).parent_path())) &&
         !(call.kind == CallKind::kLink && call.user.uid != 0);
}

bool is_alternative_error(const Call& call, const Listing& tree, int error) {
  if (error == ENAMETOOLONG && has_long_name(call.path)) return true;

  const fs::path target_parent = fs::path(call.target).parent_path();
  if (has_second_path(call.kind) && !target_parent.empty() && !is_directory(tree, target_parent) &&
      (error == ENOENT || error == ENOTDIR))
    return true;
  if (call.kind == CallKind::kRename) return applies_to_rename(call, tree, error);
  if (error == ENAMETOOLONG) return call.kind == CallKind::kLink && has_long_name(call.target);
  if (error == EISDIR)
    return (follows_last_symlink(call.kind) || call.kind == CallKind::kUnlink) &&
           is_directory(tree, call.path);
  if (error == ENOTDIR)
    return call.kind == CallKind::kRmdir && tree.contains(call.path) &&
           !is_directory(tree, call.path);
  if (error == EOPNOTSUPP)
    return has_xattr_name(call.kind) && !call.target.starts_with(kXattrNamespace) &&
           !is_acl_name(call.target);
  return error == EINVAL && call.target == kXattrNamespace;
}

}  // namespace tetherfs::property_test
