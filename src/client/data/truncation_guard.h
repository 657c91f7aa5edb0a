#pragma once

#include <functional>
#include <optional>
#include <utility>

#include "base/probe.h"
#include "client/session.h"
#include "client/sessions/lapse_guard.h"
#include "client/truncation_limit.h"

namespace tetherfs::client {

// Runs `send`, which takes a TruncationLimit and names no fence, so that it does not change or
// publish the output of a rerun. Under the guard of a lapse, it fails with Error::kWriterRevoked if
// another client has truncated the file to zero since the last contact. Otherwise it is repeated
// after a refusal, which a process that has died cannot do. `send` must have no other cause of that
// error. `find_file` returns a Task<Result<ObjectId>>, and runs only under the guard.
template <typename T, typename FindFile, typename Send>
Task<Result<T>> run_with_truncation_guard(Session& session, const Call& call, FindFile find_file,
                                          runtime::MonotonicTime start_time, Send send) {
  if (const auto loaded = co_await session.load_cluster_map(call.deadline); !loaded)
    co_return loaded.error();
  LapseGuard& guard = session.get_lapse_guard();
  Result<std::optional<LapseGuard::Lapse>> lapse = guard.find_lapse(start_time);
  if (!*lapse) {
    Result<T> result = co_await send(guard.get_provisional_limit());
    if (!result.has_error(Error::kWriterRevoked)) co_return result;
    hit_probe<"client.truncation_during_unfenced_call">();
    lapse = co_await guard.wait_for_lapse(start_time, call.deadline);
  }
  if (!lapse) co_return lapse.error();
  if (!*lapse) co_return co_await send(std::nullopt);
  const Result<ObjectId> file = co_await find_file();
  if (!file) co_return file.error();
  co_return co_await send(guard.exclude_own_truncation(*file, (*lapse)->truncation_limit));
}

template <typename T, typename Send>
Task<Result<T>> run_with_truncation_guard(Session& session, const Call& call, ObjectId file,
                                          runtime::MonotonicTime start_time, Send send) {
  Task<Result<ObjectId>> (*return_file)(ObjectId) = [](ObjectId id) -> Task<Result<ObjectId>> {
    co_return id;
  };
  return run_with_truncation_guard<T>(session, call, std::bind_front(return_file, file), start_time,
                                      std::move(send));
}

}  // namespace tetherfs::client
