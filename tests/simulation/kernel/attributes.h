#pragma once

#include "simulation/kernel/inode.h"

// How replies and writes change the kernel's size of a file (fs/fuse/dir.c and inode.c).
namespace tetherfs::simulation::kernel {

// The version of a CREATE or LINK reply, which no later change of the inode supersedes.
inline constexpr std::uint64_t kUnconditionalVersion = 0;

// fuse_change_attributes. `request_version` is the connection's attribute version before the
// request. Discards `size` if the inode has changed since, or while its size is unstable.
Task<void> install_size(Thread& thread, Inode& inode, std::uint64_t size,
                        std::uint64_t request_version, Duration timeout = {});
// fuse_write_update_attr. Never lowers the size.
void record_write(Inode& inode, std::uint64_t end_offset);
// fuse_short_read.
void record_short_read(Inode& inode, std::uint64_t end_offset, std::uint64_t request_version);

// fuse_do_getattr. Returns the size in the reply, as stat(2) does even if the inode discards it.
// `file` may be null.
Task<Result<std::uint64_t>> get_attributes(Thread& thread, Inode& inode, const File* file);
// fuse_file_llseek with SEEK_END.
Task<Result<std::uint64_t>> seek_to_end(Thread& thread, File& file);

// security_inode_need_killpriv.
Task<void> read_capability(Thread& thread, Inode& inode);
// fuse_do_setattr, which requires the inode lock. The reply is never discarded.
Task<Result<void>> send_attributes(Thread& thread, Inode& inode, Request request);
// do_truncate. `file` is null for truncate(2) and O_TRUNC.
Task<Result<void>> truncate_file(Thread& thread, Inode& inode, const File* file,
                                 std::uint64_t size);
// chmod_common, or without `mode` chown_common with the ids -1.
Task<Result<void>> change_permissions(Thread& thread, Inode& inode,
                                      std::optional<std::uint32_t> mode);

}  // namespace tetherfs::simulation::kernel
