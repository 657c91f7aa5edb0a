#pragma once

#include <sys/stat.h>

#include <algorithm>
#include <cstdint>
#include <span>
#include <string_view>

#include "tetherfs/types.h"

// Rules that servers apply to every request, and clients to every cache hit.
namespace tetherfs {

[[nodiscard]] constexpr bool contains_id(IdRange range, std::uint32_t id) {
  return id >= range.first_id && id - range.first_id < range.id_count;
}

[[nodiscard]] inline bool is_id_mapped(std::span<const IdRange> ranges, std::uint32_t id) {
  return std::ranges::any_of(ranges, [id](IdRange range) { return contains_id(range, id); });
}

// For a caller with CAP_DAC_OVERRIDE.
[[nodiscard]] inline bool is_privileged_access_permitted(const Attributes& object,
                                                         std::uint32_t access_mask) {
  return (access_mask & kAccessExecute) == 0 || object.type == ObjectType::kDirectory ||
         (object.mode & (S_IXUSR | S_IXGRP | S_IXOTH)) != 0;
}

// Applies the permission bits of `object` as Linux does, for the user `uid`.
[[nodiscard]] inline bool is_access_permitted(std::uint32_t uid, bool is_in_object_group,
                                              const Attributes& object, std::uint32_t access_mask) {
  if (uid == 0) return is_privileged_access_permitted(object, access_mask);
  std::uint32_t granted = object.mode;
  if (uid == object.uid) {
    granted >>= 6;
  } else if (is_in_object_group) {
    granted >>= 3;
  }
  return (access_mask & ~granted) == 0;
}

// Returns whether an entry may have `name`, apart from its length.
[[nodiscard]] inline bool is_entry_name(std::string_view name) {
  return !name.empty() && name != "." && name != ".." &&
         std::ranges::none_of(name, [](char byte) { return byte == '/' || byte == '\0'; });
}

}  // namespace tetherfs
