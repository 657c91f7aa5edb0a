#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <utility>

#include <absl/cleanup/cleanup.h>

#include "runtime/event_loop.h"
#include "runtime/future.h"
#include "runtime/task_scope.h"

namespace tetherfs::runtime {

// Lets the tasks of one event loop await tasks on another. Destroy it after both loops have
// finished, and before the objects that the remote tasks use.
class RemoteTasks {
 public:
  RemoteTasks(EventLoop& local_loop, EventLoop& remote_loop)
      : local_loop_(local_loop), remote_loop_(remote_loop) {}

  // Awaits `create_task()`, a Task<Value>, on the remote loop. A cancellation reaches that task
  // later, so `create_task` must own what it uses of the caller.
  template <typename Value, typename Function>
  Task<Value> run_task(Function create_task) {
    const std::uint64_t id = ++last_task_id_;
    ++task_count_;
    const absl::Cleanup end_task = [this, id] {
      --task_count_;
      remote_loop_.post([this, id] { remote_tasks_.erase(id); });
    };
    const Promise<Value> promise(local_loop_);
    remote_loop_.post([this, id, promise, create_task = std::move(create_task)]() mutable {
      remote_tasks_[id].spawn(fulfill_promise(promise, std::move(create_task)));
    });
    co_return co_await promise.get_future();
  }

  [[nodiscard]] std::size_t get_task_count() const { return task_count_; }

 private:
  template <typename Value, typename Function>
  Task<void> fulfill_promise(Promise<Value> promise, Function create_task) {
    Value value = co_await create_task();
    local_loop_.post([promise = std::move(promise), value = std::move(value)]() mutable {
      promise.set_value(std::move(value));
    });
  }

  EventLoop& local_loop_;
  EventLoop& remote_loop_;
  std::uint64_t last_task_id_ = 0;
  std::size_t task_count_ = 0;
  std::map<std::uint64_t, TaskScope> remote_tasks_;  // Used only on the remote loop.
};

}  // namespace tetherfs::runtime
