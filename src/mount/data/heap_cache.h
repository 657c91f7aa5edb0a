#pragma once

#include <sys/types.h>

#include <array>
#include <cstdint>
#include <optional>

#include "mount/cache/system_call.h"
#include "mount/data/caller_memory.h"

namespace tetherfs::mount {

// The brk(2) heap of a process.
struct Heap {
  AddressRange range;
  std::uint64_t non_data_page_count = 0;  // Of the process, before `range` was read.
};

// Returns nothing if the process has no heap. It must not run on the event loop.
[[nodiscard]] std::optional<AddressRange> read_heap_range(pid_t thread);

// The heaps of recent callers of direct reads. A buffer in one is no shared mapping, which spares
// its READ the handoff to a thread that may inspect it. Each new shared mapping changes the size of
// the process apart from its data, and so invalidates the entry.
class HeapCache {
 public:
  // Returns whether `call` is a read(2) or pread(2) into the heap. Never blocks.
  [[nodiscard]] bool contains_buffer(pid_t thread, const SystemCall& call) const;
  // Returns whether `thread` has had enough misses to justify read_heap_range.
  [[nodiscard]] bool record_miss(pid_t thread);
  void store_heap(pid_t thread, const Heap& heap);

 private:
  struct Entry {
    pid_t thread = 0;
    Heap heap{};
    unsigned miss_count = 0;
  };

  std::array<Entry, 61> entries_{};  // By thread id.
};

}  // namespace tetherfs::mount
