#pragma once

#include <algorithm>
#include <cstddef>
#include <iterator>
#include <vector>

#include "runtime/when_all.h"
#include "tetherfs/result.h"

namespace tetherfs::client {

// Runs `tasks` in bounded concurrent batches. Stops after a batch with an error, and returns it.
inline Task<Result<void>> run_concurrently(runtime::EventLoop& loop,
                                           std::vector<Task<Result<void>>> tasks,
                                           std::ptrdiff_t batch_size = 16) {
  for (auto first = tasks.begin(); first != tasks.end();) {
    const auto last = first + std::min(batch_size, tasks.end() - first);
    std::vector batch(std::make_move_iterator(first), std::make_move_iterator(last));
    for (const Result<void>& status : co_await runtime::when_all(loop, std::move(batch))) {
      if (!status) co_return status;
    }
    first = last;
  }
  co_return {};
}

}  // namespace tetherfs::client
