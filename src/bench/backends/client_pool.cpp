#include "bench/backends/client_pool.h"

#include <algorithm>
#include <atomic>
#include <chrono>
#include <future>
#include <optional>
#include <string>
#include <utility>

#include "bench/checks.h"
#include "runtime/epoll_event_loop.h"
#include "runtime/task_scope.h"
#include "tetherfs/result.h"

namespace tetherfs::bench {
namespace {

constexpr std::chrono::milliseconds kPollInterval{500};

// Tasks in flight in run_pipelined, over all clients.
constexpr std::size_t kPipelineDepth = 2048;

// The description of a task's Violation. The exception itself stays on its thread, because
// ThreadSanitizer cannot see the reference count of an exception_ptr.
using Outcome = std::optional<std::string>;

Task<void> report_outcome(Task<void> task, std::promise<Outcome> promise) {
  try {
    co_await task;
    promise.set_value(std::nullopt);
  } catch (const Violation& violation) {
    promise.set_value(violation.what());
  }
}

void wait_for_all(std::vector<std::future<Outcome>>& futures, const std::function<void()>& poll) {
  for (const std::future<Outcome>& future : futures) {
    while (future.wait_for(kPollInterval) != std::future_status::ready) {
      if (poll) poll();
    }
  }
  for (std::future<Outcome>& future : futures) {
    if (const Outcome description = future.get())
      throw SetupError("preload failed: " + *description);
  }
}

Task<void> process_items(Backend& backend, std::atomic<std::size_t>& next_index,
                         std::size_t item_count, const ClientPool::ItemTaskFactory& create_task) {
  for (std::size_t index = next_index++; index < item_count; index = next_index++) {
    co_await create_task(backend, index);
  }
}

}  // namespace

struct ClientPool::LoopThread {
  // Thread-safe.
  std::future<Outcome> submit(Task<void> task) {
    std::promise<Outcome> promise;
    std::future<Outcome> future = promise.get_future();
    loop.post([this, root = report_outcome(std::move(task), std::move(promise))]() mutable {
      scope.spawn(std::move(root));
    });
    return future;
  }

  runtime::EpollEventLoop loop;
  runtime::TaskScope scope;
};

ClientPool::ClientPool(const BackendFactory& create_backend, std::size_t client_count,
                       std::size_t thread_count, std::size_t max_backend_count)
    : threads_(std::min({thread_count, client_count, max_backend_count})) {
  for (std::size_t index = 0; index < client_count; ++index) {
    if (index >= max_backend_count) {
      clients_.push_back(clients_[index % max_backend_count]);
      clients_.back().index = index;
      continue;
    }
    const std::size_t thread_index = index % threads_.size();
    LoopThread& thread = threads_[thread_index];
    clients_.push_back({.index = index,
                        .thread_index = thread_index,
                        .backend = create_backend(thread.loop, index),
                        .observer = create_backend(thread.loop, index + 1),
                        .loop = thread.loop});
  }
  for (LoopThread& thread : threads_) {
    thread.loop.enable_response_pacing();
    thread.loop.start("bench");
  }
}

ClientPool::~ClientPool() {
  for (LoopThread& thread : threads_) {
    thread.loop.stop();
    thread.loop.join();
  }
}

std::size_t ClientPool::get_thread_count() const { return threads_.size(); }

void ClientPool::run_on_each_client(const std::function<Task<void>(ClientContext&)>& create_task,
                                    const std::function<void()>& poll) {
  std::vector<std::future<Outcome>> futures;
  futures.reserve(clients_.size());
  for (ClientContext& client : clients_) {
    futures.push_back(threads_[client.thread_index].submit(create_task(client)));
  }
  wait_for_all(futures, poll);
}

void ClientPool::run_pipelined(std::size_t item_count, const ItemTaskFactory& create_task) {
  run_on_first_clients(clients_.size(), item_count, create_task);
}

void ClientPool::run_bulk_load(std::size_t item_count, const ItemTaskFactory& create_task) {
  run_on_first_clients(threads_.size(), item_count, [&](Backend& backend, std::size_t index) {
    return create_task(backend.get_loader(), index);
  });
}

void ClientPool::run_on_first_clients(std::size_t client_count, std::size_t item_count,
                                      const ItemTaskFactory& create_task) {
  const std::size_t worker_count = std::min(item_count, std::max(kPipelineDepth, client_count));
  std::atomic<std::size_t> next_index = 0;
  std::vector<std::future<Outcome>> futures;
  futures.reserve(worker_count);
  for (std::size_t worker = 0; worker < worker_count; ++worker) {
    const ClientContext& client = clients_[worker % client_count];
    futures.push_back(threads_[client.thread_index].submit(
        process_items(*client.backend, next_index, item_count, create_task)));
  }
  wait_for_all(futures, {});
}

}  // namespace tetherfs::bench
