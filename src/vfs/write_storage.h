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
  // Either of those, for a call whose flags the daemon cannot read. They are equivalent unless
  // another client has changed the size.
  kAmbiguous,
};

// `request` must outlive the Task.
Task<WritePosition> find_write_position(Services& services, const OpenFile& descriptor,
                                        const WriteRequest& request);

// Removes from `request` the prefix that a predecessor has written, and returns its length.
std::uint64_t skip_written_bytes(Services& services, std::uint64_t operation_id,
                                 WriteRequest& request);

// An ambiguous write is stored before it returns. It fails with Error::kWouldBlock unless an append
// and a write at its offset have the same effect, which its repetition then has.
Task<Result<void>> store_write(Services& services, Context context, OpenFile& descriptor,
                               WriteRequest request, WritePosition position);

}  // namespace tetherfs::vfs
