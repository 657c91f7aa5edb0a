#include "mount/mount_paths.h"

#include <utility>

namespace tetherfs::mount {
namespace {

Result<std::string> remove_root_prefix(const std::string& path, const std::string& root_path) {
  if (root_path == "/") return path;  // The root of a key's project.
  if (path == root_path) return std::string("/");
  if (!path.starts_with(root_path + '/')) return Error::kStale;
  return path.substr(root_path.size());
}

}  // namespace

Task<std::vector<Result<std::string>>> resolve_mount_paths(Client& client, Context context,
                                                           ObjectId root,
                                                           std::vector<Handle> handles) {
  if (root == kRootId) co_return co_await client.resolve_paths(context, std::move(handles));
  const std::vector root_handles{client.get_handle(root)};
  const auto path_before = (co_await client.resolve_paths(context, root_handles)).front();
  auto paths = co_await client.resolve_paths(context, std::move(handles));
  const auto path_after = (co_await client.resolve_paths(context, root_handles)).front();
  for (Result<std::string>& path : paths) {
    if (!path) continue;
    if (!path_after) {
      path = path_after.error();
    } else if (!path_before || *path_before != *path_after) {
      path = Error::kConflict;
    } else {
      path = remove_root_prefix(*path, *path_after);
    }
  }
  co_return paths;
}

}  // namespace tetherfs::mount
