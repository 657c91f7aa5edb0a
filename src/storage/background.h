#pragma once

#include <type_traits>
#include <utility>

#include "runtime/event_loop.h"
#include "runtime/future.h"

namespace tetherfs::storage {

// Fulfills `promise`, which belongs to `loop`, from any thread.
template <typename T>
void post_result(runtime::EventLoop& loop, runtime::Promise<T> promise, T result) {
  loop.post([promise = std::move(promise), result = std::move(result)]() mutable {
    promise.set_value(std::move(result));
  });
}

// Calls `function` on `executor`, even if the Future is dropped, and passes its result to `loop`.
template <typename Function, typename T = std::invoke_result_t<Function>>
runtime::Future<T> run_in_background(runtime::Executor& executor, runtime::EventLoop& loop,
                                     Function function) {
  runtime::Promise<T> promise(loop);
  runtime::Future<T> future = promise.get_future();
  executor.post([&loop, promise = std::move(promise), function = std::move(function)]() mutable {
    post_result(loop, std::move(promise), function());
  });
  return future;
}

}  // namespace tetherfs::storage
