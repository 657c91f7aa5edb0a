#pragma once

#include <memory>

#include "vfs/open_file.h"
#include "vfs/pages/page_inode.h"
#include "vfs/services.h"

// Decides which descriptors use a page inode, and for how long the daemon keeps both.
namespace tetherfs::vfs {

// Must be the last step of an open. Attaches `descriptor` if its file has a used page inode or may
// get one. Call detach_descriptor before `descriptor` is destroyed, also after a cancellation.
Task<void> attach_descriptor(Services& services, OpenFile& descriptor, Attributes file);
// Runs `on_unused` once no mapping needs `descriptor`, which is usually before it returns.
void release_attached_descriptor(Services& services, OpenFile& descriptor,
                                 runtime::Callback on_unused);
// For a descriptor that the kernel has never had.
void detach_descriptor(Services& services, OpenFile& descriptor);
// Call when a handle, a write-back or a descriptor of the file has ended.
void update_users(Services& services, const PageInodePointer& inode);
// Returns whether a descriptor or a mapping can read the pages.
[[nodiscard]] bool has_readers(const PageInode& inode);

// For a takeover.
void start_use(Services& services, const PageInodePointer& inode, const Attributes& file);
void add_descriptor(const PageInodePointer& inode, OpenFile& descriptor);
void remove_page_inode(Services& services, const PageInodePointer& inode);

// Returns a read-only File with the credentials of `inode`.
[[nodiscard]] std::shared_ptr<client::ExtendedFile> open_reader(Services& services,
                                                                const PageInode& inode,
                                                                const Attributes& file);

}  // namespace tetherfs::vfs
