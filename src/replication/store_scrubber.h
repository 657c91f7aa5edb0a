#pragma once

#include <memory>

#include "protocol/cluster.pb.h"
#include "replication/replica_parts.h"
#include "runtime/task_scope.h"
#include "storage/snapshot/snapshot_reader.h"

namespace tetherfs::replication {

// Computes the digest of a replica's store at each scrub entry, and as the leader appends such an
// entry once per ReplicationOptions::scrub_period. The control group compares the digests.
class StoreScrubber {
 public:
  explicit StoreScrubber(ReplicaParts replica);

  // Starts on the digest of the applied state, in place of any unfinished one. Also verifies the
  // files of the log and the store, for a periodic scrub only if no other group did so recently.
  // The status gets the digest only once they are intact, so that a finished scrub includes their
  // repair.
  void start_digest(bool is_requested_by_admin);
  // Stops for good.
  void cancel();

  // The fields that describe chunks are not set.
  [[nodiscard]] const proto::ScrubStatus& get_status() const { return status_; }

 private:
  Task<void> propose_periodically();
  Task<void> compute_digest(std::shared_ptr<storage::SnapshotReader> reader);

  ReplicaParts replica_;
  proto::ScrubStatus status_;
  runtime::TaskScope schedule_;
  runtime::TaskScope digest_;
};

}  // namespace tetherfs::replication
