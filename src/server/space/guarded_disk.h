#pragma once

#include <cstdint>
#include <functional>
#include <memory>

#include <absl/functional/function_ref.h>

#include "runtime/disk/disk.h"

namespace tetherfs::server {

// Safe to repeat after a failure.
using DiskOperation = absl::FunctionRef<void()>;
// Runs an operation that may allocate disk space. `byte_count` is the file data that it writes.
using AllocationGuard = std::function<void(std::uint64_t byte_count, DiskOperation)>;

// Returns a view of `disk` that runs its allocating operations through `guard`, and those within
// its subdirectories through `subdirectory_guard`. `disk` must outlive the result.
[[nodiscard]] std::unique_ptr<runtime::Disk> make_guarded_disk(runtime::Disk& disk,
                                                               AllocationGuard guard,
                                                               AllocationGuard subdirectory_guard);

}  // namespace tetherfs::server
