#pragma once

#include <array>
#include <cstdint>

#include "simulation/runtime/random.h"

// A model of the Linux FUSE client's inodes and page cache, for regular files.
// Each function names the kernel function that it models. The mount options are those of TetherFS:
// no write-back cache, no automatic invalidation, no atomic O_TRUNC, and no timeouts of entries or
// attributes. The page connection has the write-back cache, automatic invalidation and attribute
// timeouts. tests/kernel_contract confirms the behaviors on the running kernel.
namespace tetherfs::simulation::kernel {

// Where the scheduler may take the processor from a thread.
enum class PreemptionPoint : std::uint8_t {
  kRequest,       // After the arguments of a request are read from the inode.
  kReply,         // After the daemon has replied, and before the caller installs the reply.
  kWakeup,        // After any other sleep.
  kPageLookup,    // Between a size check and the lookup of pages.
  kSizeCheck,     // Between the lookup of pages and a reader's size check.
  kCopy,          // Between that check and the copy.
  kEvictionStep,  // Before each page of an eviction, truncation or write-back.
  kSizeChanged,   // Between a change of the size and its effect on pages or on the caller.
};
inline constexpr std::size_t kPreemptionPointCount = 8;

struct KernelOptions {
  std::uint64_t page_size = 4096;
  std::uint64_t readahead_page_count = 4;
  bool has_cachestat = true;    // Linux 6.5.
  bool has_direct_mmap = true;  // Linux 6.6. Direct I/O then writes back and evicts its range.
  // Before Linux 6.16, a write-back sends a copy, and the page itself can be evicted meanwhile.
  bool copies_pages_for_write_back = false;
  // Later releases of 6.12 also evict after a direct write, and zero the range that a cached write,
  // a truncation or an fallocate adds to the file.
  bool has_extra_evictions = false;
  bool keeps_failed_writes = false;  // In the page cache, since Linux 7.3.
  bool has_page_connection = false;  // Linux 6.12, and a daemon with that option.
  // If false, requests name the thread 0, as for a caller in another PID namespace.
  bool identifies_callers = true;

  std::array<double, kPreemptionPointCount> preemption_probabilities{};
  Duration max_preemption{};
};

}  // namespace tetherfs::simulation::kernel
