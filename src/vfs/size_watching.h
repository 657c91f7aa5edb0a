#pragma once

#include "vfs/services.h"

// Keeps the i_size of an inode with unidentified writers current, for rule K9 of
// journal/kernel-rules.md. Another client's change of the size then returns only after the resize,
// so a write that has read an older size is concurrent with that change.
namespace tetherfs::vfs {

// Does nothing if `inode` has a watch. That ends with its last writable descriptor.
void start_size_watch(Services& services, const InodePointer& inode);

// Returns whether each change of the file's size that this inode has missed so far is concurrent
// with the calls that have read its i_size. The caller must keep a writable descriptor open.
Task<bool> confirm_size_watch(Services& services, InodePointer inode);

}  // namespace tetherfs::vfs
