#pragma once

#include <sys/types.h>

#include "runtime/file_descriptor.h"

namespace tetherfs::mount {

// The page connection of vfs::PageKernel: a FUSE file system that no mount table lists. Its root
// has one entry for each page inode, whose name is the node id.
struct PageDevice {
  // `mount_device` is the device of the mount whose descriptors pass through. Throws
  // std::system_error, whose message names what the host lacks.
  [[nodiscard]] static PageDevice create_device(int mount_device);

  [[nodiscard]] bool is_open() const { return device.is_open(); }
  // Sends no upcall.
  [[nodiscard]] dev_t read_device_number() const;

  runtime::FileDescriptor mount;
  // Closed first, or the unmount could wait for an upcall.
  runtime::FileDescriptor device;
};

// FUSE_DEV_IOC_BACKING_OPEN of Linux 6.9. Returns the backing id, or -1 with errno.
[[nodiscard]] int add_backing_file(int mount_device, int file);
void remove_backing_file(int mount_device, int backing_id);

}  // namespace tetherfs::mount
