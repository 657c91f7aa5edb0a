#pragma once

#include <cstddef>
#include <functional>

#include "runtime/event_loop.h"
#include "tetherfs/result.h"
#include "tetherfs/task.h"

namespace tetherfs::client {

// Bounds the concurrency of nested loops. Each loop runs in its caller, and in any idle workers.
class WorkerPool {
 public:
  using Job = std::function<Task<Result<void>>(std::size_t index)>;

  WorkerPool(runtime::EventLoop& loop, std::size_t worker_count)
      : loop_(loop), idle_count_(worker_count) {}

  // Runs `job` for each index below `count`. After an error, starts no further one and returns it.
  Task<Result<void>> run_jobs(std::size_t count, Job job);

 private:
  struct Batch;

  Task<void> take_jobs(Batch& batch);
  Task<void> run_worker(Batch& batch);

  runtime::EventLoop& loop_;
  std::size_t idle_count_;
};

}  // namespace tetherfs::client
