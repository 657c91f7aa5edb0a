#pragma once

#include "mount/device/load_meter.h"
#include "mount/fuse.h"
#include "mount/upcall.h"
#include "runtime/descriptor_watcher.h"

namespace tetherfs::mount {

class SnapshotDirectory;

// Reads upcalls from the FUSE device on the event loop that also runs the client, so an upcall
// needs no hand-over between threads. Calls `on_unmount` once, after the last upcall.
class DeviceReader {
 public:
  // First serves the upcalls that a predecessor has left unanswered. Destroy the reader after
  // `loop` has finished.
  DeviceReader(runtime::EpollEventLoop& loop, MountState& state, SnapshotDirectory& snapshots,
               runtime::Callback on_unmount);
  DeviceReader(const DeviceReader&) = delete;
  DeviceReader& operator=(const DeviceReader&) = delete;

 private:
  void update_load();
  void read_upcalls();
  Task<void> repeat_upcall(std::uint64_t id);
  Task<void> wait_for_inherited_changes();
  void dispatch_upcall(const fuse_buf& upcall, runtime::MonotonicTime arrival_time);
  // Requires MountState::current_header.
  void dispatch_to_session(const fuse_buf& upcall);

  MountState& state_;
  SnapshotDirectory& snapshots_;
  runtime::Callback on_unmount_;
  LoadMeter load_;
  // Of the event loop, at the end of the last window of `load_`.
  runtime::Duration busy_time_{};
  runtime::Duration cpu_time_{};
  runtime::Duration work_time_{};
  runtime::DescriptorWatcher device_;
};

}  // namespace tetherfs::mount
