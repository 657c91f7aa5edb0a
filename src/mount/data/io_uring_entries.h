#pragma once

#include <linux/io_uring.h>
#include <sys/types.h>

#include <cstdint>
#include <optional>

#include "tetherfs/types.h"

// Finds the request of an upcall among the submission entries of its caller. An entry stays there
// until the ring wraps around, so it may be complete, and that of the upcall may be overwritten.
// These functions must not run on the event loop.
namespace tetherfs::mount {

// Returns whether an entry with RWF_APPEND may be for `file`.
[[nodiscard]] bool has_append_entry(pid_t thread, ObjectId file);

// Returns whether an entry writes at `offset` of `file`, and none may append to it.
[[nodiscard]] bool has_only_positional_entries(pid_t thread, ObjectId file, std::uint64_t offset);

// Returns an IORING_OP_READ of `file` with an explicit offset, if no other entry
// may read its byte at `offset`.
[[nodiscard]] std::optional<io_uring_sqe> find_read_entry(pid_t thread, ObjectId file,
                                                          std::uint64_t offset);

}  // namespace tetherfs::mount
