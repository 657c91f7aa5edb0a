#include "c_api/path_walk.h"

#include <cerrno>
#include <utility>
#include <vector>

#include <absl/strings/str_split.h>

#include "base/request_limits.h"

namespace tetherfs::c_api {
namespace {

constexpr int kMaxFollowedLinks = 40;  // As in Linux.

// `stack` has the next component at its end.
void push_components(std::vector<std::string>& stack, const std::string& path) {
  const std::vector<std::string> components = absl::StrSplit(path, '/', absl::SkipEmpty());
  stack.insert(stack.end(), components.rbegin(), components.rend());
}

}  // namespace

Task<Outcome<ResolvedPath>> walk_path(Connection& connection, std::string_view path,
                                      LastComponent last_component) {
  if (path.empty()) co_return Error::kNotFound;
  if (path.size() > kMaxResolvedPathBytes) co_return Error::kNameTooLong;
  Client& client = connection.get_client();
  const Context& context = connection.get_context();
  std::vector<std::string> stack;
  push_components(stack, std::string(path));

  ObjectId directory = client.get_root();
  for (int link_count = 0; !stack.empty();) {
    std::string name = std::move(stack.back());
    stack.pop_back();
    if (name == ".") continue;
    if (name == "..") {
      if (directory == client.get_root()) co_return Failure(EXDEV, "the path leads above the root");
      const auto parent = co_await client.get_parent(context, directory);
      if (!parent) co_return parent.error();
      directory = *parent;
      continue;
    }

    const bool is_last = stack.empty();
    if (is_last && last_component == LastComponent::kUnresolved) {
      co_return ResolvedPath{.directory = directory, .name = std::move(name)};
    }
    const auto entry = co_await client.lookup_entry(context, directory, name);
    if (is_last && entry.has_error(Error::kNotFound)) {
      co_return ResolvedPath{.directory = directory, .name = std::move(name)};
    }
    if (!entry) co_return entry.error();

    if (entry->type == ObjectType::kSymlink &&
        (!is_last || last_component == LastComponent::kFollow)) {
      if (last_component == LastComponent::kNoFollowInPath) {
        co_return Failure(ELOOP, "a directory of the path is a symbolic link");
      }
      if (++link_count > kMaxFollowedLinks) co_return Failure(ELOOP, "too many symbolic links");
      const auto target = co_await client.read_symlink(context, entry->id);
      if (!target) co_return target.error();
      if (target->starts_with('/'))
        co_return Failure(EXDEV, "the path has an absolute symbolic link");
      push_components(stack, *target);
    } else if (is_last) {
      co_return ResolvedPath{.directory = directory,
                             .name = std::move(name),
                             .object = entry->id,
                             .type = entry->type};
    } else if (entry->type == ObjectType::kDirectory) {
      directory = entry->id;
    } else {
      co_return Error::kNotDirectory;
    }
  }
  if (last_component == LastComponent::kUnresolved) {
    co_return Failure(EINVAL, "the path does not end in a name");
  }
  co_return ResolvedPath{.directory = directory, .object = directory};
}

Task<Outcome<ObjectId>> find_object(Connection& connection, std::string_view path,
                                    LastComponent last_component) {
  const auto resolved = co_await walk_path(connection, path, last_component);
  if (!resolved) co_return resolved.error();
  if (!resolved->object) co_return Error::kNotFound;
  co_return *resolved->object;
}

}  // namespace tetherfs::c_api
