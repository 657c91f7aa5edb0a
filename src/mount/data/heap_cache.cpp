#include "mount/data/heap_cache.h"

#include <sys/syscall.h>

#include <cstdlib>
#include <fstream>
#include <string>

#include <fmt/core.h>

namespace tetherfs::mount {
namespace {

constexpr unsigned kMissesPerHeapRead = 16;
// The heap follows the segments of the executable.
constexpr int kMaxMappingCount = 32;

}  // namespace

std::optional<AddressRange> read_heap_range(pid_t thread) {
  std::optional<AddressRange> heap;
  std::ifstream maps(fmt::format("/proc/{}/maps", thread));
  std::string line;
  for (int count = 0; count < kMaxMappingCount && std::getline(maps, line); ++count) {
    if (!line.ends_with(" [heap]") || line.find('/') != std::string::npos) continue;
    char* rest = nullptr;
    const std::uintptr_t begin = std::strtoull(line.c_str(), &rest, /*base=*/16);
    const std::uintptr_t end = std::strtoull(rest + 1, nullptr, /*base=*/16);
    if (!heap) heap = AddressRange{begin, 0};
    // After a fork(2), the heap can consist of several mappings.
    if (begin == heap->address + heap->length) heap->length += end - begin;
  }
  return heap;
}

bool HeapCache::contains_buffer(pid_t thread, const SystemCall& call) const {
  const auto& [owner, heap, miss_count] = entries_.at(thread % entries_.size());
  if (owner != thread || (call.number != SYS_read && call.number != SYS_pread64)) return false;
  const std::uintptr_t offset = call.arguments[1] - heap.range.address;
  return offset < heap.range.length && call.arguments[2] <= heap.range.length - offset &&
         read_non_data_page_count(thread) == heap.non_data_page_count;
}

bool HeapCache::record_miss(pid_t thread) {
  return ++entries_.at(thread % entries_.size()).miss_count % kMissesPerHeapRead == 0;
}

void HeapCache::store_heap(pid_t thread, const Heap& heap) {
  entries_.at(thread % entries_.size()) = {thread, heap};
}

}  // namespace tetherfs::mount
