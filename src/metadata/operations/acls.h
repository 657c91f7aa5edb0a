#pragma once

#include <cstdint>
#include <string>

#include "metadata/operations/mutations.h"

// POSIX ACLs, with the results of ext4.
namespace tetherfs::metadata {

// For a request whose name satisfies is_acl_name. Stores nothing.
Result<void> change_acl(const proto::SetXattrRequest& request, const Execution& execution,
                        Object& object);

// For a new object in a directory with the nonempty `default_acl`.
void inherit_acl(const std::string& default_acl, std::uint32_t umasked_bits, Object& object);

[[nodiscard]] bool are_acls_valid(const Object& object);

}  // namespace tetherfs::metadata
