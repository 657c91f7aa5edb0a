#pragma once

#include <asio/posix/stream_descriptor.hpp>

#include "mount/fuse.h"
#include "runtime/asio_event_loop.h"

namespace tetherfs::mount {

// Reads upcalls from the FUSE device on the event loop that also runs the client, so an upcall
// needs no hand-over between threads. Stops the loop when the file system is unmounted.
class DeviceReader {
 public:
  // Destroy the reader after `loop` has finished.
  DeviceReader(runtime::AsioEventLoop& loop, fuse_session& session);
  DeviceReader(const DeviceReader&) = delete;
  DeviceReader& operator=(const DeviceReader&) = delete;
  ~DeviceReader();

 private:
  void wait_for_upcalls();
  void read_upcalls();

  runtime::AsioEventLoop& loop_;
  fuse_session& session_;
  asio::posix::stream_descriptor device_;
  fuse_buf buffer_{};  // libfuse allocates its memory with malloc.
};

}  // namespace tetherfs::mount
