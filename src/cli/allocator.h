#pragma once

namespace tetherfs::cli {

// Makes a thread of the allocator return unused memory to the kernel, also while the process is
// idle. A child process does not inherit it. Does nothing without jemalloc.
void start_background_purging();

}  // namespace tetherfs::cli
