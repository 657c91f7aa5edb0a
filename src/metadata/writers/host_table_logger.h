#pragma once

#include "metadata/leader/leader_term.h"
#include "runtime/fifo_mutex.h"

namespace tetherfs::metadata {

// Copies the HostTable of a leader's cluster map into the log of its partition.
class HostTableLogger {
 public:
  explicit HostTableLogger(LeaderTerm& term) : term_(term) {}

  // While this is false, each mutation of a client must first await log_table. The partition may be
  // new, or have been unavailable during the eviction.
  [[nodiscard]] bool is_table_logged() const;
  Task<Result<void>> log_table();

  // Fails with Error::kOverloaded while the request cannot succeed yet.
  Task<Result<void>> handle_request(const proto::ApplyHostTableRequest& request);

 private:
  LeaderTerm& term_;
  runtime::FifoMutex mutex_{term_.shard.loop};
};

// Sets Plan.host_key and Plan.host_epoch for the mutation of `request`.
void add_host_epoch(const LeaderTerm& term, const proto::Request& request, proto::Plan& plan);

}  // namespace tetherfs::metadata
