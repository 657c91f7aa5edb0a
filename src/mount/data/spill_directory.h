#pragma once

#include <string>

namespace tetherfs::mount {

// Returns the value for ListingOptions::spill_directory, which the event loop uses synchronously.
// The first call pins /var/tmp or /tmp, without entering any mount of list_nonlocal_mountpoints, so
// later mounts have no effect. If neither qualifies, no file can be created in the result.
[[nodiscard]] std::string get_spill_directory();

}  // namespace tetherfs::mount
