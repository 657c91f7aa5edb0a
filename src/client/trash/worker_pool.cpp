#include "client/trash/worker_pool.h"

#include <utility>

#include "runtime/task_scope.h"
#include "runtime/threads/notifier.h"

namespace tetherfs::client {

struct WorkerPool::Batch {
  Job job;
  std::size_t count = 0;
  runtime::Notifier worker_finished;
  std::size_t next_index = 0;
  std::size_t worker_count = 0;
  Result<void> status{};
  runtime::TaskScope workers{};
};

Task<Result<void>> WorkerPool::run_jobs(std::size_t count, Job job) {
  Batch batch{std::move(job), count, runtime::Notifier(loop_)};
  co_await take_jobs(batch);
  while (batch.worker_count > 0) co_await batch.worker_finished.wait();
  co_return batch.status;
}

Task<void> WorkerPool::take_jobs(Batch& batch) {
  while (batch.status && batch.next_index < batch.count) {
    const std::size_t index = batch.next_index++;
    if (batch.next_index < batch.count && idle_count_ > 0) batch.workers.spawn(run_worker(batch));
    const Result<void> status = co_await batch.job(index);
    if (batch.status) batch.status = status;
  }
}

Task<void> WorkerPool::run_worker(Batch& batch) {
  --idle_count_;
  ++batch.worker_count;
  co_await take_jobs(batch);
  ++idle_count_;
  --batch.worker_count;
  batch.worker_finished.notify_all();
}

}  // namespace tetherfs::client
