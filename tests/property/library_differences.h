#pragma once

#include "property/call.h"
#include "property/file_system.h"

// Where the library does not promise the behavior of Linux. `tree` is the state before `call`.
namespace tetherfs::property_test {

// The library follows no symbolic link, and the sysctl fs.protected_hardlinks does not apply to it.
[[nodiscard]] bool has_library_equivalent(const Call& call, const Listing& tree);

// Of several errors that apply to a call, POSIX allows any. Returns whether `error` applies and is
// one that the library checks earlier than Linux does.
[[nodiscard]] bool is_alternative_error(const Call& call, const Listing& tree, int error);

}  // namespace tetherfs::property_test
