#pragma once

#include <cstdint>
#include <optional>

#include "base/ids.h"
#include "protocol/raft.pb.h"
#include "replication/moves/transfer_limiter.h"
#include "replication/replica_parts.h"
#include "runtime/event_loop.h"
#include "runtime/task_scope.h"
#include "storage/cell_validator.h"
#include "tetherfs/task.h"

namespace tetherfs::replication {

// Receives a leader's snapshot and installs it:
//
// 1. Chunks are stored beside the current state, which stays in use. A crash, a change of
//    leader, a timeout and a lack of space discard them.
// 2. The store switches to the snapshot and syncs. That sync is the commit point. Meanwhile the log
//    describes the old state, so the replica receives no message and applies no entry.
// 3. The log is reset. After a crash that loses this step, recovery finds the store ahead of the
//    log and repeats it.
class SnapshotReceiver {
 public:
  // `on_store_replaced` runs in step 2, before the sync.
  SnapshotReceiver(ReplicaParts replica, runtime::Callback on_store_replaced);

  // Neither may be called while is_installing holds.
  void handle_chunk(ServerId sender, Term term, proto::SnapshotChunk chunk,
                    storage::CellValidator is_cell_valid);
  void tick();

  [[nodiscard]] bool needs_tick() const { return transfer_.has_value(); }
  // Stops for good, at any step. The replica is about to be erased.
  void cancel();
  [[nodiscard]] bool lacks_space() const { return lacks_space_; }
  // True during step 2.
  [[nodiscard]] bool is_installing() const { return is_installing_; }

 private:
  struct Transfer {
    std::uint64_t id;
    ServerId sender;
    TransferLimiter::Slot slot;
    std::uint64_t next_sequence = 0;
    runtime::Duration idle_time{};
  };

  [[nodiscard]] bool has_space(const proto::SnapshotChunk& first_chunk);
  // Returns false if the server lacks a slot or the space, or still writes an earlier chunk.
  [[nodiscard]] bool begin_transfer(ServerId sender, const proto::SnapshotChunk& first_chunk);
  void abandon_transfer();
  Task<void> store_chunk(ServerId sender, proto::SnapshotChunk chunk,
                         storage::CellValidator is_cell_valid);
  Task<void> install_snapshot(const proto::SnapshotMetadata& metadata);
  void respond(ServerId sender, std::uint64_t transfer_id, bool is_deferred = false);

  ReplicaParts replica_;
  runtime::Callback on_store_replaced_;
  std::optional<Transfer> transfer_;
  bool is_installing_ = false;
  bool lacks_space_ = false;  // For the last snapshot that was offered.
  runtime::TaskScope chunk_write_;
};

}  // namespace tetherfs::replication
