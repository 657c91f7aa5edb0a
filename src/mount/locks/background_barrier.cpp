#include "mount/locks/background_barrier.h"

#include <fcntl.h>

#include <algorithm>
#include <cerrno>

#include "runtime/file_descriptor.h"

namespace tetherfs::mount {

Task<void> BackgroundBarrier::wait_for_queued_upcalls() {
  const std::uint64_t required_marker_count = started_marker_count_ + 1;
  while (ended_marker_count_ < required_marker_count) {
    if (started_marker_count_ == ended_marker_count_) {
      markers_.spawn(send_marker());
    } else {
      co_await marker_ended_.wait();
    }
  }
}

void BackgroundBarrier::record_release(std::uint64_t descriptor) {
  highest_released_descriptor_ = std::max(highest_released_descriptor_, descriptor);
  release_arrived_.notify_all();
}

// Descriptor numbers rise, so the RELEASE of any higher one was queued after the start.
Task<void> BackgroundBarrier::send_marker() {
  ++started_marker_count_;
  const std::uint64_t last_descriptor = descriptors_.get_last_descriptor();
  const auto open_and_close_root = [&threads = threads_] {
    const runtime::FileDescriptor root(threads.open_root());
    const runtime::FileDescriptor marker(openat(root.get(), ".", O_RDONLY | O_CLOEXEC));
    return marker.is_open() ? 0 : errno;
  };
  if (const SyscallThreadPool::Handle thread = threads_.try_acquire()) {
    const int error = co_await thread->run(open_and_close_root);
    while (error == 0 && highest_released_descriptor_ <= last_descriptor) {
      co_await release_arrived_.wait();
    }
  }
  ++ended_marker_count_;
  marker_ended_.notify_all();
}

}  // namespace tetherfs::mount
