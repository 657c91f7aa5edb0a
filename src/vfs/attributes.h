#pragma once

#include <cstdint>

#include "vfs/open_file.h"

// The replies that carry a size: rules K1 and K7 of journal/kernel-rules.md. FileSystem has the
// contracts of the upcalls.
namespace tetherfs::vfs {

// Must be the last step before the reply to a LOOKUP or a GETATTR that has `size`.
// Makes the kernel discard the attributes if they could change i_size.
void prepare_conditional_reply(Services& services, const InodePointer& inode, Caller caller,
                               std::uint64_t size);

// Must be the last step before the reply to a LINK, or to a SETATTR without a size. The kernel
// never discards those. Returns the size that it must have.
Task<std::uint64_t> prepare_locked_reply(Services& services, InodePointer inode, ThreadId thread,
                                         std::uint64_t file_size, const OpenFile* descriptor);

Task<Result<Attributes>> serve_get_attributes(Services& services, InodePointer inode, Caller caller,
                                              Attributes file, const OpenFile* descriptor);

}  // namespace tetherfs::vfs
