#pragma once

#include <cstdint>
#include <memory>

#include "base/ids.h"
#include "protocol/raft.pb.h"
#include "replication/replica_parts.h"
#include "runtime/task_scope.h"
#include "storage/snapshot_reader.h"
#include "tetherfs/task.h"

namespace tetherfs::replication {

// One transfer of the leader's applied state to one member. Each chunk is sent once the previous
// one is stored. Destruction abandons the transfer.
class SnapshotSender {
 public:
  SnapshotSender(ReplicaParts replica, ServerId receiver);

  void handle_response(const proto::SnapshotResponse& response);
  // Retransmits an unacknowledged chunk, at doubling intervals.
  void tick();

 private:
  Task<void> send_chunk(std::uint64_t sequence);

  ReplicaParts replica_;
  ServerId receiver_;
  std::unique_ptr<storage::SnapshotReader> reader_;
  proto::RaftMessage message_;  // The chunk in flight.
  std::uint64_t waited_ticks_ = 0;
  std::uint64_t retransmit_ticks_ = 0;
  runtime::TaskScope chunk_read_;
};

}  // namespace tetherfs::replication
