#pragma once

#include <string_view>

#include "base/acl.h"
#include "base/namespace_limits.h"

namespace tetherfs {

// Only root sees and changes such an attribute, on an object of any type.
[[nodiscard]] inline bool is_trusted_xattr_name(std::string_view name) {
  return name.starts_with(kTrustedXattrNamespace);
}

[[nodiscard]] inline bool is_supported_xattr_name(std::string_view name) {
  return name.starts_with(kXattrNamespace) || is_trusted_xattr_name(name) || is_acl_name(name);
}

// Ignores the length of `name`, and whether its namespace is supported.
[[nodiscard]] inline bool is_well_formed_xattr_name(std::string_view name) {
  return name != kXattrNamespace && name != kTrustedXattrNamespace &&
         name.find('\0') == std::string_view::npos;
}

}  // namespace tetherfs
