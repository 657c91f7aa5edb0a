#pragma once

#include <asio/posix/stream_descriptor.hpp>

#include "mount/fuse.h"
#include "mount/upcall.h"
#include "runtime/asio_event_loop.h"

namespace tetherfs::mount {

// Reads upcalls from the FUSE device on the event loop that also runs the client, so an upcall
// needs no hand-over between threads. Calls `on_unmount` once, after the last upcall.
class DeviceReader {
 public:
  // Destroy the reader after `loop` has finished.
  DeviceReader(runtime::AsioEventLoop& loop, MountState& state, runtime::Callback on_unmount);
  DeviceReader(const DeviceReader&) = delete;
  DeviceReader& operator=(const DeviceReader&) = delete;
  ~DeviceReader();

 private:
  void wait_for_upcalls();
  void read_upcalls();

  MountState& state_;
  runtime::Callback on_unmount_;
  asio::posix::stream_descriptor device_;
  bool has_read_init_ = false;
  fuse_buf buffer_{};  // libfuse allocates its memory with malloc.
};

}  // namespace tetherfs::mount
