#include "cli/allocator.h"

#include <jemalloc/jemalloc.h>

// Builds with sanitizers do not link jemalloc.
#pragma weak mallctl

// By default two adjacent free chunks are unmapped at once, and the next chunks fault the pages in
// again. See journal/large-files.md. Nor is a free extent of over 64 times the requested size
// reused, so the buffers of closed connections would stay resident beside new ones.
const char* malloc_conf =
    "oversize_threshold:0,max_background_threads:1,lg_extent_max_active_fit:20";

namespace tetherfs::cli {

void start_background_purging() {
  bool is_enabled = true;
  if (mallctl != nullptr)
    mallctl("background_thread", nullptr, nullptr, &is_enabled, sizeof is_enabled);
}

}  // namespace tetherfs::cli
