#pragma once

#include <string>

#include "simulation/kernel/inode.h"

// write(2) and fallocate(2) (fs/fuse/file.c). A write fits in one WRITE, unless the kernel splits
// it at a page that it has not read.
namespace tetherfs::simulation::kernel {

struct WriteOptions {
  bool has_append_flag = false;  // RWF_APPEND, of which the request has no trace.
  bool is_asynchronous = false;  // io_submit(2). Only a descriptor with O_DIRECT behaves otherwise.
};

// fuse_file_write_iter. With O_APPEND or RWF_APPEND, the offset is the kernel's size. After an
// error, a prefix of `data` may have been written.
Task<Result<void>> write_file(Thread& thread, File& file, std::uint64_t offset, std::string data,
                              WriteOptions options);

// fuse_file_fallocate.
Task<Result<void>> allocate_range(Thread& thread, File& file, int mode, std::uint64_t offset,
                                  std::uint64_t length);

}  // namespace tetherfs::simulation::kernel
