#pragma once

#include <cstddef>
#include <span>

#include <asio/thread_pool.hpp>

// A store through a shared mapping runs in a child process. A page fault on a mount may raise
// SIGBUS, and may hold the lock of the address space while it waits for the test's own proxy.
namespace tetherfs::black_box::mount {

// The first argument of the child, which is the test's own program.
inline constexpr const char* kMappedStoreCommand = "store-through-mapping";

// Maps the file of this thread's `descriptor`, stores `value` at `offset`, waits a few milliseconds
// and calls msync(2). Returns -1 and sets errno on failure. EFAULT stands for a fatal signal. The
// child gets the descriptor table of `launcher`.
int store_through_mapping(asio::thread_pool& launcher, int descriptor, std::size_t offset,
                          char value);

// The main function of the child. `arguments` follow kMappedStoreCommand. Returns 0 or errno.
int run_mapped_store_command(std::span<char*> arguments);

}  // namespace tetherfs::black_box::mount
