#pragma once

#include "vfs/open_file.h"

// The upcalls that change bytes: rules K6 and K9 of journal/kernel-rules.md.
namespace tetherfs::vfs {

Task<Result<void>> serve_write(Services& services, Context context, OpenFile& descriptor,
                               WriteRequest request);

// Reserves no space: every write goes to a new chunk, so a reservation could not cover it.
Task<Result<void>> serve_allocation(Services& services, Context context, OpenFile& descriptor,
                                    AllocateRequest request);

}  // namespace tetherfs::vfs
