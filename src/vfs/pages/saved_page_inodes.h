#pragma once

#include <cstdint>
#include <vector>

#include "vfs/pages/page_inode.h"
#include "vfs/services.h"

// What a successor needs to continue the page inodes. Their pages, their leases and their backing
// ids belong to the kernel, and outlive the daemon.
namespace tetherfs::vfs {

// Call before the kernel learns of a change of `inode`.
void commit_page_inode(Services& services, const PageInode& inode);
// Saves and commits the baselines of that range.
void save_page_baselines(Services& services, PageInode& inode, std::uint64_t offset,
                         std::uint64_t length);
// `descriptors` are all that have been restored, in the order of their opens.
void restore_page_inodes(Services& services, const std::vector<OpenFile*>& descriptors);

}  // namespace tetherfs::vfs
