#pragma once

#include <linux/aio_abi.h>
#include <sys/types.h>

#include <atomic>
#include <cstdint>
#include <ctime>
#include <memory>
#include <thread>
#include <vector>

#include "mount/cache/invalidation_list.h"
#include "runtime/event_loop.h"
#include "runtime/file_descriptor.h"

namespace tetherfs::mount {

// Makes the kernel invalidate the attributes of a set of inodes at a deadline, and before the
// daemon stops or freezes. See journal/kernel-cache.md.
//
// A real-time thread sleeps in one io_submit(2), whose operations are a read of an empty pipe and
// then a FUSE_NOTIFY_INVAL_INODE for each slot. Any signal but a fatal one ends the read, and takes
// effect only on the return to user mode, after the invalidations. The deadline is a timer's
// signal.
class ExpiryGuard {
 public:
  // `device` is the FUSE device. Throws std::system_error if the kernel refuses asynchronous I/O or
  // real-time scheduling.
  ExpiryGuard(int device, const InvalidationList& invalidations);
  ExpiryGuard(const ExpiryGuard&) = delete;
  ExpiryGuard& operator=(const ExpiryGuard&) = delete;
  ~ExpiryGuard();

  // `deadline` may be runtime::kNoDeadline.
  void set_deadline(runtime::MonotonicTime deadline);
  // Returns whether the present nodes will be invalidated after this call, by the deadline.
  [[nodiscard]] bool is_armed() const;

 private:
  struct Memory;

  void prepare_operations(int device, const InvalidationList& invalidations);
  void start_thread();
  void run_thread();
  void release_resources();

  std::unique_ptr<Memory> memory_;
  runtime::FileDescriptor flag_values_;  // A file with the bytes 0 and 1.
  runtime::FileDescriptor pipe_reader_;
  runtime::FileDescriptor pipe_writer_;
  aio_context_t context_ = 0;
  std::vector<timer_t> timers_;  // One for each clock of a lease.
  runtime::MonotonicTime deadline_ = runtime::kNoDeadline;
  std::atomic<bool> is_stopping_ = false;
  std::thread thread_;
};

}  // namespace tetherfs::mount
