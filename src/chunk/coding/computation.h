#pragma once

#include <type_traits>
#include <utility>

#include "chunk/shard_context.h"
#include "storage/background.h"

namespace tetherfs::chunk {

// Calls `function` off the shard's loop, even if the Future is dropped. It uses the threads of the
// built-in disk, which are otherwise idle on a server with data disks.
template <typename Function, typename T = std::invoke_result_t<Function>>
runtime::Future<T> run_computation(ShardContext& shard, Function function) {
  runtime::Promise<T> promise(shard.loop);
  runtime::Future<T> future = promise.get_future();
  shard.disks.get_builtin_disk().post_callback(
      DataDisk::Queue::kBackground,
      [&loop = shard.loop, promise = std::move(promise), function = std::move(function)]() mutable {
        storage::post_result(loop, std::move(promise), function());
      });
  return future;
}

}  // namespace tetherfs::chunk
