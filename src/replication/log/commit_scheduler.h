#pragma once

#include <cstddef>
#include <utility>

#include "replication/log/commit_policy.h"
#include "runtime/timer.h"
#include "storage/log/write_ahead_log.h"

namespace tetherfs::replication {

// Applies the CommitPolicy to one shard. It holds proposals until their interval ends, or keeps the
// threads on the commit path awake while a client makes one commit after another.
class CommitScheduler {
 public:
  // `on_release` runs when is_holding_proposals becomes false. The references must outlive this.
  CommitScheduler(runtime::EventLoop& loop, storage::WriteAheadLog& log, CommitPolicy& policy,
                  runtime::Callback on_release)
      : loop_(loop), log_(log), policy_(policy), on_release_(std::move(on_release)) {}

  void tick(double utilization_percent);
  // `pending_count` is the number of earlier proposals of the group that are not applied yet.
  void record_proposal(std::size_t pending_count, runtime::MonotonicTime now);
  [[nodiscard]] bool is_holding_proposals() const { return release_timer_.is_pending(); }
  [[nodiscard]] bool uses_all_members() const { return policy_.uses_all_members(); }

  // Returns whether the followers should poll too, once for each proposal that started polling.
  [[nodiscard]] bool take_polling_request() { return std::exchange(has_polling_request_, false); }
  // Lasts until the next commit of a series is due.
  void start_polling();

 private:
  runtime::EventLoop& loop_;
  storage::WriteAheadLog& log_;
  CommitPolicy& policy_;
  runtime::Callback on_release_;
  runtime::Timer release_timer_{loop_};
  runtime::MonotonicTime last_proposal_time_;
  bool has_polling_request_ = false;
};

}  // namespace tetherfs::replication
