#pragma once

namespace tetherfs::runtime {

// Maps the program's code with huge pages of the page cache, which all its processes share. That
// saves misses of the TLB after each context switch. It has no effect unless the kernel supports
// such pages for the program's file system. See journal/daemon-cpu.md.
void map_code_with_huge_pages();

}  // namespace tetherfs::runtime
