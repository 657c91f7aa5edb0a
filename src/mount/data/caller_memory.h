#pragma once

#include <sys/types.h>
#include <sys/uio.h>

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "tetherfs/types.h"

// Access to the memory and the descriptors of a caller. It needs permission to trace the caller,
// and waits for page faults, so it must not run on the event loop.
namespace tetherfs::mount {

// A range of the caller's memory, with the layout of iovec.
struct AddressRange {
  std::uintptr_t address = 0;
  std::size_t length = 0;
};

struct SharedMapping : AddressRange {
  dev_t device = 0;
};

using TransferFunction = decltype(&process_vm_readv);

// Returns 0 or an errno value.
[[nodiscard]] int transfer_bytes(TransferFunction transfer, pid_t thread, AddressRange range,
                                 const void* bytes);

// Returns the writable shared mappings that overlap [begin_address, end_address). Before Linux
// 6.11, it takes time in proportion to the number of all mappings below `end_address`.
[[nodiscard]] std::vector<SharedMapping> list_shared_mappings(
    pid_t thread, std::uintptr_t begin_address = 0, std::uintptr_t end_address = UINTPTR_MAX);

// Returns false unless /proc shows that `descriptor` is not open for writing.
[[nodiscard]] bool is_read_only_descriptor(pid_t thread, int descriptor);

// Returns nothing unless `descriptor` is of `file`: it may be of a file system that is stacked on
// the mount.
[[nodiscard]] std::optional<std::uint64_t> read_position(pid_t thread, int descriptor,
                                                         ObjectId file);

}  // namespace tetherfs::mount
