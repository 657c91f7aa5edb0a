#pragma once

#include <cstddef>
#include <cstdint>
#include <type_traits>
#include <utility>

#include "verify/history_recorder.h"

namespace tetherfs::verify {

template <typename T>
[[nodiscard]] Result<Reply> to_reply(const Result<T>& result) {
  if (!result) return result.error();
  if constexpr (std::is_void_v<T>) {
    return Reply();
  } else {
    return Reply(*result);
  }
}

// Records the calls of one client.
struct CallRecorder {
  // Records `call` with the result that `convert` returns. `task` sends nothing until it is
  // awaited, so the invocation is recorded first.
  template <typename T>
  Task<Result<T>> record_call(
      Credentials credentials, Call call, Task<Result<T>> task,
      std::type_identity_t<Result<Reply> (*)(const Result<T>&)> convert = to_reply<T>) const {
    const std::size_t index =
        history.record_invocation(client_label, std::move(credentials), std::move(call), opened_at);
    Result<T> result = co_await task;
    history.record_return(index, convert(result));
    co_return result;
  }

  HistoryRecorder& history;
  std::uint32_t client_label = 0;
  EventIndex opened_at = 0;  // As in Operation.
};

}  // namespace tetherfs::verify
