#pragma once

#include <any>
#include <map>
#include <set>

#include "metadata/state/partition_state.h"
#include "metadata/state/transactions/lock.h"
#include "protocol/partition.pb.h"
#include "runtime/threads/notifier.h"
#include "tetherfs/result.h"

namespace tetherfs::metadata {

// One term's proposed mutations and prepares that are not applied yet. Once one has expired, its
// caller may have exited, so a read of the entries that it names, or of their objects, must wait
// for it.
class ExpiringProposals {
 public:
  explicit ExpiringProposals(runtime::EventLoop& loop) : finished_(loop) {}

  // `command` must stay valid until `proposal` completes.
  Task<Result<std::any>> track_proposal(Task<Result<std::any>> proposal,
                                        const proto::PartitionCommand& command,
                                        runtime::MonotonicTime expiry_time);

  [[nodiscard]] bool has_expired_proposal(runtime::MonotonicTime time) const {
    return !commands_.empty() && commands_.begin()->first <= time;
  }
  // `read_locks` are those of View::record_reads.
  [[nodiscard]] bool has_expired_change(const PartitionState& state, runtime::MonotonicTime time,
                                        const std::set<Lock>& read_locks) const;
  // Completes when any proposal does, which the end of the term also causes.
  Task<bool> wait_for_completion() { return finished_.wait(); }

 private:
  std::multimap<runtime::MonotonicTime, const proto::PartitionCommand*> commands_;
  runtime::Notifier finished_;
};

}  // namespace tetherfs::metadata
