#include "runtime/huge_code_pages.h"

#include <link.h>
#include <linux/mman.h>
#include <sys/mman.h>

#include <cstddef>
#include <span>

namespace tetherfs::runtime {
namespace {

// The linker pads the segment in the file and in memory, but the kernel does not map the padding.
void collapse_segment(void* address, std::size_t byte_count, std::size_t alignment) {
  const std::size_t padded_byte_count = (byte_count + alignment - 1) / alignment * alignment;
  mremap(address, byte_count, padded_byte_count, /*flags=*/0);
  madvise(address, padded_byte_count, MADV_COLLAPSE);
}

int collapse_code_segments(dl_phdr_info* object, std::size_t /*size*/, void* /*unused*/) {
  for (const ElfW(Phdr) & segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
    if (segment.p_type != PT_LOAD || (segment.p_flags & PF_X) == 0) continue;
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    auto* const address = reinterpret_cast<void*>(object->dlpi_addr + segment.p_vaddr);
    collapse_segment(address, segment.p_memsz, segment.p_align);
  }
  return 1;  // Ends the iteration. The first object is the program.
}

}  // namespace

void map_code_with_huge_pages() { dl_iterate_phdr(collapse_code_segments, nullptr); }

}  // namespace tetherfs::runtime
