// Resolves paths from the root, one component at a time. A symbolic link that is absolute or leads
// above the root gives EXDEV, because on a mount its meaning depends on the mount point.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "c_api/connection.h"

namespace tetherfs::c_api {

// What a walk does with the last component of its path.
enum class LastComponent : std::uint8_t {
  kUnresolved,  // It must be a name, which need not exist.
  kNoFollow,
  kFollow,
  kNoFollowInPath,  // As kNoFollow, and a symbolic link in another component gives ELOOP.
};

struct ResolvedPath {
  ObjectId directory{};
  std::string name;  // Empty for the root, "." and "..".
  // Empty if the name does not exist, and with LastComponent::kUnresolved.
  std::optional<ObjectId> object;
  ObjectType type = ObjectType::kDirectory;  // Of `object`.
};

Task<Outcome<ResolvedPath>> walk_path(Connection& connection, std::string_view path,
                                      LastComponent last_component);

// Like walk_path, but gives ENOENT if the last name does not exist.
Task<Outcome<ObjectId>> find_object(Connection& connection, std::string_view path,
                                    LastComponent last_component = LastComponent::kFollow);

}  // namespace tetherfs::c_api
