#pragma once

#include <memory>
#include <vector>

#include <absl/container/btree_set.h>

#include "chunk/catalog.h"
#include "chunk/files/local_files.h"
#include "chunk/shard_context.h"
#include "replication/replica.h"
#include "runtime/task_scope.h"

namespace tetherfs::chunk {

// What a replica of a chunk group does while it leads.
//
// A write issues an id, makes the bytes durable on a majority outside the log, and then logs the
// chunk in the id's term. That entry is the commit point. After a failure before it, the watermark
// passes the id and each replica removes its file. After a failure behind it, the writer retries
// with a new chunk and collection deletes this one.
class Leader {
 public:
  // The references must outlive the Leader.
  Leader(ShardContext& shard, replication::Replica& replica, const Catalog& catalog,
         LocalFiles& files)
      : shard_(shard), replica_(replica), catalog_(catalog), files_(files) {}

  // Call after each Catalog::load.
  void start_collection_timer();

  void begin_term(Term term);
  void end_term() {
    collection_task_.cancel_all();
    sweep_task_.cancel_all();
  }
  // While this is set, write_chunk gives Error::kUnavailable, and its caller tries another group.
  void set_writes_paused(bool is_paused) { are_writes_paused_ = is_paused; }

  // All give Error::kNotLeader unless the replica leads. write_chunk takes the data of `write`.
  Task<Result<void>> admit_chunk(const proto::AdmitChunkRequest& request);
  Task<Result<proto::ChunkReference>> write_chunk(proto::WriteChunkRequest& write);
  Task<Result<void>> delete_chunks(const proto::DeleteChunksRequest& request);
  // If the chunk `key` is unconfirmed, the next collection stops before it. It cannot skip the
  // chunk, because a fence also covers all lower ids.
  void retain_chunk(ChunkKey key);

  // The next three are for the term in which the replica leads.

  // Returns a new id. `content_hash` should depend on the bytes that get it.
  [[nodiscard]] ChunkKey issue_key(std::uint64_t content_hash);
  // Keeps the watermark below the ids that are issued from now on, until the result is released.
  [[nodiscard]] std::shared_ptr<void> hold_watermark();
  Task<Result<void>> log_command(proto::ChunkCommand command);

 private:
  [[nodiscard]] Result<void> check_writable() const;
  // Returns false if writes are failing, and another one has started recently.
  [[nodiscard]] bool try_start_attempt();
  Task<Result<void>> check_owner(ObjectId owner);
  Task<Result<void>> store_and_log(ChunkKey key, proto::WriteChunkRequest& write,
                                   std::unique_ptr<WriteAdmission::Permit> permit);
  // Returns whether the command added a chunk.
  Task<Result<bool>> propose(Term term, proto::ChunkCommand command);
  [[nodiscard]] ChunkKey get_watermark() const;
  void schedule_watermark();
  Task<void> publish_watermark();
  Task<void> collect_periodically();
  void start_collection();
  Task<void> collect_chunks(ChunkKey end);
  Task<void> sweep_chunks();

  ShardContext& shard_;
  replication::Replica& replica_;
  const Catalog& catalog_;
  LocalFiles& files_;
  ChunkKey next_key_;
  ChunkKey collectable_end_;  // The chunks below it were logged at least a grace period ago.
  std::optional<ChunkKey> first_retained_key_;  // Since `collectable_end_` was last set.
  bool are_writes_paused_ = false;
  // Each failed write leaves files behind for a while, so retries must not be faster than removals.
  std::optional<runtime::MonotonicTime> first_failure_time_;  // Since the last stored chunk.
  runtime::MonotonicTime next_attempt_time_;
  // The ids of the current term that are issued but neither proposed nor abandoned.
  absl::btree_set<ChunkKey> pending_keys_;
  runtime::TaskScope distributions_;
  runtime::TaskScope watermark_task_;
  runtime::TaskScope collection_task_;
  runtime::TaskScope sweep_task_;
  runtime::TaskScope timer_task_;
};

}  // namespace tetherfs::chunk
