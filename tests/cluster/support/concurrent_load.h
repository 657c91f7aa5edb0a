#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <list>
#include <thread>

#include "cluster/support/cluster_access.h"
#include "cluster/support/test_cluster.h"

namespace tetherfs::cluster_test {

// Threads that each repeat one step with a client of their own. A step checks its answers with
// GoogleTest assertions or by throwing. The first failure stops all threads.
class ConcurrentLoad {
 public:
  // `step_index` counts the steps of one worker from 0.
  using Step = std::function<void(BlockingClient& client, std::uint64_t step_index)>;

  explicit ConcurrentLoad(const TestCluster& cluster) : cluster_(cluster) {}
  ~ConcurrentLoad() { stop(); }

  // The worker sends its requests to `server`, and blocks while that is unavailable.
  void add_worker(Step step, int server = kAnyServer);
  void add_worker_per_server(const Step& step);

  // Waits until each worker, except those of `failed_server`, has completed several more steps.
  // Throws std::runtime_error after a timeout or a failure.
  void wait_for_progress(int failed_server = -1) const;

  // Lets each worker finish its step.
  void stop();

 private:
  struct Worker {
    int server = kAnyServer;
    std::atomic<std::uint64_t> step_count = 0;
    std::thread thread;
  };

  void run_worker(Worker& worker, const Step& step);

  const TestCluster& cluster_;
  std::atomic<bool> is_stopping_ = false;
  std::list<Worker> workers_;
};

}  // namespace tetherfs::cluster_test
