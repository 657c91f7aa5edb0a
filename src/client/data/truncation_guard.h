#pragma once

#include <algorithm>
#include <chrono>

#include "base/probe.h"
#include "client/session.h"
#include "client/truncation_limit.h"

namespace tetherfs::client {

// For a call without a fence: a job that is blocked for this long may have been run again
// elsewhere.
inline constexpr std::chrono::seconds kMinOutageDuration{3};

// Returns a time of the servers that does not precede the start of a wait of `duration`, which has
// just ended with a reply.
[[nodiscard]] inline Timestamp estimate_start_time(const Session& session,
                                                   runtime::Duration duration) {
  // The clocks of the client and the servers may drift apart during the wait.
  const auto max_drift = std::min<runtime::Duration>(duration / 8, std::chrono::seconds(1));
  return session.estimate_commit_time() - (duration - max_drift);
}

// Runs `send`, which takes a TruncationLimit and names no fence, so that it does not change or
// publish the output of a rerun. Fails with Error::kWriterRevoked if the file was truncated to zero
// after `start_time`, and that is kMinOutageDuration ago. A faster call is repeated, which a
// process that has died cannot do. `send` must have no other cause of that error.
template <typename T, typename Send>
Task<Result<T>> run_with_truncation_guard(Session& session, const Call& call,
                                          runtime::MonotonicTime start_time, Send send) {
  if (const auto loaded = co_await session.load_cluster_map(call.deadline); !loaded)
    co_return loaded.error();
  runtime::EventLoop& loop = session.get_loop();
  runtime::Duration duration = loop.get_monotonic_time() - start_time;
  const Timestamp limit = session.estimate_commit_time() - duration;
  const Result<T> result = co_await send(limit);
  if (!result.has_error(Error::kWriterRevoked)) co_return result;
  hit_probe<"client.truncation_during_unfenced_call">();
  duration = loop.get_monotonic_time() - start_time;
  if (duration < kMinOutageDuration) co_return co_await send(std::nullopt);
  // The first estimate may have been behind the clock of the server that has now answered. The
  // second is too early if that clock has stood still, as it does after another was ahead.
  co_return co_await send(std::max(limit, estimate_start_time(session, duration)));
}

}  // namespace tetherfs::client
