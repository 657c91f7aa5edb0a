#pragma once

#include <list>
#include <memory>

#include "runtime/future.h"
#include "tetherfs/task.h"

namespace tetherfs::runtime {

// A mutex for the coroutines of one event loop, granted in the order of the requests.
class FifoMutex {
 public:
  // The destruction of its last copy unlocks the mutex, which must still exist.
  using Guard = std::shared_ptr<void>;

  explicit FifoMutex(EventLoop& loop) : loop_(loop) {}

  [[nodiscard]] bool is_locked() const { return !requests_.empty(); }

  Task<Guard> lock() {
    const auto request = requests_.emplace(requests_.end(), loop_);
    Guard guard(this, [request](FifoMutex* mutex) {
      mutex->requests_.erase(request);
      if (mutex->is_locked()) mutex->requests_.front().set_value(true);
    });
    if (request != requests_.begin()) co_await request->get_future();
    co_return std::move(guard);
  }

 private:
  EventLoop& loop_;
  std::list<Promise<bool>> requests_;  // The first has been granted.
};

}  // namespace tetherfs::runtime
