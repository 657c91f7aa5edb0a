#pragma once

#include <linux/fuse.h>

#include <cstdint>

#include "runtime/descriptor_watcher.h"
#include "runtime/file_descriptor.h"
#include "runtime/task_scope.h"
#include "tetherfs/task.h"

// From Linux 6.18, sync(2) waits for no inode of a FUSE mount, but sends a SYNCFS to each mount of
// the type fuseblk. So the daemon has an empty one, which no mount table lists. See
// journal/sync.md.
namespace tetherfs::mount {

class SyncBarrier;

// Its loop device is freed with the last copy of these descriptors.
struct SyncDevice {
  [[nodiscard]] static bool is_required(std::uint32_t fuse_minor_version);
  // Throws std::system_error. Needs CAP_SYS_ADMIN.
  [[nodiscard]] static SyncDevice create_device();

  [[nodiscard]] bool is_open() const { return device.is_open(); }

  runtime::FileDescriptor mount;
  // Closed first, or the unmount would wait for the reply to a DESTROY.
  runtime::FileDescriptor device;
};

// Answers each SYNCFS of a SyncDevice after SyncBarrier::wait_for_writes.
class SyncDeviceReader {
 public:
  // Also serves the upcalls that a predecessor has left unanswered. The references must outlive it.
  SyncDeviceReader(runtime::EpollEventLoop& loop, const SyncDevice& device, SyncBarrier& barrier);

 private:
  void read_upcall();
  Task<void> serve_sync(fuse_in_header upcall);

  const int device_;
  SyncBarrier& barrier_;
  runtime::DescriptorWatcher watcher_;
  runtime::TaskScope upcalls_;
};

}  // namespace tetherfs::mount
