#pragma once

#include <linux/io_uring.h>

#include <cstdint>
#include <span>

#include "cluster/mount/support/mount_calls.h"

namespace tetherfs::cluster_test {

[[nodiscard]] bool has_io_uring();

// Runs one request and returns its byte count or a negative errno value. `opcode` is IORING_OP_READ
// or IORING_OP_WRITE, and `flags` are those of pwritev2(2).
[[nodiscard]] int run_io_uring(std::uint8_t opcode, const FileDescriptor& file,
                               std::span<const char> buffer, off_t offset = 0, int flags = 0,
                               bool uses_worker = false);

}  // namespace tetherfs::cluster_test
