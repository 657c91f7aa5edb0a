#pragma once

#include <cstdint>

#include "mount/upcall.h"

namespace tetherfs::mount {

// For an access to the file `object` that the kernel does not check. The servers take the user id 0
// for privileged, and the groups of a request for complete. Returns false unless they either get
// the true identity of the caller of `upcall`, or `object` permits `access_mask` whatever that
// caller's supplementary groups and capabilities are. The servers must still check the access.
Task<Result<bool>> confirm_unchecked_access(const Upcall& upcall, Attributes object,
                                            std::uint32_t access_mask);

// Returns whether the servers map the caller of `upcall` to nobody, while the kernel treats it as
// root.
[[nodiscard]] bool is_squashed_root(const Upcall& upcall);

// For the GETATTR of `object` by such a caller. No other upcall follows the kernel's own check in
// access(2) and chdir(2), or before "." and "..", so this fails if the servers would refuse what
// that call asks for.
Task<Result<void>> check_squashed_access(const Upcall& upcall, ObjectId object);

}  // namespace tetherfs::mount
