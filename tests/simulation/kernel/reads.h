#pragma once

#include "simulation/kernel/inode.h"

// read(2) and the filling of pages (mm/filemap.c and fs/fuse/file.c).
namespace tetherfs::simulation::kernel {

struct ReadResult {
  std::string data;
  // The remaining fields are not visible to the caller. Each tells what happened to a page while
  // the reader had a reference to it.
  bool has_crossed_truncation_and_growth = false;  // It was dropped, and the size then rose.
};

// fuse_file_read_iter.
Task<Result<ReadResult>> read_file(Thread& thread, File& file, std::uint64_t offset,
                                   std::uint64_t length);

// filemap_splice_read, with the copy out of the pipe. It stops at i_size without a GETATTR.
Task<Result<ReadResult>> splice_file(Thread& thread, File& file, std::uint64_t offset,
                                     std::uint64_t length);

// do_page_cache_ra and fuse_readahead. Sends READs for absent pages, and does not wait for them.
Task<void> start_readahead(Thread& thread, File& file, std::uint64_t first_index,
                           std::uint64_t page_count);
// fuse_read_folio. Unlocks `page`, which must be locked.
Task<Result<void>> fill_page(Thread& thread, File& file, Page& page);

// The start of fuse_direct_io, which orders a direct READ or WRITE after the write-backs of its
// range. A writer must have the inode lock.
enum class Direction : std::uint8_t { kRead, kWrite };
Task<Result<void>> prepare_direct_io(Thread& thread, File& file, Direction direction,
                                     std::uint64_t offset, std::uint64_t length);

}  // namespace tetherfs::simulation::kernel
