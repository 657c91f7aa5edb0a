#pragma once

#include <cstdint>

#include "client/notifier.h"
#include "mount/data/descriptor_table.h"
#include "mount/threads/syscall_thread.h"
#include "runtime/task_scope.h"

namespace tetherfs::mount {

// Waits for the upcalls in the kernel's background queue: RELEASE, read-ahead and write-back. The
// kernel sends those in order, and only a limited number at a time, so other upcalls overtake them.
//
// The daemon opens and closes its own root directory. That RELEASE marks the end of the queue.
class BackgroundBarrier {
 public:
  BackgroundBarrier(runtime::EventLoop& loop, const DescriptorTable& descriptors,
                    SyscallThreadPool& threads)
      : descriptors_(descriptors), threads_(threads), release_arrived_(loop), marker_ended_(loop) {}

  // Returns once every upcall that was in the queue at the call has arrived, or the daemon has
  // failed to open its root directory.
  Task<void> wait_for_queued_upcalls();
  // Call for each RELEASE and RELEASEDIR.
  void record_release(std::uint64_t descriptor);

 private:
  Task<void> send_marker();

  const DescriptorTable& descriptors_;
  SyscallThreadPool& threads_;
  std::uint64_t highest_released_descriptor_ = 0;
  std::uint64_t started_marker_count_ = 0;
  std::uint64_t ended_marker_count_ = 0;
  client::Notifier release_arrived_;
  client::Notifier marker_ended_;
  runtime::TaskScope markers_;  // At most one, which concurrent waiters share.
};

}  // namespace tetherfs::mount
