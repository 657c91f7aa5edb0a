#pragma once

#include <cstdint>

#include "vfs/services.h"

// Saves and restores the state of this directory's classes. FileSystem has the contracts.
namespace tetherfs::vfs {

void encode_inode(const Inode& inode, proto::SavedInode& saved);
void restore_inode(Inode& inode, const proto::SavedInode& saved, runtime::MonotonicTime now);

// Call when the kernel's pages have, or are about to get, the baselines of that range. For a
// write-back, its changes must be buffered by then.
void save_baselines(Services& services, Inode& inode, std::uint64_t offset, std::uint64_t length);
// Call after the descriptors are restored.
void restore_baselines(Services& services);

}  // namespace tetherfs::vfs
