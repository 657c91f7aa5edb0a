#pragma once

#include <cstdint>

#include <absl/container/flat_hash_set.h>

#include "base/ids.h"
#include "rpc/caller.h"
#include "runtime/task_scope.h"

namespace tetherfs::metadata {

// The partitions that do not answer one shard. A mutation that needs one of them waits without
// locks, because the locks of overlapping retries would block available directories indefinitely.
class PartitionMonitor {
 public:
  PartitionMonitor(runtime::EventLoop& loop, rpc::Caller& caller) : loop_(loop), caller_(caller) {}

  // As Caller::call. If the call is slow, probes the partition until it answers.
  Task<Result<proto::Response>> call_partition(proto::Request request,
                                               runtime::MonotonicTime deadline);

  // Returns whether the latest probe of `partition` has failed.
  [[nodiscard]] bool is_unavailable(GroupId partition) const {
    return unavailable_partitions_.contains(partition);
  }
  // Completes at `deadline`, when any unavailable partition answers, or at once if there is none.
  Task<void> wait_for_recovery(runtime::MonotonicTime deadline);

 private:
  Task<void> probe_partition(GroupId partition);

  runtime::EventLoop& loop_;
  rpc::Caller& caller_;
  absl::flat_hash_set<GroupId> probed_partitions_;
  absl::flat_hash_set<GroupId> unavailable_partitions_;
  std::uint64_t recovery_count_ = 0;
  runtime::TaskScope probes_;
};

}  // namespace tetherfs::metadata
