#pragma once

#include <cstddef>
#include <functional>
#include <limits>
#include <memory>
#include <vector>

#include "bench/backends/backend.h"

namespace tetherfs::bench {

// The resources of one client. They are used only on its thread.
struct ClientContext {
  std::size_t index = 0;
  std::size_t thread_index = 0;
  std::shared_ptr<Backend> backend;
  // A second client of the file system, or the next mount, to check what `backend` has written.
  std::shared_ptr<Backend> observer;
  runtime::EventLoop& loop;
};

// Clients that are distributed over event loop threads. Its methods block the calling thread until
// all their tasks have finished. If a Violation escaped a task, they then throw a SetupError.
class ClientPool {
 public:
  static constexpr std::size_t kUnlimited = std::numeric_limits<std::size_t>::max();

  // If there are more clients than `max_backend_count`, they share backends in rotation.
  ClientPool(const BackendFactory& create_backend, std::size_t client_count,
             std::size_t thread_count, std::size_t max_backend_count = kUnlimited);
  ClientPool(const ClientPool&) = delete;
  ClientPool& operator=(const ClientPool&) = delete;
  ~ClientPool();

  [[nodiscard]] std::size_t get_thread_count() const;

  // Runs one task on each client's thread. Meanwhile the calling thread runs `poll`, if it is set,
  // twice per second.
  void run_on_each_client(const std::function<Task<void>(ClientContext&)>& create_task,
                          const std::function<void()>& poll = {});

  using ItemTaskFactory = std::function<Task<void>(Backend&, std::size_t index)>;

  // Runs one task for each index below `item_count`, on any client, with many in flight at once.
  void run_pipelined(std::size_t item_count, const ItemTaskFactory& create_task);
  // The same on one Backend::get_loader per thread, so that many requests share each network
  // message.
  void run_bulk_load(std::size_t item_count, const ItemTaskFactory& create_task);

 private:
  struct LoopThread;

  void run_on_first_clients(std::size_t client_count, std::size_t item_count,
                            const ItemTaskFactory& create_task);

  std::vector<LoopThread> threads_;
  std::vector<ClientContext> clients_;
};

}  // namespace tetherfs::bench
