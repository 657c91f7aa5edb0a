#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <functional>
#include <span>
#include <thread>
#include <vector>

#include "cluster/mount/support/mount_calls.h"

// For tests of file data on mounts.
namespace tetherfs::cluster_test {

// Returns a descriptor that reads through the page cache on any kernel, since it was opened with
// O_DIRECT and then lost that flag.
[[nodiscard]] FileDescriptor open_cached_reader(const std::filesystem::path& path);
// Returns a descriptor whose writes need no server, and leaves no page cached. `path` must not be
// empty. A page fill keeps the mount registered as a writer until the descriptor is closed.
[[nodiscard]] FileDescriptor open_registered_writer(const std::filesystem::path& path);

// Submits one AIO request for `buffer` per offset, and returns their results: a byte count or a
// negative errno value. `opcode` is IOCB_CMD_PREAD or IOCB_CMD_PWRITE, and `flags` are those of
// pwritev2(2).
[[nodiscard]] std::vector<std::int64_t> run_async_io(std::uint16_t opcode,
                                                     const FileDescriptor& file,
                                                     std::span<const char> buffer,
                                                     const std::vector<off_t>& offsets = {0},
                                                     int flags = 0);

// Repeats `function` until the result is destroyed.
[[nodiscard]] std::jthread start_loop(std::function<void()> function);
// Opens and maps `path` every millisecond until the result is destroyed.
[[nodiscard]] std::jthread start_mapping_loop(std::filesystem::path path);

// Returns whether the kernel permits MAP_SHARED with direct I/O.
[[nodiscard]] bool has_direct_mmap();

}  // namespace tetherfs::cluster_test
