#pragma once

#include <sys/stat.h>

#include <cstdint>

#include "base/ids.h"
#include "mount/fuse.h"
#include "tetherfs/types.h"

// Converts between the library's types and the kernel's.
namespace tetherfs::mount {

static_assert(to_underlying(kRootId) == FUSE_ROOT_ID);

[[nodiscard]] constexpr mode_t to_type_bits(ObjectType type) {
  return mode_t{to_underlying(type)} << 12;
}

[[nodiscard]] constexpr ObjectType to_object_type(mode_t mode) {
  return static_cast<ObjectType>((mode & S_IFMT) >> 12);
}

[[nodiscard]] struct stat to_stat(const Attributes& attributes);

// Returns an entry that the kernel must not cache. Its generation makes the kernel refuse the file
// handles of other file systems.
[[nodiscard]] fuse_entry_param to_entry(const Attributes& attributes, FileSystemId file_system);

// `fields` is a mask of FUSE_SET_ATTR_ bits. A time is clamped to the range of Timestamp.
[[nodiscard]] AttributeChanges to_attribute_changes(const struct stat& values, int fields);

// Returns the permissions that open(2) with `open_flags` requires.
[[nodiscard]] std::uint32_t to_access_mask(int open_flags);

}  // namespace tetherfs::mount
