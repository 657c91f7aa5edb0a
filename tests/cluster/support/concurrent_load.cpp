#include "cluster/support/concurrent_load.h"

#include <exception>
#include <utility>
#include <vector>

#include <gtest/gtest.h>

namespace tetherfs::cluster_test {

void ConcurrentLoad::add_worker(Step step, int server) {
  Worker& worker = workers_.emplace_back();
  worker.server = server;
  worker.thread = std::thread(&ConcurrentLoad::run_worker, this, std::ref(worker), std::move(step));
}

void ConcurrentLoad::add_worker_per_server(const Step& step) {
  for (int server = 1; server <= cluster_.get_server_count(); ++server) add_worker(step, server);
}

void ConcurrentLoad::wait_for_progress(int failed_server) const {
  constexpr std::uint64_t kStepCount = 20;
  std::vector<std::pair<const Worker*, std::uint64_t>> targets;
  for (const Worker& worker : workers_) {
    if (worker.server != failed_server)
      targets.emplace_back(&worker, worker.step_count + kStepCount);
  }
  const bool has_progressed = wait_until([&] {
    std::erase_if(targets,
                  [](const auto& target) { return target.first->step_count >= target.second; });
    return targets.empty() || is_stopping_;
  });
  if (is_stopping_) throw std::runtime_error("a worker failed");
  if (!has_progressed)
    throw std::runtime_error(fmt::format("{} workers made no progress", targets.size()));
}

void ConcurrentLoad::stop() {
  is_stopping_ = true;
  for (Worker& worker : workers_) worker.thread.join();
  workers_.clear();
}

void ConcurrentLoad::run_worker(Worker& worker, const Step& step) {
  try {
    const std::unique_ptr<BlockingClient> client = create_client(cluster_, worker.server);
    for (; !is_stopping_ && !testing::Test::HasFailure(); ++worker.step_count)
      step(*client, worker.step_count);
  } catch (const std::exception& error) {
    ADD_FAILURE() << "worker of server " << worker.server << ": " << error.what();
  }
  is_stopping_ = true;
}

}  // namespace tetherfs::cluster_test
