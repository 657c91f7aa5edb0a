#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <tuple>
#include <type_traits>
#include <utility>
#include <variant>

#include "base/check.h"
#include "runtime/task_scope.h"
#include "simulation/runtime/scheduler.h"
#include "simulation/runtime/simulated_network.h"

namespace tetherfs::simulation {

// A scheduler and a network. It must outlive every Process and SimulatedDisk. A unit test reads:
//
//   Simulation simulation;
//   Process process(simulation, "server-1:7000");
//   Component component(process.get_loop(), process.get_network());
//   EXPECT_EQ(simulation.run_task(component.get_value()), 3);
//   simulation.run_for(std::chrono::seconds(5));
class Simulation : public Scheduler {
 public:
  explicit Simulation(std::uint64_t seed = 1) : Scheduler(seed), network_(*this) {}

  [[nodiscard]] SimulatedNetwork& get_network() { return network_; }

  // Starts `task` and runs events until it finishes. Aborts if `timeout` expires first.
  template <typename T>
  T run_task(Task<T> task, Duration timeout = std::chrono::minutes(10)) {
    auto result = try_run_task(std::move(task), timeout);
    check(result.has_value(), "the task did not finish within the virtual timeout");
    if constexpr (!std::is_void_v<T>) return std::move(*result);
  }

  // Like run_task, but cancels `task` and returns nothing if `timeout` expires.
  template <typename T>
  auto try_run_task(Task<T> task, Duration timeout) {
    std::optional<std::conditional_t<std::is_void_v<T>, std::monostate, T>> result;
    runtime::TaskScope scope;
    scope.spawn(store_result(std::move(task), result));
    std::ignore = run_until([&] { return result.has_value(); }, timeout);
    return result;
  }

 private:
  static Task<void> store_result(Task<void> task, std::optional<std::monostate>& result) {
    co_await task;
    result.emplace();
  }

  template <typename T>
  static Task<void> store_result(Task<T> task, std::optional<T>& result) {
    result.emplace(co_await task);
  }

  SimulatedNetwork network_;
};

}  // namespace tetherfs::simulation
