#pragma once

#include <sys/types.h>

#include <cstddef>

#include <absl/container/flat_hash_map.h>

#include "client/notifier.h"
#include "runtime/task_scope.h"
#include "tetherfs/types.h"

namespace tetherfs::mount {

// During a truncation the kernel does not take a short READ for the end of the file, and shows the
// padding up to its old size. Such a READ waits here until the truncating thread has set the new
// size, which it does before it waits for any page.
class TruncationTracker {
 public:
  explicit TruncationTracker(runtime::EventLoop& loop) : loop_(loop) {}

  // Call these at the start and the end of the handler of a SETATTR with a size.
  void start_truncation(ObjectId file) { ++truncation_counts_[file]; }
  void finish_truncation(ObjectId file, pid_t thread);

  Task<void> wait_for_truncations(ObjectId file);

 private:
  Task<void> wait_for_thread(ObjectId file, pid_t thread);

  runtime::EventLoop& loop_;
  absl::flat_hash_map<ObjectId, std::size_t> truncation_counts_;
  client::Notifier truncation_finished_{loop_};
  runtime::TaskScope scope_;
};

}  // namespace tetherfs::mount
