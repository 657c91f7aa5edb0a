#pragma once

#include <functional>
#include <type_traits>
#include <utility>

#include "chunk/disks/data_disk.h"
#include "runtime/future.h"
#include "runtime/task_scope.h"
#include "runtime/timer.h"
#include "storage/background.h"

namespace tetherfs::chunk {

// An operation on the directory of one group on one disk.
struct DiskCall {
  runtime::EventLoop& loop;
  DataDisk& disk;
  GroupId group;
  DataDisk::Queue queue;
  FileKind file_kind = FileKind::kChunk;
  DataDisk::DirectoryMode directory_mode = DataDisk::DirectoryMode::kOpen;
  // If set, a stall fails the call with Error::kUnavailable, so it must have no effects. This is
  // ShardContext::is_data_directory_stalled, which covers the built-in disk.
  const std::function<bool()>* is_directory_stalled = nullptr;

  [[nodiscard]] bool fails_on_stall() const { return is_directory_stalled != nullptr; }
  [[nodiscard]] bool is_stalled() const {
    return disk.is_stalled() || (disk.is_builtin() && (*is_directory_stalled)());
  }
};

namespace detail {

template <typename Outcome>
Task<void> abandon_blocked_call(DiskCall call, runtime::Promise<Outcome> promise) {
  do {
    co_await runtime::sleep_for(call.loop, kDiskTickInterval);
  } while (!call.disk.is_detached() && !(call.fails_on_stall() && call.is_stalled()));
  promise.set_value(call.disk.is_detached() ? Error::kNotFound : Error::kUnavailable);
}

}  // namespace detail

// Returns the Result of `function(directory)`, which runs on a thread of the disk even if the Task
// is destroyed. Gives Error::kNotFound if the directory is absent, or if the disk is detached
// before `function` returns, which it then may never do.
template <typename Function, typename Outcome = std::invoke_result_t<Function, runtime::Disk&>>
Task<Outcome> call_disk(DiskCall call, Function function) {
  if (call.disk.is_detached()) co_return Error::kNotFound;
  if (call.fails_on_stall() && call.disk.is_stalled()) co_return Error::kUnavailable;
  const runtime::Promise<Outcome> promise(call.loop);
  call.disk.post_callback(call.queue,
                          [call, promise = promise, function = std::move(function)]() mutable {
                            Outcome outcome = Error::kNotFound;
                            const Result<void> status = call.disk.access_directory(
                                call.group, call.file_kind, call.directory_mode,
                                [&](runtime::Disk& directory) { outcome = function(directory); });
                            if (!status) outcome = status.error();
                            storage::post_result(call.loop, std::move(promise), std::move(outcome));
                          });
  runtime::TaskScope watchdog;
  if (!call.disk.is_builtin() || call.fails_on_stall())
    watchdog.spawn(detail::abandon_blocked_call(call, promise));
  co_return co_await promise.get_future();
}

}  // namespace tetherfs::chunk
