#pragma once

#include <exception>
#include <filesystem>
#include <future>
#include <memory>
#include <type_traits>
#include <utility>

#include "tetherfs/client.h"
#include "tetherfs/client_options.h"
#include "tetherfs/task.h"

namespace tetherfs {

// A Client and the thread that runs its event loop. All methods are thread-safe.
class ClientThread {
 public:
  // Throws SetupError for an unusable config file. Connects on first use.
  explicit ClientThread(const std::filesystem::path& config_path,
                        const ClientOptions& options = {});
  // Closes the cache, and cancels unfinished tasks. Their futures throw std::future_error.
  ~ClientThread();

  // Call its methods only from submitted tasks. The exception is get_handle, which is thread-safe.
  [[nodiscard]] Client& get_client() const;

  // Calls `function(client)` on the client's thread and runs the Task that it returns, concurrently
  // with all others. `function` lives until that Task finishes, and must not block.
  template <typename Function>
  auto submit(Function function) {
    using Value = decltype(function(get_client()).await_resume());
    std::promise<Value> promise;
    std::future<Value> future = promise.get_future();
    spawn(fulfill_promise(get_client(), std::move(function), std::move(promise)));
    return future;
  }

 private:
  struct State;

  template <typename Function, typename Value>
  static Task<void> fulfill_promise(Client& client, Function function,
                                    std::promise<Value> promise) {
    try {
      if constexpr (std::is_void_v<Value>) {
        co_await function(client);
        promise.set_value();
      } else {
        promise.set_value(co_await function(client));
      }
    } catch (...) {
      promise.set_exception(std::current_exception());
    }
  }

  void spawn(Task<void> task);

  std::unique_ptr<State> state_;
};

}  // namespace tetherfs
