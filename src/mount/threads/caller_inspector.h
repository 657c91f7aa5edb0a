#pragma once

#include <sys/types.h>

#include <cstdint>
#include <functional>
#include <optional>
#include <string_view>
#include <vector>

#include "mount/data/worker_pool.h"
#include "mount/device/reply_writer.h"
#include "mount/threads/thread_progress.h"
#include "vfs/kernel.h"

namespace tetherfs::mount {

// What /proc shows of the threads that make calls on the mount. Use it on the event loop.
// vfs::Kernel has the contracts of its methods.
class CallerInspector {
 public:
  // The references must outlive it.
  CallerInspector(runtime::EventLoop& loop, WorkerPool& workers, const ReplyWriter& replies)
      : loop_(loop), workers_(workers), replies_(replies) {}

  [[nodiscard]] bool can_observe(pid_t thread) const { return thread != 0 && has_own_proc_; }
  Task<std::vector<pid_t>> wait_for_threads(std::vector<pid_t> threads);
  Task<bool> wait_for_return(pid_t thread);

  Task<vfs::CallType> identify_call(pid_t thread);
  Task<std::optional<int>> read_write_flags(pid_t thread, ObjectId file, int descriptor_flags);
  // `mapped_device` is that of the mount if any of its pages may be mapped for writing.
  Task<Result<void>> copy_to_mapped_buffer(pid_t thread, ObjectId file, std::uint64_t offset,
                                           std::string_view data,
                                           std::optional<dev_t> mapped_device);

 private:
  // Runs `predicate`, which reads /proc, on a worker thread. Returns false after 5 s.
  Task<bool> evaluate_predicate(std::function<bool()> predicate);

  runtime::EventLoop& loop_;
  WorkerPool& workers_;
  const ReplyWriter& replies_;
  const bool has_own_proc_ = has_own_proc_file_system();
};

}  // namespace tetherfs::mount
