#pragma once

#include <cstdint>
#include <functional>
#include <utility>

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "runtime/event_loop.h"
#include "tetherfs/task.h"
#include "tetherfs/types.h"

namespace tetherfs::client {

// Buffered bytes get their time at the commit, and an output must not be older than an input that
// its writer has read. So a file whose buffered bytes were read is stored before any later write or
// creation of the same client. It is used only on the client's event loop.
class InputTracker {
 public:
  // Waits until the buffered writes to a file are stored or lost, or until the deadline.
  using Drain = std::function<Task<void>(ObjectId file, runtime::MonotonicTime deadline)>;

  InputTracker(runtime::EventLoop& loop, Drain drain) : loop_(loop), drain_(std::move(drain)) {}

  // Each is for bytes in the write buffer of `file`.
  void record_write(ObjectId file);
  void record_read(ObjectId file);
  void record_empty_buffer(ObjectId file);

  // Call before a mutation that sets a time. With an `output`, it is the commit of that file's
  // buffered writes, and only the inputs that were written before those count.
  Task<void> drain_inputs(runtime::MonotonicTime deadline, ObjectId output = {});

 private:
  // Returns 0 if the buffer of `file` is empty.
  [[nodiscard]] std::uint64_t get_write_number(ObjectId file) const;
  [[nodiscard]] bool is_waiting_for(ObjectId file, ObjectId input) const;

  runtime::EventLoop& loop_;
  const Drain drain_;
  std::uint64_t write_count_ = 0;
  absl::flat_hash_map<ObjectId, std::uint64_t> write_numbers_;  // Of each file's last write.
  absl::btree_set<ObjectId> inputs_;  // Read after their last write, which is buffered.
  absl::flat_hash_map<ObjectId, ObjectId> awaited_inputs_;  // By the output whose commit waits.
};

}  // namespace tetherfs::client
