#pragma once

#include "mount/upcall.h"

namespace tetherfs::mount {

// Await this before a change of `object` that may not come through a descriptor, so that an earlier
// revocation of the mount's fence does not fail it.
Task<void> detect_revocation(const Upcall& upcall, ObjectId object);

// Await this directly before a change of the attributes or extended attributes of `object`, whose
// upcall names no descriptor. Fails with Error::kWriterRevoked if the caller may use a revoked one.
Task<Result<void>> check_caller_descriptor(const Upcall& upcall, ObjectId object);

}  // namespace tetherfs::mount
