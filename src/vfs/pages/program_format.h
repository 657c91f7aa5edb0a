#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "tetherfs/result.h"
#include "tetherfs/task.h"

namespace tetherfs::vfs {

// Returns up to `length` bytes of a file.
using ReadFunction =
    std::function<Task<Result<std::string>>(std::uint64_t offset, std::uint32_t length)>;

// Returns false if execve(2) would not map the file, or it is a 64-bit shared library. Returns true
// after an error of `read_range`.
Task<bool> may_be_program(ReadFunction read_range);

}  // namespace tetherfs::vfs
