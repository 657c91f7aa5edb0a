#pragma once

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "simulation/mounts/host.h"
#include "unit/server/simulated_cluster.h"

namespace tetherfs::simulation::mounts {

template <typename T>
Task<void> store_result(Task<Result<T>> call, std::optional<Result<T>>& result) {
  result.emplace(co_await call);
}

// Simulated servers, and hosts with the model of a kernel before Linux 6.6.
class ModelMountTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kPageSize = 64;
  static constexpr std::uint64_t kInitialSize = 40;

  explicit ModelMountTest(const server::ServerOptions& options = {})
      : cluster_(/*seed=*/1, options) {
    simulation_.run_for(std::chrono::seconds(5));
  }

  static server::ServerOptions make_options_without_size_watches() {
    server::ServerOptions options;
    options.metadata.max_size_watch_count = 0;
    return options;
  }

  // The result has no preemption point.
  static kernel::KernelOptions make_kernel_options(Duration max_preemption,
                                                   bool identifies_callers) {
    return {.page_size = kPageSize,
            .readahead_page_count = 1,
            .has_direct_mmap = false,
            .copies_pages_for_write_back = true,
            .identifies_callers = identifies_callers,
            .max_preemption = max_preemption};
  }

  // Each thread is preempted before each request, for up to `max_preemption`.
  Host create_host(std::size_t index, Duration max_preemption = {},
                   bool identifies_callers = true) {
    kernel::KernelOptions options = make_kernel_options(max_preemption, identifies_callers);
    options.preemption_probabilities.at(static_cast<std::size_t>(
        kernel::PreemptionPoint::kRequest)) = max_preemption > Duration{} ? 1 : 0;
    return {simulation_, configuration_, kRootId, index, options};
  }

  static Application create_thread(Host& host) {
    std::optional<Application> thread;
    host.start_thread([&](const Application& application) {
      thread.emplace(application);
      return thread->sleep_for(Duration{});
    });
    return *thread;
  }

  template <typename T>
  T run_task(Task<T> task) {
    return simulation_.run_task(std::move(task));
  }

  // Returns the name of a new file of kInitialSize bytes.
  std::string create_file() {
    std::string name = fmt::format("file-{}", ++file_count_);
    EXPECT_TRUE(run_task(
        client_->create_file({}, kRootId, name, {.content = std::string(kInitialSize, 'x')})));
    return name;
  }

  server::SimulatedCluster cluster_;
  Simulation& simulation_ = cluster_.get_simulation();
  const Configuration configuration_{.cluster_map = cluster_.get_map()};
  const std::unique_ptr<Client> client_ = cluster_.create_client();
  int file_count_ = 0;
};

}  // namespace tetherfs::simulation::mounts
