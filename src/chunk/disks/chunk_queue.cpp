#include "chunk/disks/chunk_queue.h"

#include <variant>
#include <vector>

namespace tetherfs::chunk {
namespace {

Task<std::monostate> make_barrier() { co_return {}; }

}  // namespace

Task<void> ChunkQueue::wait_for_operations(GroupId group) {
  std::vector<runtime::Future<std::monostate>> barriers;
  for (auto queue = queues_.lower_bound({group, {}});
       queue != queues_.end() && queue->first.first == group; ++queue) {
    barriers.push_back(submit_operation(group, queue->first.second, make_barrier()));
  }
  for (runtime::Future<std::monostate>& barrier : barriers) co_await barrier;
}

void ChunkQueue::append_task(QueueKey key, Task<void> task) {
  const auto [queue, is_new] = queues_.try_emplace(key);
  queue->second.push_back(std::move(task));
  if (is_new) runners_.spawn(run_tasks(key));
}

Task<void> ChunkQueue::run_tasks(QueueKey key) {
  for (auto& tasks = queues_.at(key); !tasks.empty(); tasks.pop_front()) co_await tasks.front();
  queues_.erase(key);
}

}  // namespace tetherfs::chunk
