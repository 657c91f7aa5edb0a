#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "base/ids.h"
#include "protocol/raft.pb.h"
#include "replication/moves/transfer_limiter.h"
#include "replication/replica_parts.h"
#include "runtime/task_scope.h"
#include "storage/snapshot/snapshot_reader.h"
#include "tetherfs/task.h"

namespace tetherfs::replication {

// Sends the leader's applied state to one member, once both servers have a free slot. Chunk 0 is
// empty, so that a busy receiver defers it at no cost. Each further chunk is read while the
// previous one is in flight, and sent once that is stored. Destruction abandons the transfer.
class SnapshotSender {
 public:
  SnapshotSender(ReplicaParts replica, ServerId receiver);

  void handle_response(const proto::SnapshotResponse& response);
  // Starts a waiting transfer, retransmits an unacknowledged chunk at doubling intervals, and ends
  // a transfer whose receiver is silent for ReplicationOptions::snapshot_timeout. A stalled
  // transfer gives its slot to other receivers, and ends if this server's disk is full.
  void tick();

  // True while the receiver has not stored a chunk within ReplicationOptions::snapshot_timeout.
  [[nodiscard]] bool is_stalled() const;

  // Returns the index of the snapshot, once the receiver has accepted it.
  [[nodiscard]] std::optional<LogIndex> find_accepted_index() const;
  [[nodiscard]] std::uint64_t get_sent_bytes() const { return sent_bytes_; }

 private:
  void try_start();
  [[nodiscard]] std::uint64_t get_timeout_ticks() const;
  [[nodiscard]] std::size_t choose_chunk_bytes(std::size_t last_bytes) const;
  Task<void> send_chunks(bool compresses);
  void send_new_chunk();
  Task<void> estimate_compressed_bytes(std::shared_ptr<storage::SnapshotReader> reader);

  ReplicaParts replica_;
  ServerId receiver_;
  TransferLimiter::Slot slot_;
  std::shared_ptr<storage::SnapshotReader> reader_;  // Null while the transfer waits to start.
  proto::RaftMessage message_;                       // The last chunk.
  bool is_chunk_in_flight_ = false;
  runtime::Promise<std::monostate> acknowledgement_{replica_.shard.loop};
  std::uint64_t sent_bytes_ = 0;  // Before compression.
  // Both count from the chunk's first transmission, or from the receiver's deferral.
  std::uint64_t waited_ticks_ = 0;
  std::uint64_t retry_ticks_ = 0;
  std::uint64_t silent_ticks_ = 0;  // Since then, or since the last response.
  // Measured after a deferral, because the receiver may have space only for the compressed cells.
  std::uint64_t compressed_bytes_ = UINT64_MAX;
  runtime::TaskScope estimate_;
  runtime::TaskScope transfer_;
};

}  // namespace tetherfs::replication
