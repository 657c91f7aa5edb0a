#pragma once

#include <cstddef>
#include <map>
#include <memory>

#include "base/ids.h"
#include "runtime/fifo_mutex.h"
#include "runtime/threads/notifier.h"

namespace tetherfs::client {

// Bounds the work that one client has queued at each partition's leader, and thereby the delay that
// it causes for other clients. The unit of cost is about the time for listing one entry.
class PartitionBudgets {
 public:
  // The destruction of its last copy returns the cost to the budget, which must still exist.
  using Reservation = std::shared_ptr<void>;

  PartitionBudgets(runtime::EventLoop& loop, std::size_t max_cost)
      : loop_(loop), max_cost_(max_cost) {}

  // Waits in the order of the calls. `cost` is at most `max_cost`.
  Task<Reservation> reserve_cost(GroupId partition, std::size_t cost) {
    Budget& budget = budgets_.try_emplace(partition, loop_).first->second;
    const auto guard = co_await budget.queue.lock();
    while (budget.used_cost + cost > max_cost_) co_await budget.cost_returned.wait();
    budget.used_cost += cost;
    co_return Reservation(&budget, [cost](Budget* owner) {
      owner->used_cost -= cost;
      owner->cost_returned.notify_all();
    });
  }

 private:
  struct Budget {
    explicit Budget(runtime::EventLoop& loop) : queue(loop), cost_returned(loop) {}

    runtime::FifoMutex queue;
    runtime::Notifier cost_returned;
    std::size_t used_cost = 0;
  };

  runtime::EventLoop& loop_;
  const std::size_t max_cost_;
  std::map<GroupId, Budget> budgets_;
};

}  // namespace tetherfs::client
