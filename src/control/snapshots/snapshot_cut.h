#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "protocol/tree_snapshot.pb.h"
#include "rpc/routing/caller.h"
#include "runtime/event_loop.h"

namespace tetherfs::control {

// The requests of the control leader to the first `partition_count` partitions.
//
// A snapshot is the logs of all partitions at one instant, plus the late steps of the transactions
// whose intents were logged by then. specs/snapshot_cut.pml models its cut:
//
// 1. Each leader *holds*: it stops proposing, and answers at once.
// 2. Once all have answered, each logs a cut entry, if its hold is intact, and resumes.
// 3. Each partition is complete when no intent or staging record precedes its cut entry.
//
// The commit point is the control entry that then makes the snapshot ready. After any failure
// before that, the control group deletes the snapshot.
class PartitionEpochs {
 public:
  using Replies = std::vector<Result<proto::EpochReply>>;

  struct CutOutcome {
    std::string failure;  // Empty if every partition is complete.
    std::uint32_t max_hold_microseconds = 0;
  };

  PartitionEpochs(runtime::EventLoop& loop, rpc::Caller& caller, std::uint32_t partition_count)
      : loop_(loop), caller_(caller), partition_count_(partition_count) {}

  // Returns one result per partition.
  Task<Replies> fetch_statuses();
  Task<CutOutcome> cut_snapshot(std::uint64_t id);
  // Returns whether every partition has logged the deletion.
  Task<bool> remove_snapshot(std::uint64_t id);

 private:
  // `holds` are the replies that a cut refers to.
  Task<Replies> call_partitions(proto::EpochRequest::Action action, std::uint64_t id,
                                runtime::Duration timeout, const Replies* holds = nullptr);
  Task<Result<proto::EpochReply>> call_partition(std::uint32_t partition,
                                                 proto::EpochRequest request,
                                                 runtime::Duration timeout);
  // Returns a failure, or an empty string.
  Task<std::string> wait_until_complete(std::uint32_t partition, std::uint64_t id,
                                        runtime::MonotonicTime deadline);

  runtime::EventLoop& loop_;
  rpc::Caller& caller_;
  std::uint32_t partition_count_;
};

// Returns whether `status` has the snapshot `id`, neither deleted nor damaged.
[[nodiscard]] bool has_intact_snapshot(const proto::EpochReply& status, std::uint64_t id);

}  // namespace tetherfs::control
