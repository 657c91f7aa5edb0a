#pragma once

#include <deque>
#include <map>
#include <utility>

#include "chunk/files/chunk_key.h"
#include "runtime/future.h"
#include "runtime/task_scope.h"

namespace tetherfs::chunk {

// Runs the operations on each chunk of one shard in the order of their submission. An operation may
// use several disks, so the threads of a disk cannot provide that order.
class ChunkQueue {
 public:
  explicit ChunkQueue(runtime::EventLoop& loop) : loop_(loop) {}

  // Runs `operation` even if the Future is dropped, so it must refer to nothing but the shard.
  template <typename T>
  runtime::Future<T> submit_operation(GroupId group, ChunkKey key, Task<T> operation) {
    const runtime::Promise<T> result(loop_);
    append_task({group, key}, fulfill_promise(result, std::move(operation)));
    return result.get_future();
  }

  [[nodiscard]] bool has_operation(GroupId group, ChunkKey key) const {
    return queues_.contains({group, key});
  }
  // Completes after every operation of `group` that was submitted before this Task started.
  Task<void> wait_for_operations(GroupId group);

 private:
  using QueueKey = std::pair<GroupId, ChunkKey>;

  template <typename T>
  static Task<void> fulfill_promise(runtime::Promise<T> promise, Task<T> operation) {
    promise.set_value(co_await operation);
  }

  void append_task(QueueKey key, Task<void> task);
  Task<void> run_tasks(QueueKey key);

  runtime::EventLoop& loop_;
  std::map<QueueKey, std::deque<Task<void>>> queues_;  // The first task of each is running.
  runtime::TaskScope runners_;
};

}  // namespace tetherfs::chunk
