#pragma once

#include "simulation/kernel/inode.h"

// The calls that begin, synchronize and end the use of an open file (fs/fuse/file.c).
namespace tetherfs::simulation::kernel {

// fuse_open, without the permission check.
Task<Result<std::shared_ptr<File>>> open_inode(Thread& thread, Inode& inode, int flags);
// The end of fuse_open and fuse_create_open, which evicts the pages unless `reply` keeps them.
Task<std::shared_ptr<File>> finish_open(Thread& thread, Inode& inode, int flags, Reply reply);

// fuse_fsync, which holds the inode lock until the reply.
Task<Result<void>> sync_file(Thread& thread, File& file);
// fuse_flush, as run by close(2).
Task<Result<void>> flush_file(Thread& thread, File& file);
// fuse_file_flock with Opcode::kLock or Opcode::kUnlock. The kernel does nothing to its cache.
Task<Result<void>> change_lock(Thread& thread, File& file, Opcode opcode);

}  // namespace tetherfs::simulation::kernel
