#pragma once

#include <cstdint>
#include <optional>

#include "vfs/services.h"

// Keeps the i_size of an open inode current. Another client's change of the size returns only after
// the resize, so a call that has read an older size is concurrent with that change.
namespace tetherfs::vfs {

// For the calls that stop at i_size without an upcall: sendfile(2), splice(2), copy_file_range(2),
// FIONREAD, asynchronous reads and page faults. The inode must be at least as new as
// `content_version`. Does nothing unless it has a readable descriptor and lacks this watch, which
// ends with the last such descriptor.
void start_reader_watch(Services& services, const InodePointer& inode,
                        std::uint64_t content_version);
// For an inode without a readable descriptor: starts that watch as an idle one, for which no change
// waits. It ends with the last descriptor.
void start_idle_watch(Services& services, const InodePointer& inode);
// Call for an application's upcall. Activates an idle reader watch. Returns false if the reply must
// await wait_for_reader_watch, so that later calls without an upcall have the current size.
bool record_file_use(Inode& inode);
// Await this before the reply to an open.
Task<void> wait_for_reader_watch(Services& services, InodePointer inode);

// For unidentified writers: rule K9 of journal/kernel-rules.md. Does nothing if `inode` has this
// watch, which ends with its last writable descriptor.
void start_size_watch(Services& services, const InodePointer& inode);

// Returns whether each change of the file's size that this inode has missed so far is concurrent
// with the calls that have read its i_size. The caller must keep a writable descriptor open.
Task<bool> confirm_size_watch(Services& services, InodePointer inode);

// A watch does not report this mount's own changes. Await this after a change through `inode`, to
// resize the file's other inodes. Pass `end_offset` if the change can raise the size only to that.
Task<void> refresh_alias_sizes(Services& services, InodePointer inode,
                               std::optional<std::uint64_t> end_offset = std::nullopt);

// For an exit. No upcall may be in progress.
void end_watches(Services& services);

// Start it at a takeover. Once the client knows the active features, it starts both watches for the
// descriptors that have been restored by then.
Task<void> restore_watches(Services& services);

}  // namespace tetherfs::vfs
