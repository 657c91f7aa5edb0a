#pragma once

#include "simulation/kernel/inode.h"

// Shared mappings and their page faults (mm/filemap.c, mm/memory.c and fs/fuse/file.c).
namespace tetherfs::simulation::kernel {

// vm_area_struct, for a whole file.
struct Mapping {
  std::shared_ptr<File> file;
  std::uint64_t id = 0;
};

// fuse_file_mmap with MAP_SHARED. Error::kUnsupported stands for ENODEV.
Task<Result<Mapping>> map_file(Thread& thread, File& file);
// munmap(2) and fuse_vma_close.
Task<void> unmap_file(Thread& thread, const Mapping& mapping);

// The range of each must lie in one page. An error stands for SIGBUS, and is
// Error::kInvalidArgument if the page is beyond the kernel's size. Bytes of the last page beyond
// that size are accessible.
Task<Result<std::string>> load_bytes(Thread& thread, const Mapping& mapping, std::uint64_t offset,
                                     std::uint64_t length);
Task<Result<void>> store_bytes(Thread& thread, const Mapping& mapping, std::uint64_t offset,
                               std::string data);

}  // namespace tetherfs::simulation::kernel
