#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <string_view>

#include "mount/cache/system_call.h"
#include "tetherfs/types.h"

// Takes from /proc what a READ or WRITE with direct I/O omits of its system call. That needs
// permission to trace the caller, and finds nothing for io_uring and 32-bit calls.
namespace tetherfs::mount {

// Returns `descriptor_flags` with the RWF_APPEND or RWF_NOAPPEND of `call` applied to O_APPEND.
[[nodiscard]] int apply_append_flags(pid_t thread, const SystemCall& call, ObjectId file,
                                     int descriptor_flags);

// Like apply_append_flags, for the requests of an io_submit(2) that write to `file`. Returns
// nothing if they give different results. Waits for page faults, so it must not run on the event
// loop.
[[nodiscard]] std::optional<int> apply_async_append_flags(pid_t thread, const SystemCall& call,
                                                          ObjectId file, int descriptor_flags);

// Returns whether `thread`, which is in `call`, executes a request of io_uring.
[[nodiscard]] bool is_io_uring_call(pid_t thread, const SystemCall& call);

// Returns false if copy_to_mapped_buffer has nothing to do for `call`. Waits for page faults, so it
// must not run on the event loop.
[[nodiscard]] bool may_have_mapped_buffer(pid_t thread, const SystemCall& call);

// The kernel pins the buffer of a direct READ, and copies the reply into those pages even if they
// have meanwhile been evicted from a mapped file. This stores `data`, the bytes of `file` at
// `offset`, in the parts of the buffer of `call` that lie in shared mappings. Returns 0 or an errno
// value. Waits for page faults, so it must not run on the event loop.
//
// `mapped_device` is that of the mount if any of its files may be mapped for writing. Only then are
// the earlier AIO reads of the same byte considered.
[[nodiscard]] int copy_to_mapped_buffer(pid_t thread, const SystemCall& call, ObjectId file,
                                        std::uint64_t offset, std::string_view data,
                                        std::optional<dev_t> mapped_device);

}  // namespace tetherfs::mount
