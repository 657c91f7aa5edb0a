#pragma once

#include <cstdint>

#include "vfs/open_file.h"

// Passes the bytes of a write(2) to the client: rule K9 of journal/kernel-rules.md.
//
// A WRITE does not show RWF_APPEND. Its offset is then the i_size that the caller has read, which
// misses the latest appends of other clients.
namespace tetherfs::vfs {

enum class WritePosition : std::uint8_t {
  kOffset,
  kEnd,
  // Either of those, which are equivalent unless another client has changed the size.
  kAmbiguousAsync,  // A request of AIO or io_uring.
  kAmbiguous,       // A call that the daemon cannot identify.
};

// `request` must outlive the Task.
Task<WritePosition> find_write_position(Services& services, const OpenFile& descriptor,
                                        const WriteRequest& request);

// Removes from `request` the prefix that a predecessor has written, and returns its length.
std::uint64_t skip_written_bytes(Services& services, std::uint64_t operation_id,
                                 WriteRequest& request);

// An ambiguous write fails with Error::kWouldBlock unless its offset is the size of the file. Its
// repetition then has the right effect in either case. If another client writes to its range or
// truncates the file while it is buffered, it is lost, which the next call reports.
Task<Result<void>> store_write(Services& services, Context context, OpenFile& descriptor,
                               WriteRequest request, WritePosition position);

}  // namespace tetherfs::vfs
