#include "bench/client_pool.h"

#include <algorithm>
#include <atomic>
#include <chrono>
#include <future>

namespace tetherfs::bench {
namespace {

constexpr std::chrono::milliseconds kPollInterval{500};

// Tasks in flight in run_pipelined, over all clients.
constexpr std::size_t kPipelineDepth = 2048;

void wait_for_all(std::vector<std::future<void>>& futures, const std::function<void()>& poll) {
  for (const std::future<void>& future : futures) {
    while (future.wait_for(kPollInterval) != std::future_status::ready) {
      if (poll) poll();
    }
  }
  for (std::future<void>& future : futures) future.get();
}

Task<void> process_items(Backend& backend, std::atomic<std::size_t>& next_index,
                         std::size_t item_count,
                         const std::function<Task<void>(Backend&, std::size_t)>& create_task) {
  for (std::size_t index = next_index++; index < item_count; index = next_index++) {
    co_await create_task(backend, index);
  }
}

}  // namespace

ClientPool::ClientPool(const BackendFactory& create_backend, std::size_t client_count,
                       std::size_t thread_count)
    : threads_(std::min(thread_count, client_count)) {
  for (std::size_t index = 0; index < client_count; ++index) {
    const std::size_t thread_index = index % threads_.size();
    LoopThread& thread = threads_[thread_index];
    clients_.push_back(
        {.index = index,
         .thread_index = thread_index,
         .backend = create_backend(thread.get_loop(), thread.get_network(), index),
         .observer = create_backend(thread.get_loop(), thread.get_network(), index + 1),
         .loop = thread.get_loop()});
  }
  for (LoopThread& thread : threads_) thread.start();
}

ClientPool::~ClientPool() {
  for (LoopThread& thread : threads_) thread.stop();
}

void ClientPool::run_on_each_client(const std::function<Task<void>(ClientContext&)>& create_task,
                                    const std::function<void()>& poll) {
  std::vector<std::future<void>> futures;
  futures.reserve(clients_.size());
  for (ClientContext& client : clients_) {
    futures.push_back(threads_[client.thread_index].submit(create_task(client)));
  }
  wait_for_all(futures, poll);
}

void ClientPool::run_pipelined(
    std::size_t item_count, const std::function<Task<void>(Backend&, std::size_t)>& create_task) {
  const std::size_t worker_count = std::min(item_count, std::max(kPipelineDepth, clients_.size()));
  std::atomic<std::size_t> next_index = 0;
  std::vector<std::future<void>> futures;
  futures.reserve(worker_count);
  for (std::size_t worker = 0; worker < worker_count; ++worker) {
    const ClientContext& client = clients_[worker % clients_.size()];
    futures.push_back(threads_[client.thread_index].submit(
        process_items(*client.backend, next_index, item_count, create_task)));
  }
  wait_for_all(futures, {});
}

}  // namespace tetherfs::bench
