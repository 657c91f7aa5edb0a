#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <vector>

#include "mount/data/caller_memory.h"
#include "tetherfs/types.h"

// A READ does not name its io_uring request, but the entry stays in the caller's submission queue
// until the caller reuses that slot. Reading it waits for page faults, so it must not run on the
// event loop.
namespace tetherfs::mount {

struct QueuedRead {
  std::vector<AddressRange> buffers;
  // The offset in the file of the first byte. Empty unless the buffer and the file are certain.
  std::optional<std::uint64_t> offset{};
  bool may_cover_offset = false;
};

// Returns the reads in the queues of `thread`, finished or not, and compares each with the byte of
// `file` at `offset`. Returns none before Linux 6.10, which does not let the daemon read a queue.
[[nodiscard]] std::vector<QueuedRead> list_queued_reads(pid_t thread,
                                                        const std::vector<SharedMapping>& mappings,
                                                        ObjectId file, std::uint64_t offset);

}  // namespace tetherfs::mount
