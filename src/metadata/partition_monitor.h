#pragma once

#include <cstdint>

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "base/ids.h"
#include "rpc/routing/caller.h"
#include "runtime/task_scope.h"
#include "runtime/timer.h"

namespace tetherfs::metadata {

// The partitions that answer one shard slowly or not at all. A mutation that needs an unavailable
// one waits without locks, because the locks of overlapping retries would block available
// directories indefinitely.
class PartitionMonitor {
 public:
  PartitionMonitor(runtime::EventLoop& loop, rpc::Caller& caller) : loop_(loop), caller_(caller) {}

  // Runs `operation`. If that is slow, probes `partition` until it answers quickly.
  template <typename T>
  Task<T> watch_partition(GroupId partition, Task<T> operation) {
    runtime::Timer probe_timer(loop_);
    schedule_probe(probe_timer, partition);
    co_return co_await operation;
  }
  // Caller::call inside watch_partition.
  Task<Result<proto::Response>> call_partition(proto::Request request,
                                               runtime::MonotonicTime deadline);

  // A request that waits longer for locks or other partitions gets Error::kUnavailable, and its
  // client sends it again. This bounds how long an unavailable partition can hold locks in another.
  // It is 2 s, and longer while probes show slow commits.
  [[nodiscard]] runtime::Duration get_request_timeout() const;

  // Returns whether the latest probe of `partition` has failed.
  [[nodiscard]] bool is_unavailable(GroupId partition) const {
    return unavailable_partitions_.contains(partition);
  }
  // Completes at `deadline`, when any unavailable partition answers, or at once if there is none.
  Task<void> wait_for_recovery(runtime::MonotonicTime deadline);

 private:
  void schedule_probe(runtime::Timer& timer, GroupId partition);
  Task<void> probe_partition(GroupId partition);

  runtime::EventLoop& loop_;
  rpc::Caller& caller_;
  absl::flat_hash_map<GroupId, runtime::Duration> commit_latencies_;  // By probed partition.
  absl::flat_hash_set<GroupId> unavailable_partitions_;
  std::uint64_t recovery_count_ = 0;
  runtime::TaskScope probes_;
};

}  // namespace tetherfs::metadata
